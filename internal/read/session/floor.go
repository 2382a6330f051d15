package session

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
)

// keptRoots is how many of the highest roots a client keeps.
const keptRoots = 64

// floor is the highest version that a client has seen.
//
// It is a folder with a file for each signed root, named for its version. The
// floor is the highest of them. Raising it adds a file and replaces none, and a
// file is deleted only when keptRoots higher ones exist. So it never falls,
// however the processes that share it interleave, and they need no lock.
type floor struct {
	dir string
	// single is the one file in which releases up to 0.3.0 kept the floor. It
	// counts as one more root, and is never written.
	single  string
	reserve string // see [Reader.Reserve]
}

func (s *state) floor() floor {
	return floor{dir: s.path("roots"), single: s.path("floor"), reserve: filepath.Join(s.base, "reserve")}
}

func (f floor) path(version uint64) string {
	return filepath.Join(f.dir, strconv.FormatUint(version, 10))
}

// versions lists the saved roots, lowest first.
func (f floor) versions() (versions []uint64, err error) {
	entries, err := os.ReadDir(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if version, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions, nil
}

// saved returns a version's root, or an error that Is fs.ErrNotExist.
func (f floor) saved(version uint64) (trust.SignedRoot, error) { return readRoot(f.path(version)) }

func readRoot(path string) (root trust.SignedRoot, err error) {
	note, err := os.ReadFile(path)
	if err == nil {
		root, err = trust.ParseRoot(note)
	}
	if err != nil {
		return root, fmt.Errorf("can't read %s, the floor that keeps this client from going back (delete it to start afresh): %w", path, err)
	}
	return root, nil
}

// highest returns the floor. Its Version is 0 if the client has seen none.
func (f floor) highest() (trust.SignedRoot, error) {
	single, err := readRoot(f.single)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return single, err
	}
	var vanished uint64
	for {
		versions, err := f.versions()
		if err != nil {
			return single, err
		}
		if len(versions) == 0 {
			return single, nil
		}
		top := versions[len(versions)-1]
		if top < single.Version {
			return single, nil
		}
		root, err := f.saved(top)
		if !errors.Is(err, fs.ErrNotExist) || top == vanished {
			return root, err
		}
		vanished = top // this process was suspended while others went far ahead
	}
}

// raise saves a verified root. It returns the floor, which is then durable.
func (f floor) raise(root trust.SignedRoot) (trust.SignedRoot, error) {
	known, err := f.highest()
	if err != nil {
		return known, err
	}
	if known.Version != root.Version {
		known, _ = f.saved(root.Version) // one that can't be read is written again
	}
	if known.Version == root.Version && known.Root != root.Root {
		return known, fail.As(fail.ErrCorrupt, "two different roots are signed as version %d: %q and %q", root.Version, known.Note, root.Note)
	}
	if err := durable.MkdirAll(f.dir, 0o700); err != nil {
		return known, err
	}
	if known.Version != root.Version {
		if err := durable.WriteFile(f.path(root.Version), root.Note, 0o644); err != nil {
			return known, err
		}
		f.prune()
	}
	highest, err := f.highest()
	if err != nil {
		return highest, err
	}
	if known.Version == root.Version || highest.Version > root.Version {
		// Another process wrote it, and may have died before it synced the name.
		err = durable.SyncDir(f.dir)
	}
	return highest, err
}

// prune deletes all but the highest roots. What it fails to delete does no harm.
func (f floor) prune() {
	versions, _ := f.versions()
	for _, version := range versions[:max(0, len(versions)-keptRoots)] {
		_ = os.Remove(f.path(version))
	}
}
