package indexguard

import (
	"cmp"
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// survey makes a tree's catalog from nothing. It passes over damaged folders, which should stop no publish elsewhere.
func (g *Guard) survey(ctx context.Context, source Source, root object.ID) (view, error) {
	m := view{g, source, newCatalog()}.newMove(root)
	m.goesOn = func(err error) { m.next.damage = cmp.Or(m.next.damage, err) }
	m.walk(ctx, "", root)
	return m.next, m.run(ctx)
}

// walk places the marks beneath one of a folder's nodes.
func (m *move) walk(ctx context.Context, dir string, id object.ID) {
	if id.IsZero() || ctx.Err() != nil {
		return
	}
	node, err := m.next.Nodes.Load(ctx, id)
	if err != nil {
		m.goesOn(err)
		return
	}
	for _, link := range node.Links {
		m.walk(ctx, dir, link.ID)
	}
	for _, e := range node.Entries {
		if e.Kind == manifest.Dir {
			m.walk(ctx, manifest.Join(dir, e.Name), e.Tree)
		} else if isMarked(e.Name, e) {
			m.place(manifest.Join(dir, e.Name), e)
		}
	}
}
