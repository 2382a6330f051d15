package indexcheck

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// readPacman checks the packages of a database: a tar with a file "desc" for each. They lie beside it.
func readPacman(c *checker, index string) error {
	resolved, err := c.tree.resolve(index)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("it is a symlink that leads nowhere")
	}
	// Other programs' files end in .db too.
	namedAsTar := path.Ext(withoutCompression(resolved)) == ".tar" ||
		slices.ContainsFunc(append([]string{""}, compressions...), func(ext string) bool { return c.tree.has(index + ".tar" + ext) })
	return c.read(index, func(in *stanzaLimiter) error {
		buffered := bufio.NewReader(in)
		start, err := buffered.Peek(512)
		if (err == nil || errors.Is(err, io.EOF)) && !namedAsTar && !strings.Contains(string(start), "ustar") {
			return errNoIndex
		}
		if len(start) == 0 {
			return errors.New("it is empty")
		}
		for members := tar.NewReader(buffered); ; {
			in.next()
			header, err := members.Next()
			if errors.Is(err, io.EOF) {
				_, err := io.Copy(io.Discard, buffered) // to reach the compressor's checksum
				return err
			}
			if err != nil {
				return err
			}
			if path.Base(header.Name) != "desc" {
				if err := skipMember(members, in); err != nil {
					return err
				}
				continue
			}
			want, err := readDesc(members)
			if err != nil {
				return fmt.Errorf("%.200q: %w", header.Name, err)
			}
			want.path = path.Join(path.Dir(index), want.path)
			c.expect(index, want)
		}
	})
}

// skipMember passes over one of any length, as a large package's list of files is.
func skipMember(member io.Reader, in *stanzaLimiter) error {
	for {
		in.next()
		_, err := io.CopyN(io.Discard, member, maxStanza/2)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// readDesc reads a package's fields, each of which is a line such as %NAME%, its values, and an empty line.
func readDesc(desc io.Reader) (expectation, error) {
	text, err := io.ReadAll(io.LimitReader(desc, maxStanza))
	if err != nil {
		return expectation{}, err
	}
	fields := map[string]string{}
	for field := range strings.SplitSeq(string(text), "\n\n") {
		name, value, _ := strings.Cut(strings.Trim(field, "\n"), "\n")
		fields[name] = value
	}
	want := expectation{path: fields["%FILENAME%"]}
	want.addStrongest(fields["%SHA256SUM%"], fields["%MD5SUM%"])
	if want.path == "" {
		return expectation{}, errors.New("it names no file")
	}
	want.size, err = parseSize(fields["%CSIZE%"])
	return want, err
}
