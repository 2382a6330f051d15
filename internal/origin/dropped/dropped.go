// Package dropped saves the changes of a history that a recovery didn't keep, so that they can be published again.
// That is for the other side of a fork, and for a server that the origin can't reach. Package missed has the rest come back by itself.
package dropped

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
)

// These end the name of the file beside a tar that lists paths, each ended by a NUL: those that the
// history deleted or, if its base isn't exact, those that it only lacks.
const (
	DeletedSuffix = ".deleted"
	AbsentSuffix  = ".absent"
)

// DamagedSuffix ends the name of a second such list, of what couldn't be read, if there was any.
// A path that ends in a slash is a folder that may lack some of its changes.
const DamagedSuffix = ".damaged"

// entryOverhead is about the most that a tar adds to a file.
const entryOverhead = 2 << 10

const (
	pattern    = "dropped-*.tar"
	partSuffix = ".part"
)

// Tars returns those that a data folder has.
func Tars(dir string) []string { return glob(dir, pattern) }

// RemoveUnfinished deletes what a killed [History.Save] has left in a data folder.
func RemoveUnfinished(dir string) {
	for _, name := range glob(dir, pattern+partSuffix) {
		_ = os.Remove(name) // it only takes room
	}
}

func glob(dir, pattern string) (files []string) {
	names, _ := fs.Glob(os.DirFS(dir), pattern) // the pattern is sound
	for _, name := range names {
		files = append(files, filepath.Join(dir, name))
	}
	return files
}

// A History leads from Base to Head.
type History struct {
	Head, Base trust.SignedRoot
	Exact      bool // whether Base is the last version that was kept of it
}

// FileName returns the name of its tar in a data folder.
func (h History) FileName() string {
	return fmt.Sprintf("dropped-%d-%.8s.tar", h.Head.Version, h.Head.ID())
}

// ListSuffix returns what the name of the list adds to that of the tar.
func (h History) ListSuffix() string {
	if h.Exact {
		return DeletedSuffix
	}
	return AbsentSuffix
}

// A Source has a history's content.
type Source struct {
	Objects   object.Getter
	Nodes     manifest.Loader
	TakenDown func(manifest.Ref) bool

	// SkipDamaged leaves out what can't be read, which is otherwise an error.
	SkipDamaged bool
	// Earlier are the trees of versions between the base and the head, newest first. They stand in for damaged listings.
	Earlier []object.ID
}

// Size returns about the most bytes that [History.Save] writes.
func (h History) Size(ctx context.Context, from Source) (size int64, _ error) {
	err := h.eachChange(ctx, from, func(string) {}, func(c manifest.Change) error {
		if size += entryOverhead; c.New.Kind == manifest.File {
			size += int64(c.New.Size)
		}
		return nil
	})
	return size, err
}

// errNoBetter abandons a tar that lacks all that the earlier one of its name does.
var errNoBetter = errors.New("the earlier tar is as good")

// Save writes what the history added or changed as a tar, less the files that are taken down, and the lists beside it.
// It returns how many files and folders were damaged.
func (h History) Save(ctx context.Context, from Source, name string) (skipped int, _ error) {
	var deleted []string
	damaged := map[string]bool{}
	err := writeTar(name, partSuffix, func(archive *tar.Writer) error {
		err := h.eachChange(ctx, from, func(dir string) { damaged[cmp.Or(dir, ".")+"/"] = true }, func(c manifest.Change) error {
			replacesLink := c.Old.Kind == manifest.Symlink && c.New.Kind == manifest.Dir // a publish does that only to one that is deleted
			if c.New.Kind == manifest.Absent || replacesLink {
				deleted = append(deleted, c.Path)
			}
			ref, _ := c.New.Ref()
			switch {
			case c.New.Kind == manifest.Absent, c.New.Kind == manifest.File && from.TakenDown(ref):
				return nil
			case from.SkipDamaged && isDamage(from.copyContent(ctx, io.Discard, c.New)):
				damaged[c.Path] = true
				return nil
			}
			if err := archive.WriteHeader(headerOf(c.Path, c.New)); err != nil {
				return err
			}
			return from.copyContent(ctx, archive, c.New)
		})
		if err != nil {
			return err
		}
		if err := checkReplaces(name, damaged); err != nil {
			return err
		}
		return h.writeLists(name, deleted, slices.Sorted(maps.Keys(damaged))) // before the tar has its name, so that none is without them
	})
	if errors.Is(err, errNoBetter) {
		err = nil
	}
	return len(damaged), err
}

// checkReplaces lets a tar with damage replace only one that had more, since the damage may have spread.
func checkReplaces(name string, damaged map[string]bool) error {
	if _, err := os.Stat(name); len(damaged) == 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	list, _ := os.ReadFile(name + DamagedSuffix) // or none
	earlier := map[string]bool{}
	for path := range strings.FieldsFuncSeq(string(list), func(r rune) bool { return r == 0 }) {
		earlier[path] = true
	}
	for path := range damaged {
		if !earlier[path] {
			return fmt.Errorf("%s is damaged, and %s may have it whole: move that and its lists away", path, name)
		}
	}
	if maps.Equal(damaged, earlier) {
		return errNoBetter
	}
	return nil
}

func isDamage(err error) bool {
	return (errors.Is(err, fail.ErrCorrupt) || errors.Is(err, fail.ErrNotFound)) && !errors.Is(err, store.ErrIndexDamaged)
}

func (h History) writeLists(name string, deleted, damaged []string) error {
	if err := writeList(name+h.ListSuffix(), deleted); err != nil {
		return err
	}
	if len(damaged) == 0 {
		return os.RemoveAll(name + DamagedSuffix)
	}
	return writeList(name+DamagedSuffix, damaged)
}

func writeList(name string, paths []string) error {
	var list []byte
	for _, path := range paths {
		list = append(append(list, path...), 0)
	}
	return durable.WriteFile(name, list, 0o644)
}

// writeTar gives a tar its name only once it is whole and durable. Until then that has a suffix.
func writeTar(name, suffix string, fill func(*tar.Writer) error) error {
	file, err := os.Create(name + suffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	buffered := bufio.NewWriter(file)
	archive := tar.NewWriter(buffered)
	if err := fill(archive); err != nil {
		return err
	}
	if err := errors.Join(archive.Close(), buffered.Flush(), file.Sync()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), name); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(name))
}

func headerOf(path string, e manifest.Entry) *tar.Header {
	header := &tar.Header{Name: path, Mode: 0o755, ModTime: time.Unix(e.Stamp, 0), Format: tar.FormatGNU}
	switch e.Kind {
	case manifest.Dir:
		header.Typeflag = tar.TypeDir
	case manifest.Symlink:
		header.Typeflag, header.Linkname = tar.TypeSymlink, e.Target
	default:
		header.Typeflag, header.Size = tar.TypeReg, int64(e.Size)
		if !e.Exec {
			header.Mode = 0o644
		}
	}
	return header
}

func (s Source) copyContent(ctx context.Context, to io.Writer, e manifest.Entry) error {
	if e.Kind != manifest.File {
		return nil
	}
	for chunk, err := range manifest.Chunks(ctx, s.Nodes, e, 0) {
		if err != nil {
			return err
		}
		data, err := manifest.ReadChunk(ctx, s.Objects, chunk)
		if err != nil {
			return err
		}
		if _, err := to.Write(data); err != nil {
			return err
		}
	}
	return nil
}
