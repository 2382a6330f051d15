package recovery

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
)

// A pruner rebuilds a filled tree without the files that nobody has.
type pruner struct {
	*salvage
	stamp int64 // for the folders that lose something
	// lost are the paths of those files. One that ends in a slash is a folder whose listing is partly lost.
	lost []string
}

// prune returns the root of what is whole of a tree, and the paths that it lacks.
func (s *salvage) prune(ctx context.Context, tree object.ID, stamp int64) (manifest.Entry, []string, error) {
	p := pruner{salvage: s, stamp: stamp}
	root, err := p.folder(ctx, "", tree)
	return root, p.lost, err
}

func (p *pruner) folder(ctx context.Context, path string, top object.ID) (manifest.Entry, error) {
	kept, err := p.entries(ctx, path, top, nil)
	if err != nil {
		return manifest.Entry{}, err
	}
	changes := func(yield func(manifest.Change, error) bool) {
		for _, c := range kept {
			if !yield(c, nil) {
				return
			}
		}
	}
	dir, err := manifest.Tree{Nodes: p.store.Nodes()}.Place(ctx, changes, p.stamp, p.store.Put)
	dir.Kind, dir.Stamp = manifest.Dir, p.stamp
	return dir, err
}

// entries appends what is whole beneath one node of a folder's listing.
func (p *pruner) entries(ctx context.Context, dir string, id object.ID, kept []manifest.Change) ([]manifest.Change, error) {
	node, err := p.load(ctx, id)
	if err != nil {
		return nil, err
	}
	if p.lacked[id] {
		p.lost = append(p.lost, dir+"/")
	}
	for _, link := range node.Links {
		if kept, err = p.entries(ctx, dir, link.ID, kept); err != nil {
			return nil, err
		}
	}
	for _, e := range node.Entries {
		rest, err := p.entry(ctx, manifest.Join(dir, e.Name), e)
		if err != nil {
			return nil, err
		}
		if rest.Kind != manifest.Absent {
			kept = append(kept, manifest.Change{Path: e.Name, New: rest})
		}
	}
	return kept, nil
}

// entry returns what is whole of an entry, which may be nothing.
func (p *pruner) entry(ctx context.Context, path string, e manifest.Entry) (manifest.Entry, error) {
	ref, hasContent := e.Ref()
	if !hasContent {
		return e, nil
	}
	damaged, err := p.isDamaged(ctx, ref)
	switch {
	case !damaged:
		return e, err
	case e.Kind == manifest.Dir:
		return p.folder(ctx, path, e.Tree)
	}
	p.lost = append(p.lost, path)
	return manifest.Entry{}, nil
}

// assess returns how much could be kept of one of a plan's trees, which isn't whole.
func (s *salvage) assess(ctx context.Context, p plan.Plan, tree object.ID, cause error) (plan.Damage, error) {
	damage := plan.Damage{Err: cause, WasWhole: s.sealed(tree)}
	stages := p.Unmirrored.Stages.Open
	staged := slices.IndexFunc(stages, func(s state.Stage) bool { return s.Tree == tree })
	if s.lacked[tree] || (staged < 0 && tree != p.Content.Tree) {
		return damage, nil
	}
	rest, lost, err := s.prune(ctx, tree, 1)
	if err != nil {
		return damage, err
	}
	if staged < 0 {
		damage.Paths, damage.Entries = lost, p.Content.Count-rest.Count
		return damage, nil
	}
	whole := stage.Without(stages[staged], lost)
	if len(lost) == 0 || len(whole.Revisions) == 0 {
		return damage, nil
	}
	whole.Tree, whole.Prepared = rest.Tree, state.Preparation{}
	damage.WholeRevisions = map[uint64]bool{}
	for _, r := range whole.Revisions {
		damage.WholeRevisions[r.Number] = true
	}
	damage.Rest, err = stage.Objects{Store: s.store}.Extend(ctx, whole, nil, s.store.Put)
	return damage, err
}
