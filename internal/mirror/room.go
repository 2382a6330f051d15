package mirror

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// A demand is the room that a version needs, in bytes of content.
type demand struct {
	// beside is what the served version doesn't have. No expiry makes that less.
	beside uint64
	// lacking is the part of it that the store doesn't have either.
	lacking uint64
}

// fitsSooner reports whether a full mirror should give up its target for a newer version. One
// that needs more room may never fit beside the served version, where the target would after
// an expiry. If it can't tell, the mirror keeps its target and asks again later.
func (f *follower) fitsSooner(ctx context.Context, newer trust.SignedRoot) bool {
	job := f.job
	if newer.Version <= max(job.target.Version, job.tooLarge) {
		return false
	}
	served, _ := f.store.Newest()
	if served.Version == 0 {
		return true // no expiry will come
	}
	var shared []uint64
	err := f.walk(ctx, served.Tree, func(ref manifest.Ref) bool {
		shared = append(shared, shortID(ref.ID))
		return true
	})
	if err != nil {
		return false
	}
	slices.Sort(shared)
	target, err := f.demandOf(ctx, job.target.Tree, shared)
	if err != nil {
		return f.originLacks(ctx, err)
	}
	other, err := f.demandOf(ctx, newer.Tree, shared)
	if err != nil {
		return false
	}
	sooner := other.beside <= target.beside || other.lacking < target.lacking
	if f.store.Kept().Count == 1 {
		// No expiry will come, so only a smaller version is worth ending a trial for. What the
		// store has of the newer one is left from an attempt that failed.
		sooner = other.beside < target.beside
	}
	if !sooner {
		job.tooLarge = newer.Version
	}
	return sooner
}

// shortID tells objects apart well enough to add up their sizes.
func shortID(id object.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// demandOf measures a tree against the sorted short IDs of the served version's objects.
func (m *Mirror) demandOf(ctx context.Context, tree object.ID, shared []uint64) (d demand, err error) {
	seen := map[uint64]bool{}
	err = m.walk(ctx, tree, func(ref manifest.Ref) bool {
		id := shortID(ref.ID)
		if _, found := slices.BinarySearch(shared, id); found || seen[id] {
			return false
		}
		seen[id] = true
		if !ref.Node {
			d.beside += ref.Size
			if !m.store.Holds(ref.ID) {
				d.lacking += ref.Size
			}
		}
		return true
	})
	return d, err
}

// walk visits a tree's objects, and those beneath a node if visit returns true. Unlike a scan
// it works on a full disk: the nodes that the store lacks are fetched, and not kept.
func (m *Mirror) walk(ctx context.Context, tree object.ID, visit func(manifest.Ref) bool) error {
	return m.walkWith(ctx, m.sources.pool.Fetch, tree, visit)
}

func (m *Mirror) walkWith(ctx context.Context, fetch func(context.Context, []object.ID, func(object.Object) error) error, tree object.ID, visit func(manifest.Ref) bool) error {
	var next []object.ID
	if !tree.IsZero() && visit(manifest.Ref{ID: tree, Node: true}) {
		next = append(next, tree)
	}
	expand := func(o object.Object) error {
		node, err := manifest.Decode(o.Plain)
		if err != nil {
			return err
		}
		for ref := range node.Refs() {
			if !m.store.Withdrawn(ref) && visit(ref) && ref.Node {
				next = append(next, ref.ID)
			}
		}
		return ctx.Err()
	}
	for len(next) > 0 {
		level := next
		next = nil
		var remote []object.ID
		for _, id := range level {
			if o, err := m.store.Get(ctx, id); err != nil {
				remote = append(remote, id)
			} else if err := expand(o); err != nil {
				return err
			}
		}
		if err := fetch(ctx, remote, expand); err != nil {
			return err
		}
	}
	return nil
}
