package workcopy

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/durable"
)

// The records of one prefix are ordered by a counter in the state folder. Work takes a serial number
// when it is saved, and gives it to the record when it is finished. So a refused publish makes no
// record later, and an interrupted one keeps its place.

// nextSerial advances the counter, durably.
func (c *Copy) nextSerial() (uint64, error) {
	path := filepath.Join(c.options.StateDir, "counters", c.scope())
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return 0, err
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil { // nobody holds it for longer than one write
		return 0, err
	}
	defer lock.Close()
	var last uint64
	if err := durable.ReadJSON(path, &last); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return last + 1, durable.WriteJSON(path, last+1)
}

// serialOf returns a record's place in the order. Pending work counts, since it may have landed.
func serialOf(dir string) (uint64, error) {
	l, err := readLabel(dir)
	if err != nil {
		return 0, err
	}
	var p pending
	if err := durable.ReadJSON(filepath.Join(dir, pendingName), &p); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return max(l.Serial, p.Serial), nil
}

// mayPrecede reports whether another folder has a record that isn't known to be older than this copy's.
// Records of 0.5.0 and before have no serial, and a damaged one's can't be read.
func (c *Copy) mayPrecede(dir string) bool {
	if dir == c.dir || !inUse(dir) || !inUse(c.dir) {
		return false
	}
	ours, _ := serialOf(c.dir) // failing that, it is the oldest
	theirs, err := serialOf(dir)
	if err != nil {
		return true
	}
	return theirs >= ours
}

// mayPrecedeAny is mayPrecede for all the records of the copy's repository and prefix.
func (c *Copy) mayPrecedeAny() (bool, error) {
	copies := filepath.Join(c.options.StateDir, "copies")
	dirs, err := fs.Glob(os.DirFS(copies), "*/"+ShortHash(c.Prefix))
	if err != nil {
		return false, err
	}
	for _, name := range dirs {
		l, err := readLabel(filepath.Join(copies, name))
		if err != nil { // another tree's damage is no concern of this one
			continue
		}
		if c.mayPrecede(c.options.recordDir(string(l.Tree), c.Prefix)) {
			return true, nil
		}
	}
	return false, nil
}

// mayHoldCopiedEdits reports whether the tree may have been filled from a later working copy in a way
// that no token shows. Either its name has led to that copy since, or it has never had a token.
func (c *Copy) mayHoldCopiedEdits() (bool, error) {
	if former, used := c.uses[c.Prefix]; used && c.mayPrecede(c.options.recordDir(former, c.Prefix)) {
		return true, nil
	}
	found, err := c.readTokens()
	if err != nil {
		return false, err
	}
	if len(found) > 0 || !c.Recorded() {
		return false, nil
	}
	return c.mayPrecedeAny()
}
