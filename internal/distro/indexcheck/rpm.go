package indexcheck

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"golang.org/x/text/encoding/charmap"
)

// An rpmFile is the part that repomd.xml's entries and primary.xml's have in common.
type rpmFile struct {
	Type     string `xml:"type,attr"`
	Checksum struct {
		Type string `xml:"type,attr"`
		Sum  string `xml:",chardata"`
	} `xml:"checksum"`
	Location struct {
		Href string `xml:"href,attr"`
		Base string `xml:"base,attr"`
	} `xml:"location"`
	Size struct {
		OfPackage string `xml:"package,attr"`
		OfData    string `xml:",chardata"`
	} `xml:"size"`
}

// readRepomd checks the metadata that repomd.xml names, and the packages that its primary list does.
func readRepomd(c *checker, index string) error {
	root := path.Dir(path.Dir(index))
	var primary string
	err := c.readRPMFiles(index, root, "data", func(kind, name string) {
		if kind == "primary" {
			primary = name
		}
	})
	switch {
	case err != nil:
		return err
	case primary == "":
		return errors.New("it names no primary list of packages")
	case !c.tree.has(primary): // which has been reported
		return nil
	}
	if err := c.readRPMFiles(primary, root, "package", func(_, _ string) {}); err != nil {
		return fmt.Errorf("%q: %v", primary, err) //nolint:errorlint // the index is one, whatever its list is
	}
	return nil
}

// toUTF8 decodes XML that declares another encoding.
func toUTF8(encoding string, text io.Reader) (io.Reader, error) {
	switch strings.ToLower(encoding) {
	case "us-ascii", "ascii", "utf8":
		return text, nil
	case "iso-8859-1", "latin1":
		return charmap.ISO8859_1.NewDecoder().Reader(text), nil
	}
	return nil, errors.New("only UTF-8, Latin-1 and ASCII can be read")
}

// readRPMFiles checks the file of each element with a name. One with a base URL of its own is on another server.
func (c *checker) readRPMFiles(index, root, element string, visit func(kind, name string)) error {
	return c.read(index, func(in *stanzaLimiter) error {
		decoder := xml.NewDecoder(in)
		decoder.CharsetReader = toUTF8
		for begun := false; ; {
			in.next()
			token, err := decoder.Token()
			switch {
			case errors.Is(err, io.EOF) && begun:
				return nil
			case errors.Is(err, io.EOF):
				return errors.New("it has no XML")
			case err != nil:
				return err
			}
			start, starts := token.(xml.StartElement)
			if !starts {
				continue
			}
			if !begun {
				begun = true
				continue
			}
			var file rpmFile
			if err := decoder.DecodeElement(&file, &start); err != nil {
				return err
			}
			if start.Name.Local != element || file.Location.Base != "" {
				continue
			}
			size, err := parseSize(strings.TrimSpace(file.Size.OfPackage + file.Size.OfData))
			if err != nil {
				return err
			}
			name := path.Join(root, file.Location.Href)
			want := expectation{path: name, size: size}
			want.addSum(strings.ToLower(file.Checksum.Type), strings.TrimSpace(file.Checksum.Sum))
			c.expect(index, want)
			visit(file.Type, name)
		}
	})
}
