package workcopy

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A tree is often published through a symlink, such as "current", that is then
// pointed at the next snapshot. To its user that is one working copy, which has
// changed. So the state folder notes in links/ where each such name last led under
// each prefix, and a publish takes that prefix's record along.

type link struct {
	// Target is all that release 0.4.0 reads and writes.
	Target control.Path `json:"target"`
	Uses   []linkUse    `json:"uses,omitempty"`
}

type linkUse struct {
	Prefix control.Path `json:"prefix"`
	Tree   control.Path `json:"tree"`
}

// absoluteName returns the name by which a tree was given, with its symlinks unresolved.
func absoluteName(tree string) (string, error) {
	name, err := filepath.Abs(tree)
	if err != nil {
		return name, err
	}
	if !slices.Contains(strings.Split(tree, "/"), "..") {
		return name, nil
	}
	meant, err := realPath(tree)
	if resolved, _ := realPath(name); resolved != meant { // Abs drops "link/.." without following the link
		return meant, err
	}
	return name, err
}

// usesOf maps each prefix that a name has been used with to the real path that it then stood for.
func usesOf(o Options, name string) (map[string]string, error) {
	var l link
	if err := durable.ReadJSON(o.stateFor("links", name), &l); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	uses := map[string]string{}
	if err := addLabels(uses, o, name); err != nil {
		return nil, err
	}
	if l.Target != "" && len(l.Uses) == 0 {
		return uses, addLabels(uses, o, string(l.Target))
	}
	for _, use := range l.Uses {
		uses[string(use.Prefix)] = string(use.Tree)
	}
	return uses, nil
}

// remember notes that the copy's name stands for its directory under its prefix.
func (c *Copy) remember() error {
	firstUseOfDirectory := c.name == c.Tree && len(c.uses) == 0 // its label says as much
	if c.uses[c.Prefix] == c.Tree || firstUseOfDirectory {
		return nil
	}
	c.uses[c.Prefix] = c.Tree
	l := link{Target: control.Path(c.Tree)}
	for _, prefix := range slices.Sorted(maps.Keys(c.uses)) {
		l.Uses = append(l.Uses, linkUse{control.Path(prefix), control.Path(c.uses[prefix])})
	}
	return durable.WriteJSON(c.options.stateFor("links", c.name), l)
}

// Remembered reports whether the copy has a record that isn't stale, and its name is known to stand for it.
func (c *Copy) Remembered() bool {
	return c.Recorded() && c.uses[c.Prefix] == c.Tree && c.refuseStale() == nil
}

// ErrTwoRecords says that a name has been pointed at a directory with an older record of its own.
var ErrTwoRecords = fail.As(fail.ErrConflict, "two records")

// Follow takes over the record of the directory that the copy's name last stood for. It is for a
// publish, to which the new directory is the old one changed. A checkout would take all that the
// new directory lacks for local edits.
func (c *Copy) Follow(ctx context.Context) error {
	former, used := c.uses[c.Prefix]
	source := c.options.recordDir(former, c.Prefix)
	if used && former != c.Tree && inUse(source) {
		lock, err := Lock(ctx, filepath.Join(filepath.Dir(source), "lock"), c.options.Patience)
		if err != nil {
			return err
		}
		defer lock.Close()
		if c.mayPrecede(source) {
			return fail.As(ErrTwoRecords, "nothing was published, because %q now leads to %q, a working copy that may be older than %q, where it led before; "+
				"to bring it up to date run checkout, or "+syncAdvice, c.options.Tree, c.Tree, former)
		}
		if !inUse(c.dir) && inUse(source) {
			if err := c.takeRecord(source); err != nil {
				return err
			}
		}
	}
	if !inUse(c.dir) {
		return nil
	}
	return c.remember()
}

// takeRecord moves another directory's record here, in one step. That directory
// keeps a label, and so its prefix.
func (c *Copy) takeRecord(source string) error {
	l, err := readLabel(source)
	if err != nil {
		return err
	}
	if err := os.RemoveAll(c.dir); err != nil {
		return err
	}
	if err := os.Rename(source, c.dir); err != nil {
		return err
	}
	if err := errors.Join(durable.SyncDir(filepath.Dir(c.dir)), l.write(source)); err != nil {
		return err
	}
	l.Tree = control.Path(c.Tree)
	l.Folder = "" // to repoint the name is to say that this folder follows that one
	if l.PublishedToken && !exists(c.tokenDir()) {
		l.Tokens, l.OldToken = nil, false
	}
	return l.write(c.dir)
}
