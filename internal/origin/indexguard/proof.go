package indexguard

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A new index must have all of its files, and most were named by its last version. A proof spares looking those up again.

// A place is what the versions and forms of an index share.
type place struct{ base, stem string }

// A proof says that some records held, or were declared to be missing, in a tree, which need not have been published.
type proof struct {
	root object.ID
	indexfile.Subset
}

// maxSince is the most changed paths that are worth reading to use a proof.
const maxSince = 200_000

// unproven yields a list's records but for those that a proof covers, and that nothing has changed since.
func (c *check) unproven(at place, list *indexfile.List) iter.Seq[indexfile.Record] {
	p, found := c.after.proofs.get(at)
	if twin := c.before.copyOf(c.ctx, c.index); twin != nil { // as after a promotion
		if better, known := c.after.proofs.get(place{at.base, indexfile.Stem(twin.entry)}); known {
			p, found = better, true
		}
	}
	if !found {
		return list.Records()
	}
	changed, known := c.changedSince(p.root)
	if !known || slices.ContainsFunc(changed, hasPartialFile) {
		return list.Records()
	}
	return func(yield func(indexfile.Record) bool) {
		for r := range list.Without(p.Subset) {
			if !yield(r) {
				return
			}
		}
		for _, names := range changed {
			for r := range list.Mentioning(names) {
				if p.Has(r) && !yield(r) {
					return
				}
			}
		}
	}
}

// changedSince returns the last steps of the paths that may read differently in some tree than in the step's second.
func (c *check) changedSince(root object.ID) (_ []indexfile.Names, known bool) {
	if root == c.after.root {
		return nil, true
	}
	to, own := c.before, c.all
	if c.others != nil { // the proof is then likely to be the step's own
		to, own = c.after, nil
	}
	once, _ := c.since.LoadOrStore(root, sync.OnceValues(func() (indexfile.Names, bool) { return to.changedSince(c.ctx, root) }))
	changed, known := once.(func() (indexfile.Names, bool))()
	return []indexfile.Names{changed.Without(own), own}, known
}

func (v view) changedSince(ctx context.Context, root object.ID) (_ indexfile.Names, known bool) {
	s := newSpread(v.catalog)
	for c, err := range manifest.Diff(ctx, v.Nodes, root, v.root) {
		if err != nil || len(s.all) == maxSince { // it may have been freed
			return nil, false
		}
		s.add(c)
	}
	err := s.finish(ctx)
	return s.all, err == nil && v.damage == nil
}
