package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

const (
	// maxMissing is how many missing objects one Seal reports.
	maxMissing = 4096
	// MaxDepth is deeper than the nodes on any legal path, and bounds the stack.
	MaxDepth = 1 << 14
	// sealGroup is how many nodes SealReady seals under the lock at once.
	sealGroup = 32
)

// MissingError lists objects that a tree needs and the store lacks, or has
// only damaged. There may be more beyond them.
type MissingError struct{ IDs []object.ID }

func (e *MissingError) Error() string {
	return fmt.Sprintf("the tree is incomplete: %d or more objects are missing, such as %s", len(e.IDs), e.IDs[0])
}

// TooDeep is the error for a node that lies beneath [MaxDepth] others.
func TooDeep(node object.ID) error {
	return fail.As(fail.ErrCorrupt, "node %s is nested over %d deep", node, MaxDepth)
}

// errIncomplete says that a subtree's missing objects have been noted.
var errIncomplete = errors.New("incomplete")

// Seal proves that everything beneath a node is present, and makes the node
// keep it so. It costs only the nodes that are not yet sealed. It fails with a
// [*MissingError], or with [fail.ErrCorrupt] if a node is malformed or misstates
// a size. The node itself is kept only by a lease or a ref.
func (rc *refCounter) Seal(ctx context.Context, node object.ID) error {
	if err := rc.gate.beginChange(); err != nil {
		return err
	}
	defer rc.gate.endChange()
	return rc.seal(ctx, node)
}

// SealReady goes through the nodes in order, and seals each whose children are all present and
// sealed by then. It returns the others, for [Store.Seal]. It takes the store's lock once for
// many nodes, so that it doesn't queue behind writers for each.
func (rc *refCounter) SealReady(ctx context.Context, nodes []object.ID) (left []object.ID, err error) {
	if err := rc.gate.beginChange(); err != nil {
		return nil, err
	}
	defer rc.gate.endChange()
	type prepared struct {
		node    index.Found
		content nodeContent
	}
	for group := range slices.Chunk(nodes, sealGroup) {
		ready := make([]prepared, 0, len(group))
		for _, id := range group {
			p := prepared{}
			decoded, err := rc.reader.loadNode(ctx, id)
			if err == nil {
				p.node, err = rc.protect(id)
			}
			if err == nil {
				p.content, err = rc.reader.contentOf(decoded)
			}
			if err != nil {
				left = append(left, id)
				continue
			}
			ready = append(ready, p)
		}
		w := sealer{counter: rc, limit: maxMissing}
		rc.entries.mu.Lock()
		for _, p := range ready {
			if w.attach(p.node, p.content) != nil {
				left = append(left, p.node.ID)
			}
		}
		rc.entries.mu.Unlock()
		if err := cmp.Or(rc.checkpoints.checkpointIfDue(), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return left, nil
}

func (rc *refCounter) seal(ctx context.Context, node object.ID) error {
	return (&sealer{counter: rc, limit: maxMissing}).sealTree(ctx, node)
}

func (w *sealer) sealTree(ctx context.Context, node object.ID) error {
	if node.IsZero() {
		return nil
	}
	found, err := w.counter.protect(node)
	if err != nil {
		return err
	}
	err = w.seal(ctx, found, 0)
	if errors.Is(err, errIncomplete) {
		slices.SortFunc(w.missing, compareIDs)
		return &MissingError{slices.Compact(w.missing)}
	}
	return err
}

// sealer is one walk through the unsealed part of a tree.
type sealer struct {
	counter *refCounter
	limit   int // of the missing objects that it lists
	// held is for a tree that the store has taken already. A damaged blob then counts as
	// present, as it would have under the old seal, and a full disk doesn't stop the walk.
	held bool

	unsaved atomic.Bool // a checkpoint has failed
	mu      sync.Mutex
	missing []object.ID
	sizes   map[object.ID]int // of the missing objects that aren't nodes
	enough  atomic.Bool
}

func (w *sealer) seal(ctx context.Context, node index.Found, depth int) error {
	rc := w.counter
	switch {
	case !readable(node.Entry):
		return w.miss(node.ID)
	case node.Sealed:
		return nil
	case w.enough.Load():
		return errIncomplete
	case depth > MaxDepth:
		return TooDeep(node.ID)
	case ctx.Err() != nil:
		return ctx.Err()
	}
	decoded, err := rc.reader.loadNode(ctx, node.ID)
	if err != nil {
		if now, lookupErr := rc.index.Refresh(node); lookupErr == nil && !readable(now.Entry) {
			return w.miss(node.ID)
		}
		return err
	}
	content, err := rc.reader.contentOf(decoded)
	children := content.children
	if err == nil {
		err = w.sealChildren(ctx, children, depth)
	}
	// Sealing the children took time. Read what has changed before taking the lock.
	if err == nil && slices.ContainsFunc(children, func(c child) bool { return c.needsSeal() }) {
		err = rc.entries.lookUp(children)
	}
	if err == nil {
		rc.entries.mu.Lock()
		err = w.attach(node, content)
		rc.entries.mu.Unlock()
	}
	if err != nil {
		return err
	}
	if w.unsaved.Load() {
		return nil
	}
	if err := rc.checkpoints.checkpointIfDue(); err != nil {
		if !w.held {
			return err
		}
		w.unsaved.Store(true) // go on in memory
	}
	return nil
}

// sealChildren hands subtrees to spare goroutines while there are any.
func (w *sealer) sealChildren(ctx context.Context, children []child, depth int) error {
	var g errgroup.Group
	var failed error
	for _, c := range children {
		if !c.needsSeal() || !c.Exists() {
			continue // attach judges these
		}
		descend := func() error {
			if err := w.seal(ctx, c.Found, depth+1); !errors.Is(err, errIncomplete) {
				return err
			}
			return nil
		}
		select {
		case w.counter.helpers <- struct{}{}:
			g.Go(func() error {
				defer func() { <-w.counter.helpers }()
				return descend()
			})
		default:
			failed = descend()
		}
		if failed != nil {
			break
		}
	}
	return errors.Join(g.Wait(), failed)
}

// attach checks a node's children and counts them, in one step as far as the
// collector can see. That step alone decides whether a subtree is whole. The caller holds mu.
func (w *sealer) attach(node index.Found, content nodeContent) (err error) {
	rc := w.counter
	node, err = rc.index.Refresh(node)
	if err != nil {
		return err
	}
	if node.Sealed {
		return nil
	}
	if !readable(node.Entry) {
		return w.miss(node.ID)
	}
	if content.withdrawn != rc.entries.withdrawn.Load() {
		if content.children, err = rc.reader.children(content.Node); err != nil {
			return err
		}
	}
	children := content.children
	if err := rc.entries.refresh(children); err != nil {
		return err
	}
	for _, c := range children {
		switch {
		case c.base != nil:
		case !c.Exists(), c.Damaged && (c.ref.Node || !w.held):
			err = w.missRef(c.ref)
		case c.ref.Node && !c.Sealed:
			err = w.missUnlessExplained(c.ID)
		case !c.ref.Node && uint64(c.Size) != c.ref.Size:
			return fail.As(fail.ErrCorrupt, "node %s says that object %s has %d bytes, but it has %d", node.ID, c.ID, c.ref.Size, c.Size)
		}
	}
	if err != nil {
		return err
	}
	rc.entries.observe(node.ID, content.Node)
	for _, c := range distinct(children) {
		if c.base != nil {
			rc.index.Add(c.ID, +1, 0)
		} else {
			rc.entries.addRef(c.Item)
		}
	}
	sealed := node.Entry
	sealed.Sealed = true
	sealed.PrivateBeneath = !sealed.Private
	sealed.Seen = rc.entries.epoch.Load()
	rc.entries.set(node.Item, sealed)
	return nil
}

func (w *sealer) miss(node object.ID) error { return w.missRef(manifest.Ref{ID: node, Node: true}) }

func (w *sealer) missRef(ref manifest.Ref) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.missing) >= w.limit {
		w.enough.Store(true)
		return errIncomplete
	}
	w.missing = append(w.missing, ref.ID)
	if !ref.Node {
		if w.sizes == nil {
			w.sizes = map[object.ID]int{}
		}
		w.sizes[ref.ID] = int(ref.Size)
	}
	return errIncomplete
}

// missUnlessExplained is for a child that is present but unsealed. Nearly always
// something beneath it is missing; else it was freed and put again meanwhile.
func (w *sealer) missUnlessExplained(id object.ID) error {
	w.mu.Lock()
	explained := len(w.missing) > 0
	w.mu.Unlock()
	if explained {
		return errIncomplete
	}
	return w.miss(id)
}

func compareIDs(a, b object.ID) int { return bytes.Compare(a[:], b[:]) }

func parallelism() int { return min(runtime.GOMAXPROCS(0), 16) }
