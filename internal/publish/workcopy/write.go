package workcopy

import (
	"context"
	"errors"
	"path"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session/download"
)

// clears reports whether a step must remove what is there: a rename replaces
// only a file or symlink by another.
func (e Edit) clears() bool {
	renamedOver := isLeaf(e.Old) && isLeaf(e.New)
	return e.Old.Kind != manifest.Absent && !e.Old.Same(e.New) && !renamedOver
}

func (e Edit) downloads() bool { return e.New.Kind != manifest.Absent && !e.Old.Same(e.New) }

// A writer changes the disk for one checkout.
type writer struct {
	log     *stepLog
	noModes bool // see [Copy.keepsNoModes]
}

// write carries out a checkout's steps, durably, and notes what to record. The respelled
// paths are new ones that take the place of a name in another case.
func (c *Copy) write(ctx context.Context, v Version, steps *Edits, respelled []string, results *Edits, log *stepLog, tally *Tally) error {
	if steps.Empty() {
		return nil
	}
	root, err := openRoot(c.Tree)
	if err != nil {
		return err
	}
	defer root.release()
	w := writer{log, c.keepsNoModes()}
	if err := w.clearWay(ctx, root, steps, results); err != nil {
		return err
	}
	if err := awaitForgotten(ctx, root, respelled); err != nil {
		return err
	}
	if _, err := refuseCaseClashes(c.Tree, steps, true); err != nil {
		return err
	}

	var replacing sync.Map // the steps in flight, by path, that replace a file or symlink
	items := func(yield func(manifest.Item, error) bool) {
		for step, err := range steps.all {
			if step.downloads() && isLeaf(step.Old) && !step.clears() {
				replacing.Store(step.Path, step)
			}
			if (err != nil || step.downloads()) && !yield(manifest.Item{Path: step.Path, Entry: step.New}, err) {
				return
			}
		}
	}
	var newest fingerprint
	modesChecked := w.noModes
	err = v.Download(ctx, c.Tree, items, download.Hooks{
		Ready: func(temps map[string]string) error { return log.announce(root, temps) },
		Before: func(item manifest.Item, dirfd int, name string) error {
			step := Edit{Change: manifest.Change{Path: item.Path}}
			if stored, ok := replacing.LoadAndDelete(item.Path); ok {
				step = stored.(Edit)
			}
			return w.checkUnedited(ctx, &folder{root: c.Tree, path: path.Dir(item.Path), fd: dirfd}, name, step)
		},
		Rename: func(item manifest.Item, temp string, rename func() error) error {
			return log.take(logEntry{logPlaced, temp, item.Path}, rename)
		},
		Done: func(item manifest.Item, st *unix.Stat_t) error {
			if item.Kind == manifest.File && item.Exec != (st.Mode&0o100 != 0) && !modesChecked {
				modesChecked = true
				if err := c.checkModes(root, item.Path); err != nil {
					return err
				}
			}
			if item.Kind == manifest.Dir {
				if err := log.take(logEntry{kind: logPlaced, path: item.Path}, func() error { return nil }); err != nil {
					return err
				}
			}
			result := Edit{Change: manifest.Change{Path: item.Path, New: item.Entry}}
			// Another time or size is somebody's write, just after the rename.
			if item.Kind == manifest.File && st.Mtim.Nano() == item.Stamp*1e9 && uint64(st.Size) == item.Size {
				result.seen = fingerprintOf(st)
				if result.seen[0] > newest[0] {
					newest = result.seen
				}
			}
			tally.Paths.Add(1)
			tally.Bytes.Add(item.Size)
			return results.add(result)
		},
	})
	if errors.Is(err, download.ErrCaseClash) {
		return fail.As(ErrRefused, "conflict: %w; remove one of them with publish --delete PATH --base N and no tree, and run checkout", err)
	} else if err != nil {
		return err
	}
	newest.settle() // so that any edit made after this checkout shows
	return durable.SyncFileSystem(root.fd)
}

// checkUnedited looks once more, at the last moment, at what a step overwrites.
func (w writer) checkUnedited(ctx context.Context, dir *folder, name string, step Edit) error {
	now, err := dir.stat(name)
	if w.noModes {
		now.takeMode(step.Old)
	}
	if err != nil {
		return err
	}
	if (fileState{Entry: step.Old, seen: step.seen}).provesUnchanged(now) {
		return nil
	}
	if now.Kind == manifest.File {
		if now, err = discardingHasher(new(atomic.Uint64)).read(ctx, dir, now); err != nil {
			return err
		}
	}
	var blocked conflicts
	if !now.Same(step.Old) {
		blocked.add(step.Path)
	}
	return blocked.err(inTheWay)
}
