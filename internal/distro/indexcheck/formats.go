package indexcheck

import (
	"cmp"
	"encoding/binary"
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
func (c *checker) readAs(format indexfile.Format, realPath string, reading indexfile.Reading) error {
	switch format {
	case indexfile.Release:
		return c.readRelease(reading.At)
	case indexfile.AptList:
		return c.readAptList(realPath, reading)
	case indexfile.Repomd:
		return c.readRepomd(reading.At, reading.Bases[0])
	case indexfile.Pacman:
		return c.readPacman(reading.At)
	case indexfile.CondaShards:
		return c.readShards(reading.At)
	default:
		return c.readRepodata(reading.At)
	}
}

// parse also fails for a file whose compression isn't that of its name.
func (c *checker) parse(format indexfile.Format, index string, visit func(*indexfile.File)) (info indexfile.Info, _ error) {
	err := c.read(index, func(plain *indexfile.Plain) (err error) {
		info, err = indexfile.Parse(format, plain, visit)
		if err == nil && indexfile.IsMisnamed(format, index, plain.Compression, info.Blank) {
			return indexfile.ErrMisnamed
		}
		return err
	})
	return info, err
}

// readRepomd checks the metadata that repomd.xml names, and the packages that each form of its primary list does.
func (c *checker) readRepomd(index, base string) error {
	var primaries indexfile.Primaries
	read := func(format indexfile.Format, name string) error {
		info, err := c.parse(format, name, func(file *indexfile.File) {
			c.expect(name, expectationOf(base, file))
			primaries.Note(file)
		})
		if err := cmp.Or(err, info.Flaw); err != nil || format == indexfile.PrimaryDatabase {
			return err
		}
		return c.read(name, checkXML)
	}
	if err := read(indexfile.Repomd, index); err != nil {
		return err
	}
	if primaries.XML == "" {
		return errors.New("it names no primary list of packages")
	}
	for format, name := range primaries.Forms() {
		name = path.Join(base, name)
		if !c.tree.has(name) || (format == indexfile.PrimaryDatabase && c.isMadeFrom(name, primaries.Sum)) { // the first has been reported
			continue
		}
		if err := read(format, name); err != nil && (name == path.Join(base, primaries.XML) || !errors.Is(err, indexfile.ErrCompression)) {
			return fmt.Errorf("%q: %v", name, err) //nolint:errorlint // the index is one, whatever its list is
		}
	}
	return nil
}

func (c *checker) isMadeFrom(database, sum string) (is bool) {
	_ = c.read(database, func(plain *indexfile.Plain) error { // or else it is read again, and reported
		is = indexfile.IsMadeFrom(plain, sum)
		return nil
	})
	return is
}

// checkXML refuses, as dnf does, a mistake in any tag. The parser looks at only a few.
func checkXML(plain *indexfile.Plain) error {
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
	namedAsTar := path.Ext(indexfile.Stem(resolved)) == ".tar" || slices.ContainsFunc(indexfile.Forms(index+".tar"), c.tree.has)
	if !info.Recognized && !namedAsTar {
		return errNoIndex
	}
	return cmp.Or(err, info.Flaw)
}

// A form is one of a conda index, with the sum of the digests of what it names.
type form struct {
	path  string
	names uint64
}

// readRepodata checks the packages of a conda channel. They lie beside its index, unless that gives a base URL.
// Its forms must agree, since clients take the compressed one, and no other file vouches for that.
func (c *checker) readRepodata(index string) error {
	own := form{path: index}
	info, err := c.parse(indexfile.Conda, index, func(file *indexfile.File) { // the URL may follow the packages
		id := digestOf(expectationOf(".", file))
		own.names += binary.BigEndian.Uint64(id[:])
	})
	if err := cmp.Or(err, info.Flaw); err != nil {
		return err
	}
	if !info.Recognized && !info.Blank && !info.Elsewhere {
		return errNoIndex
	}
	if first, found := c.channels[indexfile.Stem(index)]; !found {
		c.channels[indexfile.Stem(index)] = own
	} else if first.names != own.names {
		c.problem("%q and %q name different packages; make each form again", first.path, index)
	}
	if info.Elsewhere {
		return nil
	}
	base := path.Join(path.Dir(index), info.Folder)
	_, err = c.parse(indexfile.Conda, index, func(file *indexfile.File) { c.expect(index, expectationOf(base, file)) })
	return err
}

// readShards checks the shards of a conda channel, and the packages that those name.
func (c *checker) readShards(index string) error {
	info, err := c.parse(indexfile.CondaShards, index, func(*indexfile.File) {}) // the URLs may follow the shards
	if err == nil && !info.Recognized {
		err = errors.New("it has no shards")
	}
	if err != nil || info.Elsewhere {
		return err
	}
	var shards []string
	_, err = c.parse(indexfile.CondaShards, index, func(file *indexfile.File) {
		want := expectationOf(path.Join(path.Dir(index), info.Folder), file)
		c.expect(index, want)
		shards = append(shards, want.path)
	})
	base := path.Join(path.Dir(index), info.Packages)
	for _, shard := range shards {
		if info.Packages == "" || !c.tree.has(shard) { // which has been reported
			continue
		}
		if _, err := c.parse(indexfile.CondaShard, shard, func(file *indexfile.File) { c.expect(shard, expectationOf(base, file)) }); err != nil {
			c.problem("%q can't be read as an index: %.300v", shard, err)
		}
	}
	return err
}
