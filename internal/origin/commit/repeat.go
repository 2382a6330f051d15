package commit

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// An Earlier is the publish that first used a request's name.
type Earlier struct {
	Version uint64
	Made    bool   // or else it found nothing to change in that version
	Undoes  string // as in [control.Request]
	// Paths are those that it changed, in tree order.
	Paths iter.Seq2[control.Path, error]
	// Tree is the version's or, if that has Expired, the head's.
	Tree    object.ID
	Expired bool
	// Head is the newest tree, if the request is known not to be the very same.
	Head object.ID
}

// CheckRepeat refuses a request that has an earlier one's name, and is plainly another change.
// One that passes may yet have other content: see [Commit.HeldBy].
//
// A job that is run again may make other bytes, a working copy sends only some of its paths
// again, and a build folder may have gained some. So two changes differ only if each has a path that the other lacks.
func (c *Commit) CheckRepeat(ctx context.Context, earlier Earlier) error {
	differs := func(how string, args ...any) error {
		return refuse(fail.ErrUsage, "nothing was published: the id %q was used for another change, in version %d, which %s; give this one a new id",
			c.Name, earlier.Version, fmt.Sprintf(how, args...))
	}
	touched, err := anyWithin(earlier.Paths, string(c.Scope))
	if err != nil {
		return err
	}
	if earlier.Made && !touched && c.intent.Copies == nil {
		return differs("changed nothing in %q", c.Scope)
	}
	if c.Undoes != "" {
		// A script that reverts the head names its own revert when it is run again.
		switch {
		case earlier.Undoes == "":
			return differs("is no revert")
		case c.Undoes != earlier.Undoes && c.Undoes != fmt.Sprint("of ", earlier.Version):
			return differs("is a revert %s", earlier.Undoes)
		}
		return nil
	}
	m := &pathMatch{Commit: c, earlier: earlier, tree: manifest.Tree{Nodes: c.nodes, Root: earlier.Tree}}
	if err := m.merge(ctx); err != nil {
		return err
	}
	if earlier.Undoes != "" && (m.shared != examples{} || m.extra != examples{}) {
		return differs("is a revert %s", earlier.Undoes)
	}
	if c.intent.Copies != nil && c.Expansion == nil {
		if err := m.noteCopies(ctx); err != nil {
			return err
		}
	}
	if path := m.difference(); path != "" {
		return differs("didn't change %q", path)
	}
	if m.undeleted != "" {
		return differs("didn't delete %q", m.undeleted)
	}
	if c.Sync && m.lacking.plain != "" { // which it would delete
		return differs("has %q", m.lacking.plain)
	}
	return nil
}

func anyWithin(paths iter.Seq2[control.Path, error], dir string) (bool, error) {
	for path, err := range paths {
		if err != nil {
			return false, err
		}
		if manifest.Within(string(path), dir) {
			return true, nil
		}
	}
	return dir == "", nil
}

// A pathMatch compares a request's paths with an earlier one's.
type pathMatch struct {
	*Commit
	earlier Earlier
	tree    manifest.Tree
	// Examples of the paths that both have, that only the request has, and that only the earlier one has.
	shared, extra, lacking examples
	// undeleted is a path that only the request deletes, and that has been published since the earlier one.
	undeleted string
}

// examples are a path with a hash in its name, and one without.
type examples struct{ hashed, plain string }

func (e *examples) add(path string) {
	if control.NamedByHash(path) {
		e.hashed = cmp.Or(e.hashed, path)
	} else {
		e.plain = cmp.Or(e.plain, path)
	}
}

// difference returns a path that shows the two to be different changes, or "".
func (m *pathMatch) difference() string {
	extra := m.extra.plain
	lacking := m.lacking.plain
	if m.shared.plain == "" { // or else an index was rebuilt, and so has renamed its parts
		extra = cmp.Or(extra, m.extra.hashed)
		lacking = cmp.Or(lacking, m.lacking.hashed)
	}
	if lacking == "" && m.earlier.Made {
		return ""
	}
	return extra
}

func (m *pathMatch) merge(ctx context.Context) error {
	next, stop := iter.Pull2(m.Changes(ctx))
	defer stop()
	asked, err, more := next()
	if err != nil {
		return err
	}
	removed := "" // the request's last path that is to be no folder
	// advance takes the request's changes up to a path, or all of them for "".
	advance := func(path string) (named bool, err error) {
		for more && (path == "" || manifest.ComparePaths(asked.Path, path) <= 0) {
			named = asked.Path == path
			if err := m.noteAsked(ctx, asked, named); err != nil {
				return false, err
			}
			if asked.New.Kind != manifest.Dir && (removed == "" || !manifest.Within(asked.Path, removed)) {
				removed = asked.Path
			}
			if asked, err, more = next(); err != nil {
				return false, err
			}
		}
		return named, nil
	}
	for changed, err := range m.earlier.Paths {
		if err != nil {
			return err
		}
		path := string(changed)
		named, err := advance(path)
		if err != nil {
			return err
		}
		isParent := more && manifest.Within(asked.Path, path)
		if named || isParent || (removed != "" && manifest.Within(path, removed)) {
			continue
		}
		if err := m.noteUnasked(ctx, path); err != nil {
			return err
		}
	}
	_, err = advance("")
	return err
}

func (m *pathMatch) noteAsked(ctx context.Context, c manifest.Change, shared bool) error {
	if c.New.Kind == manifest.Dir {
		return nil
	}
	if shared {
		m.shared.add(c.Path)
		return nil
	}
	if m.extra.plain != "" {
		return nil
	}
	// The earlier request may have named it too, and found nothing to change.
	held, err := m.tree.Find(ctx, c.Path)
	if err != nil {
		return err
	}
	if held.Kind != c.New.Kind || (m.earlier.Made && !held.Same(c.New)) {
		m.extra.add(c.Path)
		return nil
	}
	if c.New.Kind != manifest.Absent {
		return nil
	}
	now, err := manifest.Tree{Nodes: m.nodes, Root: m.earlier.Head}.Find(ctx, c.Path)
	if now.Kind != manifest.Absent {
		m.undeleted = c.Path
	}
	return err
}

func (m *pathMatch) noteUnasked(ctx context.Context, path string) error {
	if m.Sync && manifest.Within(path, string(m.Scope)) { // which names no deletions
		held, err := m.tree.Find(ctx, path)
		if err != nil {
			return err
		}
		if held.Kind == manifest.Absent || m.earlier.Expired {
			return nil
		}
	}
	m.lacking.add(path)
	return nil
}

// noteCopies looks for a copy or move that the earlier request didn't make. It can't be expanded, since its source may be gone.
func (m *pathMatch) noteCopies(ctx context.Context) error {
	var changed readSet // and the folders above
	for path, err := range m.earlier.Paths {
		if err != nil {
			return err
		}
		for dir := string(path); dir != ""; dir = manifest.Parent(dir) {
			changed.add(dir, false)
		}
	}
	slices.Sort(changed.hashes)
	for c, err := range m.intent.Copies.All() {
		if err != nil {
			return err
		}
		source, err := m.tree.Find(ctx, c.Source)
		if err != nil {
			return err
		}
		path := destinationOf(c, source)
		held, err := m.tree.Find(ctx, path)
		if err != nil {
			return err
		}
		// It may have found nothing to change there.
		sourceKnown := source.Kind != manifest.Absent && m.intent.Copies.Version == 0
		alike := held.Kind != manifest.Absent && (!sourceKnown || (held.Same(source) && held.Count >= source.Count))
		if (path != "" && !changed.has(path) && !alike) || (c.Move && !changed.has(c.Source)) {
			m.extra.add(cmp.Or(path, c.Source))
		}
	}
	return nil
}
