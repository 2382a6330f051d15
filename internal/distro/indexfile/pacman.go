package indexfile

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
)

// maxLeadingMembers is how far into a tar its first package must be.
const maxLeadingMembers = 16

// A tar of nothing is zeros, in whole blocks up to one record.
const (
	tarBlock  = 512
	tarRecord = 20 * tarBlock
)

// parsePacman reads a database: a tar with a file "desc" for each package.
func parsePacman(format Format, plain *Plain, visit func(*File)) (info Info, _ error) {
	memory := scratch{meter: plain.meter}
	var file File
	var desc bytes.Buffer
	counted := &io.LimitedReader{R: plain, N: maxPlain}
	members := tar.NewReader(counted)
	for count := 0; info.Recognized || count < maxLeadingMembers; count++ {
		header, err := members.Next()
		if errors.Is(err, io.EOF) && counted.N == maxPlain {
			return info, errors.New("it is empty")
		}
		if errors.Is(err, io.EOF) {
			_, err := io.Copy(io.Discard, counted) // to reach the compressor's checksum
			size := maxPlain - counted.N
			info.Blank = count == 0 && size%tarBlock == 0 && size <= tarRecord
			if errors.Is(err, errPadded) {
				plain.Err, err = nil, nil
			}
			return info, err
		}
		if err != nil {
			return info, err
		}
		if header.Size > maxRecord && (!info.Recognized || path.Base(header.Name) == "desc") {
			return info, errTooLong
		}
		if path.Base(header.Name) != "desc" {
			continue
		}
		if err := memory.need(2 * int(header.Size)); err != nil {
			return info, err
		}
		desc.Reset()
		if _, err := desc.ReadFrom(members); err != nil {
			return info, err
		}
		if readDesc(desc.Bytes(), &file, &info); len(file.Name) == 0 {
			return info, fmt.Errorf("%.200q names no file", header.Name)
		}
		if info.Recognized = true; format == PacmanFiles {
			return info, nil
		}
		visit(&file)
	}
	return info, errors.New("it has no packages")
}

// readDesc reads a package's fields, each of which is a line such as %NAME%, its values, and an empty line.
func readDesc(desc []byte, file *File, info *Info) {
	file.reset()
	for field := range bytes.SplitSeq(desc, []byte("\n\n")) {
		name, value, _ := bytes.Cut(bytes.Trim(field, "\n"), []byte("\n"))
		switch string(name) {
		case "%FILENAME%":
			file.Name = append(file.Name[:0], value...)
		case "%CSIZE%":
			file.Size = info.size(value)
		case "%SHA256SUM%":
			file.setSum(SHA256, value)
		case "%MD5SUM%":
			file.setSum(MD5, value)
		case "%PGPSIG%":
			file.Signed = len(value) > 0
		}
	}
	file.keepStrongest()
}
