package workcopy

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/durable"
)

// A tree is often published through a symlink, such as "current", that is then
// pointed at the next snapshot. To its user that is one working copy, which has
// changed. So the state folder notes in links/ where each such name last led,
// and the record moves when the name does.

type link struct {
	Target control.Path `json:"target"`
}

// formerTarget returns the absolute name by which a tree was given, and the real
// path that the name last stood for.
func formerTarget(o Options, tree string) (name, target string, _ error) {
	name, err := filepath.Abs(o.Tree)
	if err != nil {
		return "", "", err
	}
	if resolved, _ := realPath(name); resolved != tree { // Abs drops "link/.." without following the link
		name = tree
	}
	var l link
	err = durable.ReadJSON(o.stateFor("links", name), &l)
	if errors.Is(err, fs.ErrNotExist) {
		return name, name, nil
	}
	return name, string(l.Target), err
}

// followName gives a tree, whose home is locked, the records of the directory
// that its name last stood for.
func followName(ctx context.Context, o Options, tree, home string) error {
	name, former, err := formerTarget(o, tree)
	if err != nil || former == tree {
		return err
	}
	if formerHome := o.stateFor("copies", former); exists(formerHome) {
		lock, err := Lock(ctx, filepath.Join(formerHome, "lock"), o.Patience)
		if err != nil {
			return err
		}
		defer lock.Close()
		if err := moveRecords(formerHome, home, tree); err != nil {
			return err
		}
	}
	note := o.stateFor("links", name)
	if err := durable.MkdirAll(filepath.Dir(note), 0o700); err != nil {
		return err
	}
	return durable.WriteJSON(note, link{control.Path(tree)})
}

// moveRecords moves every record to a tree that has none. A tree that is a
// working copy already takes only those that are newer than its own for the same prefix.
func moveRecords(from, to, tree string) error {
	offered, err := usedPrefixes(from)
	if err != nil {
		return err
	}
	own, err := usedPrefixes(to)
	if err != nil {
		return err
	}
	for _, prefix := range offered {
		source := filepath.Join(from, ShortHash(prefix))
		destination := filepath.Join(to, ShortHash(prefix))
		supersedes := slices.Contains(own, prefix) && usedLater(source, destination)
		if len(own) > 0 && !supersedes {
			continue
		}
		if err := moveRecord(source, destination, tree); err != nil {
			return err
		}
	}
	return nil
}

// usedLater compares two records' folders, which change whenever their records do.
func usedLater(a, b string) bool {
	infoA, errA := os.Stat(a)
	infoB, errB := os.Stat(b)
	return errA == nil && errB == nil && infoA.ModTime().After(infoB.ModTime())
}

// moveRecord may be repeated after a crash: the rename comes last.
func moveRecord(source, destination, tree string) error {
	var l label
	if err := durable.ReadJSON(filepath.Join(source, labelName), &l); err != nil {
		return err
	}
	l.Tree = control.Path(tree)
	if err := durable.WriteJSON(filepath.Join(source, labelName), l); err != nil {
		return err
	}
	// The record that is replaced goes in one step, since half of one is damage.
	trash := filepath.Join(source, "trash")
	if err := os.RemoveAll(trash); err != nil {
		return err
	}
	if err := os.Rename(destination, trash); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(trash); err != nil {
		return err
	}
	if err := os.Rename(source, destination); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(filepath.Dir(destination)), durable.SyncDir(filepath.Dir(source)))
}
