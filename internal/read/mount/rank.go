package mount

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// ranked is an entry with its place in tree order. The root's rank is 0, and a
// directory's descendants take the Count ranks after its own. Manifests sum up
// these counts, so a rank and its entry lead to each other in one descent.
type ranked struct {
	manifest.Entry
	rank uint64
}

var errEnough = errors.New("visited enough")

// ranks finds entries by rank.
type ranks struct {
	ctx   context.Context
	nodes manifest.Loader
}

// visit calls each for dir's children, or all its descendants if deep, that
// have or hold ranks in [from, to). each may return errEnough.
func (r ranks) visit(dir ranked, from, to uint64, deep bool, each func(ranked) error) error {
	var descend func(id object.ID, rank uint64) error
	descend = func(id object.ID, rank uint64) error {
		if id.IsZero() {
			return nil
		}
		node, err := r.nodes.Load(r.ctx, id)
		if err != nil {
			return err
		}
		for i := 0; i < len(node.Links) && rank < to && err == nil; i++ {
			link := &node.Links[i]
			if rank+link.Count > from {
				err = descend(link.ID, rank)
			}
			rank += link.Count
		}
		for i := 0; i < len(node.Entries) && rank < to && err == nil; i++ {
			e := &node.Entries[i]
			if rank+e.Count >= from {
				err = each(ranked{*e, rank})
			}
			rank++
			if err == nil && deep && e.Kind == manifest.Dir && rank < to && rank+e.Count > from {
				err = descend(e.Tree, rank)
			}
			rank += e.Count
		}
		return err
	}
	if err := descend(dir.Tree, dir.rank+1); !errors.Is(err, errEnough) {
		return err
	}
	return nil
}

// at returns the entry of a rank, or an Absent one, and its path.
func (r ranks) at(root ranked, rank uint64) (found ranked, path string, err error) {
	if rank == 0 {
		return root, "", nil
	}
	err = r.visit(root, rank, rank+1, true, func(e ranked) error {
		found = e
		path = manifest.Join(path, e.Name)
		return nil
	})
	return found, path, err
}

// child returns the entry called name in dir, or an Absent one.
func (r ranks) child(dir ranked, name string) (ranked, error) {
	id := dir.Tree
	rank := dir.rank + 1
	for !id.IsZero() {
		node, err := r.nodes.Load(r.ctx, id)
		if err != nil {
			return ranked{}, err
		}
		id = object.ID{}
		for i, link := range node.Links {
			if i+1 == len(node.Links) || node.Links[i+1].First > name {
				id = link.ID
				break
			}
			rank += link.Count
		}
		for i := range node.Entries {
			if node.Entries[i].Name == name {
				return ranked{node.Entries[i], rank}, nil
			}
			rank += 1 + node.Entries[i].Count
		}
	}
	return ranked{}, nil
}
