// Package workcopy keeps the record of a working copy: what each path held
// when it was last published or checked out. It finds what has changed since,
// and brings the copy to another version.
//
// Invariants:
//
//   - The record lives in the state folder. Only a checkout writes to the tree.
//   - The record holds its own entries, so it outlives every version.
//   - One process at a time has a working copy open.
//   - Whatever will alter the record is saved first, as the pending work, and
//     [Copy.Resume] finishes that before anything else reads the record.
//   - A file is taken as unchanged only on a fingerprint that was settled
//     before the file was read.
//   - After a recovery the disk may hold the only copy of a published file, so
//     the first checkout replaces and deletes only what it is told to discard.
//   - A record belongs to a directory, and follows a symlink that is repointed.
//   - No symlink in the tree is followed.
package workcopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// The state folder has copies/TREE/PREFIX/, each named by a hash, holding these.
const (
	formatVersion = 1
	labelName     = "copy.json"
	recordName    = "record"
	draftName     = "draft"
	pendingName   = "pending.json"
)

type label struct {
	Format int          `json:"format"`
	Tree   control.Path `json:"tree"`
	Prefix control.Path `json:"prefix"`
	// Epoch is the one in which the record was begun, or last compared with a version. A later
	// recovery may have lost changes that the record takes as published.
	Epoch uint64 `json:"epoch,omitempty"`
}

// Options say which working copy to open.
type Options struct {
	Repo     config.Repo
	StateDir string
	Tree     string
	// Prefix is the folder of the repository that Tree stands for. Nil means the
	// one that Tree was used with before, or else the root.
	Prefix *string
	// Patience is how long to wait for another process to finish with the copy.
	Patience time.Duration
}

// A Copy is an open working copy. It need not have a record yet.
type Copy struct {
	tree, prefix string
	dir          string
	lock         *flock.Flock
	draft        *draft // nil unless one is being written
}

// Open locks a working copy. The caller must [Copy.Resume] before using it.
func Open(ctx context.Context, o Options) (*Copy, error) {
	tree, home, err := locate(o)
	if err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(home, 0o700); err != nil {
		return nil, err
	}
	c := &Copy{tree: tree}
	if c.lock, err = Lock(ctx, filepath.Join(home, "lock"), o.Patience); err != nil {
		return nil, fmt.Errorf("working copy %q: %w", o.Tree, err)
	}
	err = followName(ctx, o, tree, home)
	if err == nil {
		c.prefix, err = choosePrefix(home, o)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.dir = filepath.Join(home, ShortHash(c.prefix))
	return c, nil
}

// Close lets the next process in.
func (c *Copy) Close() {
	c.stopDraft()
	_ = c.lock.Close() // exiting unlocks it too
}

// Recorded reports whether the copy has been published or checked out before.
func (c *Copy) Recorded() bool { return exists(c.file(recordName)) }

func (c *Copy) file(name string) string { return filepath.Join(c.dir, name) }

// SetEpoch marks the record as belonging to the epoch of a version.
func (c *Copy) SetEpoch(version uint64) error {
	if err := durable.MkdirAll(c.dir, 0o700); err != nil {
		return err
	}
	return durable.WriteJSON(c.file(labelName), label{formatVersion, control.Path(c.tree), control.Path(c.prefix), trust.Epoch(version)})
}

// begin labels a copy that is about to get its first record.
func (c *Copy) begin(version uint64) error {
	if c.Recorded() {
		return nil
	}
	return c.SetEpoch(version)
}

// Recoveries counts the origin's recoveries from the copy's last checkout to a
// version. It is negative for a version from before one.
func (c *Copy) Recoveries(version uint64) (int, error) {
	if !c.Recorded() {
		return 0, nil
	}
	var l label
	err := durable.ReadJSON(c.file(labelName), &l)
	return int(trust.Epoch(version)) - int(l.Epoch), err
}

// NewEdits returns an empty set that overflows into the state folder.
func (c *Copy) NewEdits() *Edits { return NewEdits(filepath.Dir(c.dir)) }

// ShortHash makes a file name out of any text.
func ShortHash(text string) string { return object.Sum([]byte(text)).String()[:32] }

// Lock takes a lock file, waiting at most for patience.
func Lock(ctx context.Context, path string, patience time.Duration) (*flock.Flock, error) {
	lock := flock.New(path)
	if locked, err := lock.TryLock(); locked || err != nil {
		return lock, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := lock.TryLockContext(ctx, 5*time.Millisecond)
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
// and symlinks. It reads no more of the record than twice what they delete.
func (c *Copy) GuardMassDelete(edits *Edits) error {
	deleted := edits.deleted.Load() - edits.renames.Count()
	if deleted == 0 {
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
		if files == 2*deleted {
			return cursor.close()
		}
	}
	return errors.Join(cursor.close(), fail.As(control.ErrMassDelete,
		"this would delete %d of the %d files in %q; give --allow-mass-delete if that is meant", deleted, files, c.tree))
}
