package indexcheck

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"golang.org/x/text/encoding/charmap"

	"github.com/harborline/slipway/internal/distro/indexfile"
)

// errNoIndex is a file that only has the name of one.
var errNoIndex = errors.New("not an index")

// readAs passes each file that an index names to [checker.expect].
func (c *checker) readAs(format indexfile.Format, index string) error {
	if indexfile.HasUnreadCompression(index) {
		return errors.New("only gzip, bzip2, xz and zstd can be; if another form of it has the same packages, --skip this one")
	}
	switch format {
	case indexfile.Release:
		return c.readRelease(index)
	case indexfile.AptList:
		return c.readAptList(index)
	case indexfile.Repomd:
		return c.readRepomd(index)
	case indexfile.Pacman:
		return c.readPacman(index)
	default:
		return c.readRepodata(index)
	}
}

func (c *checker) parse(format indexfile.Format, index string, visit func(*indexfile.File)) (info indexfile.Info, _ error) {
	err := c.read(index, func(plain io.Reader) (err error) {
		info, err = indexfile.Parse(format, plain, visit)
		return err
	})
	return info, err
}

// readRepomd checks the metadata that repomd.xml names, and the packages that its primary list does.
func (c *checker) readRepomd(index string) error {
	base, _ := indexfile.Base(indexfile.Repomd, index)
	primary := ""
	read := func(format indexfile.Format, name string) error {
		info, err := c.parse(format, name, func(file *indexfile.File) {
			want := expectationOf(base, file)
			if c.expect(name, want); file.Primary {
				primary = want.path
			}
		})
		if err := cmp.Or(err, info.Flaw); err != nil {
			return err
		}
		return c.read(name, checkXML)
	}
	switch err := read(indexfile.Repomd, index); {
	case err != nil:
		return err
	case primary == "":
		return errors.New("it names no primary list of packages")
	case !c.tree.has(primary): // which has been reported
		return nil
	}
	if err := read(indexfile.Primary, primary); err != nil {
		return fmt.Errorf("%q: %v", primary, err) //nolint:errorlint // the index is one, whatever its list is
	}
	return nil
}

// checkXML refuses, as dnf does, a mistake in any tag. The parser looks at only a few.
func checkXML(plain io.Reader) error {
	decoder := xml.NewDecoder(plain)
	decoder.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) {
		return charmap.ISO8859_1.NewDecoder().Reader(text), nil
	}
	for {
		if _, err := decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// readPacman checks the packages of a database, which lie beside it.
func (c *checker) readPacman(index string) error {
	resolved, err := c.tree.resolve(index)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("it is a symlink that leads nowhere")
	}
	info, err := c.parse(indexfile.Pacman, index, func(file *indexfile.File) {
		want := expectationOf(path.Dir(index), file)
		c.expect(index, want)
		if signature := want.path + indexfile.PacmanSignature; file.Signed && !c.needsNo(want.path) && !c.needsNo(signature) && !c.tree.has(signature) {
			c.wrong(index, signature, fs.ErrNotExist)
		}
	})
	// Other programs' files end in .db too.
	namedAsTar := path.Ext(indexfile.Stem(resolved)) == ".tar" ||
		slices.ContainsFunc(append([]string{""}, indexfile.Compressions...), func(ext string) bool { return c.tree.has(index + ".tar" + ext) })
	if !info.Recognized && !namedAsTar {
		return errNoIndex
	}
	return cmp.Or(err, info.Flaw)
}

// readRepodata checks the packages of a conda channel. They lie beside its index, unless that gives a base URL.
func (c *checker) readRepodata(index string) error {
	info, err := c.parse(indexfile.Conda, index, func(*indexfile.File) {}) // the URL may follow the packages
	if err := cmp.Or(err, info.Flaw); err != nil || info.Elsewhere {
		return err
	}
	if !info.Recognized {
		return errNoIndex
	}
	_, err = c.parse(indexfile.Conda, index, func(file *indexfile.File) { c.expect(index, expectationOf(path.Dir(index), file)) })
	return err
}
