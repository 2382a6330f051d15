package origin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// A thief may have signed the versions that are given up, and may be serving them.
const (
	// givenUpTimeout bounds their reading.
	givenUpTimeout = 5 * time.Minute
	// maxStampLead is how far ahead their stamps are believed. Quick publishes add a second each.
	maxStampLead = time.Hour
)

// versionsGivenUp returns the signed versions that a plan leaves out of the history, newest first.
func versionsGivenUp(signed []trust.SignedRoot, log *state.State, plan state.Plan) (givenUp []trust.SignedRoot) {
	skip := map[object.ID]bool{}
	for _, root := range append(log.Kept(plan), plan.Content) {
		skip[root.ID()] = true
	}
	first := min(plan.Certain+1, cmp.Or(plan.Forked, plan.Certain+1)) // those before it have only expired
	for _, root := range signed {
		if root.Version >= first && !skip[root.ID()] {
			skip[root.ID()] = true
			givenUp = append(givenUp, root)
		}
	}
	slices.SortFunc(givenUp, func(a, b trust.SignedRoot) int { return cmp.Compare(b.Version, a.Version) })
	return givenUp
}

// stampAfter raises a stamp above those of the versions that are given up.
func stampAfter(givenUp []trust.SignedRoot, stamp int64) int64 {
	limit := stamp + int64(maxStampLead/time.Second)
	for _, root := range givenUp {
		if root.Stamp < limit {
			stamp = max(stamp, root.Stamp+1)
		}
	}
	return stamp
}

// replacedBy returns the paths of a tree at which some versions that are given up have another entry.
// They may have been given up because nobody has them whole, so it reads each as far as it can.
func (r Recovery) replacedBy(ctx context.Context, s *salvage, tree object.ID, givenUp []trust.SignedRoot) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, givenUpTimeout)
	defer cancel()
	c := replacements{kept: manifest.Tree{Nodes: s.store.Nodes(), Root: tree}, other: manifest.Tree{Nodes: s}, paths: map[string]bool{}}
	for _, root := range givenUp {
		err := c.compare(ctx, "", manifest.Entry{Kind: manifest.Dir, Tree: tree}, manifest.Entry{Kind: manifest.Dir, Tree: root.Tree})
		if err != nil {
			r.Logger.Warn("not all of a version that is given up can be read, so stock tools may keep files that it replaced", "version", root.Version, "error", err)
		}
		if ctx.Err() != nil {
			break
		}
	}
	return c.paths
}

// Load makes a salvage a [manifest.Loader] that fetches what the store lacks.
func (s *salvage) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if err := s.fetchAbsent(ctx, []object.ID{id}); err != nil {
		return nil, err
	}
	return s.store.Nodes().Load(ctx, id)
}

// replacements compares two trees. Unlike [manifest.Diff] it goes by stamps too, which show what earlier
// versions replaced, and reads nothing that only the other has, which a thief can make endless.
type replacements struct {
	kept, other manifest.Tree
	paths       map[string]bool
}

func (r replacements) compare(ctx context.Context, path string, kept, other manifest.Entry) error {
	switch {
	case other.Kind == manifest.Absent || kept == other:
	case kept.Kind != manifest.Dir:
		r.paths[path] = true
	case other.Kind == manifest.Symlink:
		for item, err := range r.kept.Walk(ctx, path) {
			if err != nil {
				return err
			}
			r.paths[item.Path] = true
		}
	case other.Kind == manifest.Dir && other.Tree != kept.Tree:
		for child, err := range r.kept.List(ctx, kept, "") {
			if err != nil {
				return err
			}
			otherChild, err := r.other.Child(ctx, other, child.Name)
			if err != nil {
				return err
			}
			if err := r.compare(ctx, manifest.Join(path, child.Name), child, otherChild); err != nil {
				return err
			}
		}
	}
	return nil
}
