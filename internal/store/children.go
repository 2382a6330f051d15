package store

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/index"
)

// child is a node's reference with the entry that it leads to.
type child struct {
	ref manifest.Ref
	index.Found
	// base, unless nil, is a tree that has the same reference. The entry has then not been read.
	base *object.ID
}

func (c *child) needsSeal() bool { return c.ref.Node && !c.Sealed && c.base == nil }

// nodeContent is a node with its children, as they were under some withdrawals.
type nodeContent struct {
	*manifest.Node
	children  []child
	withdrawn *takedown.Set
}

// contentOf is children, but doesn't look up those that a base vouches for.
func (rd *objectReader) contentOf(node *manifest.Node) (nodeContent, error) {
	withdrawn := rd.entries.withdrawn.Load()
	children := childrenOf(node, *withdrawn)
	rd.findBases(children)
	return nodeContent{node, children, withdrawn}, rd.entries.lookUp(children)
}

// children looks up what a node points to, sorted by ID. An ID repeats only if
// the node says different things of it: a file's bytes can equal a node's.
func (rd *objectReader) children(node *manifest.Node) ([]child, error) {
	children := childrenOf(node, rd.entries.withdrawals())
	if err := rd.entries.lookUp(children); err != nil {
		return nil, err
	}
	return children, nil
}

func childrenOf(node *manifest.Node, withdrawn takedown.Set) []child {
	refs := make([]manifest.Ref, 0, 32) // on the stack, for most nodes
	refs = slices.Grow(refs, len(node.Links)+len(node.Entries))
	for ref := range node.Refs() {
		if !withdrawn.Covers(ref) {
			refs = append(refs, manifest.Ref{ID: ref.ID, Node: ref.Node, Size: ref.Size})
		}
	}
	slices.SortFunc(refs, func(a, b manifest.Ref) int { return compareIDs(a.ID, b.ID) })
	refs = slices.Compact(refs)
	children := make([]child, len(refs))
	for i, ref := range refs {
		children[i].ref = ref
		children[i].ID = ref.ID
	}
	return children
}

func distinct(children []child) []child {
	return slices.CompactFunc(children, func(a, b child) bool { return a.ID == b.ID })
}

// storedNode reads a node from its pack. It bypasses the node cache, since the node is about to
// be freed or is read only once.
func (rd *objectReader) storedNode(ctx context.Context, id object.ID) (*manifest.Node, error) {
	o, err := rd.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	return manifest.Decode(o.Plain)
}

func (rd *objectReader) storedChildren(ctx context.Context, id object.ID) ([]child, error) {
	node, err := rd.storedNode(ctx, id)
	if err != nil {
		return nil, err
	}
	return rd.children(node)
}

// walk calls descend for references, and for those beneath each node for which it returns true.
// It reads a node once, and returns the errors of those that are lost or damaged.
func (rd *objectReader) walk(ctx context.Context, roots []manifest.Ref, descend func(child) bool) (unseen map[object.ID]error, err error) {
	unseen = map[object.ID]error{}
	var stack []child
	for _, ref := range roots {
		found, err := rd.index.Get(ref.ID)
		if err != nil {
			return nil, err
		}
		stack = append(stack, child{ref: ref, Found: found})
	}
	read := map[object.ID]bool{}
	for len(stack) > 0 && ctx.Err() == nil {
		c := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if !descend(c) || !c.ref.Node || read[c.ID] {
			continue
		}
		read[c.ID] = true
		children, err := rd.storedChildren(ctx, c.ID)
		switch {
		case rd.index.Damaged():
			return nil, ErrIndexDamaged
		case errors.Is(err, fail.ErrNotFound), errors.Is(err, fail.ErrCorrupt):
			unseen[c.ID] = err
		case err != nil:
			return nil, err
		}
		stack = append(stack, children...)
	}
	return unseen, ctx.Err()
}

// NodesLessWithdrawn is Nodes for a walk of what the store should hold. It leaves
// out the entries that have been taken down.
func (rd *objectReader) NodesLessWithdrawn() manifest.Loader { return lessWithdrawn{rd} }

type lessWithdrawn struct{ reader *objectReader }

func (l lessWithdrawn) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	withdrawn := func(e manifest.Entry) bool {
		ref, ok := e.Ref()
		return ok && l.reader.entries.Withdrawn(ref)
	}
	node, err := l.reader.nodes.Load(ctx, id)
	if err != nil {
		return node, err
	}
	if !slices.ContainsFunc(node.Entries, withdrawn) {
		return node, nil
	}
	return &manifest.Node{Entries: slices.DeleteFunc(slices.Clone(node.Entries), withdrawn)}, nil
}
