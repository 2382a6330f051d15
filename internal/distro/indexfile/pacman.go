package indexfile

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/harborline/slipway/internal/base/decompress"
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
	plain.openAsPacman()
	var file File
	desc := bufio.NewReaderSize(nil, 2*maxPath)
	counted := &io.LimitedReader{R: plain, N: maxPlain}
	members := tar.NewReader(counted)
	var memberEnd int64
	for count := 0; info.Recognized || count < maxLeadingMembers; count++ {
		header, err := members.Next()
		if errors.Is(err, io.EOF) && counted.N == maxPlain {
			return info, errors.New("it is empty")
		}
		if errors.Is(err, io.EOF) {
			_, err := io.Copy(io.Discard, counted) // to reach the compressor's checksum
			size := maxPlain - counted.N
			info.Blank = count == 0 && size%tarBlock == 0 && size <= tarRecord
			if errors.Is(err, decompress.ErrPadded) { // where apt fails, and pacman has stopped reading
				plain.Err, err = nil, nil
			}
			if err == nil && info.Recognized && size < memberEnd+(-memberEnd&(tarBlock-1))+tarBlock { // package tar doesn't ask for the zeros that end one
				err = ErrCutOff
			}
			return info, err
		}
		if err != nil {
			return info, err
		}
		memberEnd = maxPlain - counted.N + header.Size
		if header.Size > maxRecord && !info.Recognized && path.Base(header.Name) != "desc" {
			return info, errTooLong
		}
		if path.Base(header.Name) != "desc" {
			continue
		}
		desc.Reset(members)
		if err := readDesc(desc, &file, &info); err != nil {
			return info, err
		}
		if len(file.Name) == 0 {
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
// It takes only the start of a long line.
func readDesc(desc *bufio.Reader, file *File, info *Info) error {
	file.reset()
	defer file.keepStrongest()
	var name []byte
	for values, inLine := 0, false; ; {
		line, goesOn, err := desc.ReadLine()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case inLine:
		case len(line) == 0:
			name = name[:0]
		case len(name) == 0:
			name, values = append(name, line...), 0
		default:
			if values++; values == 1 {
				setField(file, info, name, line)
			}
		}
		inLine = goesOn
	}
}

func setField(file *File, info *Info, name, value []byte) {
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
		file.Signed = true
	}
}
