package workcopy

import (
	"cmp"
	"strings"

	"github.com/harborline/slipway/internal/manifest"
)

// scanListed scans only the paths of w.Only.
func (w *worker) scanListed(root *folder) error {
	list := newQueue(w.Only)
	defer list.stop()
	if list.more && list.head.Path == "" {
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
		name, _, isParent := strings.Cut(strings.TrimPrefix(list.head.Path[len(dir.path):], "/"), "/")
		path := manifest.Join(dir.path, name)
		old := w.record.get(path)
		old.Name = name
		gone := old.Kind != manifest.Absent
		if isParent {
			gone, err = w.followParent(list, dir, old)
		} else {
			batch = append(batch, old)
			if len(batch) == batchSize {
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
	if err == nil && len(batch) > 0 {
		err = flush()
	}
	return deleted, err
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
	if err != nil || n == 0 || now.Kind != manifest.Absent || w.record.hasMoreThan(sub.path, n) {
		return false, err
	}
	gone, err := w.enterGone(dir, now)
	if err != nil || gone.stays() {
		return false, err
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
