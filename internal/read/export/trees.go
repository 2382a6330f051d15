package export

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/read/session"
)

// idleLimit is how long a free tree is kept in case of a burst of versions.
const idleLimit = 24 * time.Hour

// trashName is a tree that is being deleted.
const trashName = "trash"

var errNoFreeTree = errors.New("no tree is free")

// A role is a tree's place in its cycle: work, spare, offered, and work again.
type role int

const (
	work    role = iota // has the log up to its seq, and any part of what follows
	spare               // whole, and unknown to readers
	offered             // whole, and in service or once so
)

// A tree is a folder in trees/. Its name says all this, so a rename changes its role atomically.
type tree struct {
	role    role
	seq     uint64 // the last entry of the log that it has
	version uint64 // if it is offered
	current bool
}

func (t tree) name() string {
	switch t.role {
	case work:
		return fmt.Sprintf("work-%d", t.seq)
	case spare:
		return fmt.Sprintf("spare-%d", t.seq)
	}
	return fmt.Sprintf("v%d-%d", t.version, t.seq)
}

func parseTree(name string) (t tree, ok bool) {
	if _, err := fmt.Sscanf(name, "v%d-%d", &t.version, &t.seq); err == nil {
		t.role = offered
	} else if _, err := fmt.Sscanf(name, "spare-%d", &t.seq); err == nil {
		t.role = spare
	} else if _, err := fmt.Sscanf(name, "work-%d", &t.seq); err != nil {
		return t, false
	}
	return t, t.name() == name
}

func (e *Export) pathOf(t tree) string { return e.path(treesName, t.name()) }

func (e *Export) listTrees() (trees []tree, _ error) {
	target, err := os.Readlink(e.path(currentName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s must be the export's own symlink: %w", e.path(currentName), err)
	}
	entries, err := os.ReadDir(e.path(treesName))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if t, ok := parseTree(entry.Name()); ok && entry.IsDir() {
			t.current = t.role == offered && filepath.Base(target) == entry.Name()
			trees = append(trees, t)
		}
	}
	slices.SortFunc(trees, func(a, b tree) int { return cmp.Compare(a.seq, b.seq) })
	return trees, nil
}

// find returns the highest tree that passes a test.
func (e *Export) find(test func(tree) bool) (tree, bool) {
	for _, t := range slices.Backward(e.trees) {
		if test(t) {
			return t, true
		}
	}
	return tree{}, false
}

func (e *Export) current() (tree, bool) { return e.find(func(t tree) bool { return t.current }) }

func (e *Export) upToDate() bool {
	t, ok := e.current()
	return ok && t.seq >= e.state.Head.Needed
}

func (e *Export) hasSpare() bool {
	_, ok := e.find(func(t tree) bool { return t.role == spare })
	return ok
}

// commitNames makes a change in trees/ durable, and reads the folder again.
func (e *Export) commitNames() (err error) {
	if err := durable.SyncDir(e.path(treesName)); err != nil {
		return err
	}
	e.trees, err = e.listTrees()
	return err
}

func (e *Export) rename(t tree, to string) error {
	if err := os.Rename(e.pathOf(t), e.path(treesName, to)); err != nil {
		return err
	}
	return e.commitNames()
}

// treeAtHead returns a tree that has the whole log and isn't in service.
func (e *Export) treeAtHead(ctx context.Context, s *session.Session, old *adoption) (tree, error) {
	seq := e.state.Head.Seq
	if t, ok := e.find(func(t tree) bool { return t.seq == seq && t.role != work && !t.current }); ok {
		return t, nil
	}
	t, resumed := e.find(func(t tree) bool { return t.role == work })
	sound := e.state.Sound
	if err := e.change(func(s *state) { s.Sound = 0 }); err != nil {
		return tree{}, err
	}
	if !resumed {
		sound = 0
		var err error
		if t, err = e.newWorkTree(); err != nil {
			return tree{}, err
		}
	}
	if err := e.renewFolders(ctx, t); err != nil {
		return tree{}, err
	}
	if err := e.build(ctx, s, buildOptions{tree: t, resumed: resumed, sound: sound, old: old}); err != nil {
		return tree{}, err
	}
	done := tree{role: spare, seq: seq}
	return done, e.rename(t, done.name())
}

// newWorkTree takes the spare tree, or the oldest that is free, or else an empty one.
func (e *Export) newWorkTree() (tree, error) {
	if t, ok := e.find(func(t tree) bool { return t.role == spare }); ok {
		next := tree{role: work, seq: t.seq}
		return next, e.rename(t, next.name())
	}
	clear(e.renewed)
	for _, t := range e.trees {
		next := tree{role: work, seq: t.seq}
		taken, err := e.takeIfFree(t, next.name())
		if err != nil {
			return next, err
		}
		if taken {
			return next, nil
		}
	}
	if len(e.trees) >= e.opts.Trees {
		return tree{}, errNoFreeTree
	}
	next := tree{role: work}
	if err := os.Mkdir(e.pathOf(next), 0o755); err != nil {
		return tree{}, err
	}
	return next, e.commitNames()
}

// outOfService returns no more than the time since a tree left service, if it has.
func (e *Export) outOfService(t tree) (time.Duration, bool) {
	since, retired := e.state.Retired[t.name()]
	now := e.opts.uptime()
	if now < since { // the machine has restarted
		since = 0
	}
	return now - since, retired && !t.current
}

// takeIfFree renames a tree, if its grace is over and no reader holds it.
func (e *Export) takeIfFree(t tree, to string) (taken bool, _ error) {
	if idle, retired := e.outOfService(t); !retired || idle < e.opts.Grace {
		return false, nil
	}
	return unlessHeld(e.pathOf(t), func() error { return e.rename(t, to) })
}

// switchTo puts a whole tree in service.
func (e *Export) switchTo(t tree) error {
	next := t
	if t.role == spare {
		next = tree{role: offered, seq: t.seq, version: e.state.Head.Version}
		if err := e.rename(t, next.name()); err != nil {
			return err
		}
	}
	if err := e.setSymlink(e.path(currentName), filepath.Join(treesName, next.name())); err != nil {
		return err
	}
	var err error
	e.trees, err = e.listTrees()
	return err
}

// setSymlink makes or repoints a symlink in one step.
func (e *Export) setSymlink(path, target string) error {
	draft := e.path(privateName, currentName)
	if err := removeIfPresent(draft); err != nil {
		return err
	}
	if err := os.Symlink(target, draft); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// settle finishes a switch, also one that a crash cut short. It sends new rsync transfers to
// the current tree, and only then starts the others' grace.
func (e *Export) settle() error {
	current, ok := e.current()
	if ok {
		if err := offerToRsync(e.dir, e.pathOf(current)); err != nil {
			return err
		}
	}
	retired := map[string]time.Duration{}
	for _, t := range e.trees {
		if t.role != offered || t.current {
			continue
		}
		since, known := e.state.Retired[t.name()]
		if !known {
			since = e.opts.uptime()
			if err := durable.SyncDir(e.dir); err != nil { // or a power cut could put it back in service
				return err
			}
		}
		retired[t.name()] = since
	}
	err := e.change(func(s *state) {
		if len(retired)+len(s.Retired) > 0 {
			s.Retired = retired
		}
		if e.upToDate() {
			s.Served = served{current.name(), s.Head.Version}
		} else if ok && s.Served.Tree != current.name() {
			s.Served = served{current.name(), current.version}
		}
	})
	if err != nil || !ok {
		return err
	}
	return e.offerPinned()
}

// prune deletes one free tree, if there are too many or it has long been idle. It leaves one for the next version.
func (e *Export) prune() error {
	for _, t := range e.trees {
		idle, _ := e.outOfService(t)
		if len(e.trees) <= e.opts.Trees && (len(e.trees) <= 2 || idle < e.opts.Grace+idleLimit) {
			continue
		}
		deleted, err := e.deleteIfFree(t)
		if err != nil {
			return err
		}
		if deleted {
			return nil
		}
	}
	return nil
}

// makeRoom deletes the oldest free tree, and reports whether there was one.
func (e *Export) makeRoom() bool {
	for _, t := range e.trees {
		if deleted, err := e.deleteIfFree(t); deleted && err == nil {
			e.logger.Warn("the disk is full, so a free tree was deleted", "tree", t.name())
			return true
		}
	}
	return false
}

// hasRoom reports whether the export's own disk takes more than a pin has to save.
func (e *Export) hasRoom() bool {
	dir := e.path(privateName, mendingName) // which each attempt clears
	defer func() { _ = os.RemoveAll(dir) }()
	if os.MkdirAll(dir, 0o700) != nil {
		return false
	}
	data := make([]byte, 64<<10)
	_, _ = rand.Read(data) // so that no file system can pack it
	_, err := durable.WriteTemp(dir, "room*", data, 0o600)
	return err == nil
}

// discardWorkTree deletes the work tree, and reports whether there was one. The
// files of a version that didn't fit can leave no room even to log the next.
func (e *Export) discardWorkTree() bool {
	t, ok := e.find(func(t tree) bool { return t.role == work })
	if !ok || e.rename(t, trashName) != nil {
		return false
	}
	e.logger.Warn("the disk is full, so the unfinished tree of an earlier version is deleted")
	return e.emptyTrash() == nil
}

func (e *Export) deleteIfFree(t tree) (deleted bool, _ error) {
	taken, err := e.takeIfFree(t, trashName)
	if err != nil {
		return false, err
	}
	if !taken {
		return false, nil
	}
	return true, e.emptyTrash()
}

func (e *Export) emptyTrash() error { return os.RemoveAll(e.path(treesName, trashName)) }

// uptime is a clock that all of a machine's processes share, and that never jumps ahead.
func uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}
