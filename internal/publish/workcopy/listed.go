package workcopy

import (
	"cmp"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
)

// scanListed scans only the paths of w.Only.
func (w *worker) scanListed(root *folder) error {
	list := newQueue(w.Only)
	defer list.stop()
	if list.more && list.head.Path == "" {
		list.take()
		if err := w.findUnknown(list, root); err != nil || list.err != nil {
			return cmp.Or(list.err, err)
		}
		return w.scanFolder(root, nil, true)
	}
	_, err := w.follow(list, root)
	return cmp.Or(list.err, err)
}

// follow takes the paths beneath dir off the list. For a dir that is missing,
// it returns how many of its recorded children that has deleted.
func (w *worker) follow(list *queue, dir *folder) (deleted int, err error) {
	var batch []fileState
	flush := func() error {
		full := batch
		batch = nil
		return w.submit(dir, func(w *worker) error { return w.visitListed(dir, full) })
	}
	for err == nil && list.within(dir.path) {
		name, isParent := nextName(list, dir)
		path := manifest.Join(dir.path, name)
		old := w.record.get(path)
		old.Name = name
		gone := old.Kind != manifest.Absent
		if isParent {
			gone, err = w.followParent(list, dir, old)
		} else {
			batch = append(batch, old)
			list.take()
			if w.Unknown != nil && list.within(path) {
				err = w.findUnknownAt(list, dir, old, true)
			}
			if err == nil && len(batch) == batchSize {
				err = flush()
			}
		}
		for list.within(path) {
			list.take()
		}
		if gone {
			deleted++
		}
	}
	if err != nil {
		return deleted, err
	}
	if len(batch) > 0 {
		if err := flush(); err != nil {
			return deleted, err
		}
	}
	return deleted, nil
}

// nextName returns the name in dir that the list's next path ends in, or else leads through.
func nextName(list *queue, dir *folder) (name string, isParent bool) {
	name, _, isParent = strings.Cut(strings.TrimPrefix(list.head.Path[len(dir.path):], "/"), "/")
	return name, isParent
}

// findUnknown takes the paths beneath dir off the list, where a listed folder has them scanned anyway.
// That scan can't find one that is neither on disk nor in the record.
func (w *worker) findUnknown(list *queue, dir *folder) error {
	for w.Unknown != nil && list.within(dir.path) {
		name, isParent := nextName(list, dir)
		if !isParent {
			list.take()
		}
		path := manifest.Join(dir.path, name)
		old := w.record.get(path)
		old.Name = name
		if err := cmp.Or(w.ctx.Err(), w.findUnknownAt(list, dir, old, !isParent)); err != nil {
			return err
		}
		for list.within(path) {
			list.take()
		}
	}
	return nil
}

func (w *worker) findUnknownAt(list *queue, dir *folder, old fileState, listed bool) error {
	now, skip, err := w.examine(dir, &old)
	unknown := old.Kind == manifest.Absent && now.Kind == manifest.Absent
	switch {
	case skip || err != nil:
		return err
	case unknown && listed:
		return w.Unknown(manifest.Join(dir.path, old.Name))
	case unknown:
		sub := dir.missing(old.Name)
		if err := dir.passRules(sub); err != nil {
			return err
		}
		return w.findUnknown(list, sub)
	case now.Kind == manifest.Dir && !isLeaf(old.Entry):
		sub, err := dir.enter(old.Name)
		if err != nil {
			return err
		}
		defer sub.release()
		return w.findUnknown(list, sub)
	}
	return nil // the scan deletes or replaces it, with all that it held
}

// followParent goes through a name that is only on the way to listed paths. It
// adds the directory if that is new, and deletes it if it has left the disk and
// all that it held is listed.
func (w *worker) followParent(list *queue, dir *folder, old fileState) (deleted bool, _ error) {
	now, skip, err := w.examine(dir, &old)
	switch {
	case skip || err != nil: // no path leads through an unchanged file
		return false, err
	case now.Kind == manifest.Dir:
		sub, err := dir.enter(old.Name)
		if err != nil {
			return false, err
		}
		defer sub.release()
		sub.closed = w.closedAt(dir, now)
		_, err = w.follow(list, sub)
		return false, cmp.Or(err, w.addEdit(dir, old, now))
	case now.Kind != manifest.Absent && w.obstacles:
		return false, w.visit(dir, old, now)
	case now.Kind == manifest.Symlink:
		return false, dir.errorf(old.Name, "is a symlink, so %q leaves the tree; list the symlink itself", list.head.Path)
	}
	sub := dir.missing(old.Name)
	if err := dir.passRules(sub); err != nil {
		return false, err
	}
	n, err := w.follow(list, sub)
	if err != nil {
		return false, err
	}
	if n == 0 || now.Kind != manifest.Absent || w.record.hasMoreThan(sub.path, n) {
		return false, nil
	}
	gone, err := w.enterGone(dir, now)
	if err != nil {
		return false, err
	}
	if gone.stays() {
		return false, nil
	}
	return true, w.addEdit(dir, old, now)
}

func (w *worker) visitListed(dir *folder, entries []fileState) error {
	w.Tally.Paths.Add(uint64(len(entries)))
	for _, old := range entries {
		now, skip, err := w.examine(dir, &old)
		switch {
		case skip || err != nil:
		case old.Kind == manifest.Absent && now.Kind == manifest.Absent && w.Unknown != nil:
			err = w.Unknown(manifest.Join(dir.path, old.Name))
		default:
			err = w.visit(dir, old, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
