// Package workcopy keeps the record of a working copy: what each path held
// when it was last published or checked out. It finds what has changed since,
// and brings the copy to another version.
//
// Invariants:
//
//   - The record lives in the state folder. Only a checkout writes to the tree, but for its token.
//   - A tree has a token from its first checkout or its second publish, which is renewed before each change
//     to the record. So no earlier or other copy of the tree passes for the one that the record describes.
//   - A change is durable in the tree before the record takes it.
//   - Records are ordered by a counter, never by a clock.
//   - The record holds its own entries, so it outlives every version.
//   - One process at a time has a working copy open.
//   - Whatever will alter the record is saved first, as the pending work, and
//     [Copy.Resume] finishes that before anything else reads the record.
//   - A file is taken as unchanged only on a fingerprint that was settled
//     before the file was read.
//   - After a recovery the disk may be the only trace of a published change, so
//     the first checkout changes only what it is told to discard.
//   - A record describes one directory under one prefix. Only a publish through
//     a repointed symlink moves it.
//   - A publish leaves an excluded path as it is in the repository, and a
//     checkout never removes an ignored one from the disk.
//   - A folder holds a name only as it spells it, even on a disk that ignores case.
//   - No symlink in the tree is followed.
package workcopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
)

// The state folder has copies/TREE/PREFIX/, each named by a hash, holding these.
const (
	formatVersion = 1
	labelName     = "copy.json"
	recordName    = "record"
	draftName     = "draft"
	pendingName   = "pending.json"
	stepLogName   = "step-log"
	noModesName   = "no-modes.json"
	outcomeName   = "resumed.json"
	deletedName   = "resumed-deletions" // followed by .REQUEST.LIST
	leftoversName = "spared.json"
	stagedName    = "staged.json" // there once a stage has taken something from the copy
)

// Options say which working copy to open.
type Options struct {
	Repo     config.Repo
	StateDir string
	Tree     string
	// Prefix is the folder of the repository that Tree stands for. Nil means the
	// one that Tree was used with before, or the root if there is none.
	Prefix *string
	// Patience is how long to wait for another process to finish with the copy.
	Patience time.Duration
	// Temporary says that the tree ends with this process, and so needs no token.
	Temporary bool
	// Reader is for a request that repeats an id, and for [Copy.Resume] after one.
	Reader *session.Reader
}

// A Copy is an open working copy. It need not have a record yet.
type Copy struct {
	Place
	options     Options
	dir         string
	locks       []*flock.Flock
	draft       *draft    // nil unless one is being written
	work        pending   // the last to be saved or resumed
	clearsStale staleness // see [Copy.SetSync]
	list        string    // see [Copy.SetList]
}

// Open locks a working copy. The caller must [Copy.Resume] before using it.
func Open(ctx context.Context, o Options) (_ *Copy, err error) {
	if err := checkTree(o); err != nil {
		return nil, err
	}
	name, err := absoluteName(o.Tree)
	if err != nil {
		return nil, err
	}
	c := &Copy{options: o, list: noList}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	// The name is resolved under its lock, so a run that has waited can't go back to an earlier target.
	if err := c.lock(ctx, o.stateFor("links", name)+".lock"); err != nil {
		return nil, err
	}
	if c.Place, err = Locate(o); err != nil {
		return nil, err
	}
	c.dir = o.recordDir(c.Tree, c.Prefix)
	return c, c.lock(ctx, filepath.Join(filepath.Dir(c.dir), "lock"))
}

func (c *Copy) lock(ctx context.Context, path string) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	lock, err := Lock(ctx, path, c.options.Patience)
	if err != nil {
		return fmt.Errorf("working copy %q: %w", c.options.Tree, err)
	}
	c.locks = append(c.locks, lock)
	return nil
}

// Close lets the next process in.
func (c *Copy) Close() {
	c.stopDraft()
	for _, lock := range slices.Backward(c.locks) {
		_ = lock.Close() // exiting unlocks it too
	}
}

// Recorded reports whether the copy has been published or checked out before.
func (c *Copy) Recorded() bool { return exists(c.file(recordName)) }

func (c *Copy) file(name string) string { return filepath.Join(c.dir, name) }

// NewEdits returns an empty set that overflows into the state folder.
func (c *Copy) NewEdits() *Edits { return NewEdits(filepath.Dir(c.dir)) }

// ShortHash makes a file name out of any text.
func ShortHash(text string) string { return object.Sum([]byte(text)).String()[:32] }

const lockPoll = 5 * time.Millisecond

// Lock takes a lock file, waiting at most for patience.
func Lock(ctx context.Context, path string, patience time.Duration) (*flock.Flock, error) {
	lock := flock.New(path)
	locked, err := lock.TryLock()
	if err != nil {
		return lock, err
	}
	if locked {
		return lock, nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err = lock.TryLockContext(ctx, lockPoll)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("still in use by another slipway after %v", patience)
	}
	return lock, err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// GuardMassDelete refuses edits that delete over half of the recorded files
// and symlinks, unless that is no more than unguarded and the tree still has one. It reads no more of the record than twice what they delete.
func (c *Copy) GuardMassDelete(edits *Edits, unguarded uint64) error {
	deleted := edits.deleted.Load() - edits.renames.Count()
	few := deleted <= unguarded
	if deleted == 0 || few && edits.added.Load() > 0 {
		return nil
	}
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	cursor := rec.cursor()
	files := uint64(0)
	for _, entry := range cursor.entries {
		if entry.Kind != manifest.Dir {
			files++
		}
		if files == 2*deleted || few && files > deleted {
			return cursor.close()
		}
	}
	return errors.Join(cursor.close(), fail.As(control.ErrMassDelete,
		"this would delete %d of the %d files in %q; give --allow-mass-delete if that is meant", deleted, files, c.Tree))
}
