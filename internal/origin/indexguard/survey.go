package indexguard

import (
	"cmp"
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// survey makes a tree's catalog from nothing. It passes over damaged folders, which should stop no publish elsewhere.
func (g *Guard) survey(ctx context.Context, source Source, root object.ID) (_ view, err error) {
	s := surveyor{move: move{tree: manifest.Tree{Nodes: source.Nodes, Root: root}}}
	s.walk(ctx, "", root)
	if err := ctx.Err(); err != nil {
		return view{}, err
	}
	v := view{g, source, &catalog{root: root, marks: s.marks, damage: s.damage}}
	v.layout, err = v.layOut(ctx)
	return v, err
}

type surveyor struct {
	move
	damage error
}

// walk adds the marks beneath one of a folder's nodes.
func (s *surveyor) walk(ctx context.Context, dir string, id object.ID) {
	if id.IsZero() || ctx.Err() != nil {
		return
	}
	node, err := s.tree.Nodes.Load(ctx, id)
	if err != nil {
		s.damage = cmp.Or(s.damage, err)
		return
	}
	for _, link := range node.Links {
		s.walk(ctx, dir, link.ID)
	}
	for _, e := range node.Entries {
		if e.Kind == manifest.Dir {
			s.walk(ctx, manifest.Join(dir, e.Name), e.Tree)
		} else if isMarked(e.Name, e) {
			found, err := s.newMark(ctx, manifest.Join(dir, e.Name), e)
			s.marks, s.damage = append(s.marks, found), cmp.Or(s.damage, err)
		}
	}
}
