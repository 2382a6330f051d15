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

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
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
func (s *Store) Seal(ctx context.Context, node object.ID) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	return s.seal(ctx, node)
}

// SealReady goes through the nodes in order, and seals each whose children are all present and
// sealed by then. It returns the others, for [Store.Seal]. It takes the store's lock once for
// many nodes, so that it doesn't queue behind writers for each.
func (s *Store) SealReady(ctx context.Context, nodes []object.ID) (left []object.ID, err error) {
	if err := s.beginChange(); err != nil {
		return nil, err
	}
	defer s.endChange()
	type prepared struct {
		node    index.Found
		content nodeContent
	}
	for group := range slices.Chunk(nodes, sealGroup) {
		ready := make([]prepared, 0, len(group))
		for _, id := range group {
			p := prepared{}
			decoded, err := s.loadNode(ctx, id)
			if err == nil {
				p.node, err = s.protect(id)
			}
			if err == nil {
				p.content, err = s.contentOf(decoded)
			}
			if err != nil {
				left = append(left, id)
				continue
			}
			ready = append(ready, p)
		}
		w := sealer{store: s, limit: maxMissing}
		s.mu.Lock()
		for _, p := range ready {
			if w.attach(p.node, p.content) != nil {
				left = append(left, p.node.ID)
			}
		}
		s.mu.Unlock()
		if err := cmp.Or(s.checkpointIfDue(), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return left, nil
}

func (s *Store) seal(ctx context.Context, node object.ID) error {
	return (&sealer{store: s, limit: maxMissing}).sealTree(ctx, node)
}

func (w *sealer) sealTree(ctx context.Context, node object.ID) error {
	if node.IsZero() {
		return nil
	}
	found, err := w.store.protect(node)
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
	store *Store
	limit int // of the missing objects that it lists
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
	s := w.store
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
	decoded, err := s.loadNode(ctx, node.ID)
	if err != nil {
		if now, lookupErr := s.index.Refresh(node); lookupErr == nil && !readable(now.Entry) {
			return w.miss(node.ID)
		}
		return err
	}
	content, err := s.contentOf(decoded)
	children := content.children
	if err == nil {
		err = w.sealChildren(ctx, children, depth)
	}
	// Sealing the children took time. Read what has changed before taking the lock.
	if err == nil && slices.ContainsFunc(children, func(c child) bool { return c.needsSeal() }) {
		err = s.lookUp(children)
	}
	if err == nil {
		s.mu.Lock()
		err = w.attach(node, content)
		s.mu.Unlock()
	}
	if err != nil || w.unsaved.Load() {
		return err
	}
	if err := s.checkpointIfDue(); err != nil {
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
		case w.store.helpers <- struct{}{}:
			g.Go(func() error {
				defer func() { <-w.store.helpers }()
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
	s := w.store
	node, err = s.index.Refresh(node)
	if err != nil || node.Sealed {
		return err
	}
	if !readable(node.Entry) {
		return w.miss(node.ID)
	}
	if content.withdrawn != s.withdrawn.Load() {
		if content.children, err = s.children(content.Node); err != nil {
			return err
		}
	}
	children := content.children
	if err := s.refresh(children); err != nil {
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
	s.observe(node.ID, content.Node)
	for _, c := range distinct(children) {
		if c.base != nil {
			s.index.Add(c.ID, +1, 0)
		} else {
			s.addRef(c.Item)
		}
	}
	sealed := node.Entry
	sealed.Sealed = true
	sealed.Seen = s.epoch.Load()
	s.set(node.Item, sealed)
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
	withdrawn *withdrawals
}

// contentOf is children, but doesn't look up those that a base vouches for.
func (s *Store) contentOf(node *manifest.Node) (nodeContent, error) {
	withdrawn := s.withdrawn.Load()
	children := childrenOf(node, *withdrawn)
	s.findBases(children)
	return nodeContent{node, children, withdrawn}, s.lookUp(children)
}

// children looks up what a node points to, sorted by ID. An ID repeats only if
// the node says different things of it: a file's bytes can equal a node's.
func (s *Store) children(node *manifest.Node) ([]child, error) {
	children := childrenOf(node, s.withdrawals())
	if err := s.lookUp(children); err != nil {
		return nil, err
	}
	return children, nil
}

func childrenOf(node *manifest.Node, withdrawn withdrawals) []child {
	refs := make([]manifest.Ref, 0, len(node.Links)+len(node.Entries))
	for ref := range node.Refs() {
		if !withdrawn.covers(ref) {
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

// refresh brings the children's entries up to date, but for those that a base still vouches for.
// The caller holds mu.
func (s *Store) refresh(children []child) error {
	s.checkBases(children)
	return s.lookUp(children)
}

// lookUp brings up to date the entries of the children that have no base.
func (s *Store) lookUp(children []child) (err error) {
	for i := range children {
		c := &children[i]
		if c.base != nil {
			continue
		}
		if c.Found, err = s.index.Refresh(c.Found); err != nil {
			return err
		}
	}
	return nil
}

func distinct(children []child) []child {
	return slices.CompactFunc(children, func(a, b child) bool { return a.ID == b.ID })
}

// addRef raises an object's count. The caller holds mu.
func (s *Store) addRef(item index.Item) {
	e := item.Entry
	e.Refs++
	s.set(item, e)
}

func compareIDs(a, b object.ID) int { return bytes.Compare(a[:], b[:]) }

func parallelism() int { return min(runtime.GOMAXPROCS(0), 16) }
