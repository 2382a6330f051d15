package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// A store that takes uploads holds objects that the public must not have: those of a stage, and
// those on their way to one. So each object that enters it is private, until a tree that reaches
// it is disclosed. Whatever loses that knowledge, such as a crash or a new index, errs towards private.
// Every store marks its new objects so, since a program that only checks a folder can't tell whose it is.
//
// The invariant that makes disclosure cost only what is new: all is public beneath a sealed node that is
// neither Private nor PrivateBeneath. Only a reference to it as a node clears both, since a file may have a node's bytes.

// The discloser marks the objects of disclosed trees, when one of them is first asked about.
type discloser struct {
	gate        *changeGate
	entries     *entryTable
	reader      *objectReader
	checkpoints *checkpointer
	index       *index.Index
	refs        *refs.List
	broughtBy   *lru.Cache[object.ID, object.ID] // the tree, for the blobs that were marked last

	listing  sync.Mutex
	unmarked map[object.ID]bool // the trees
	marking  map[object.ID]bool // those that a walk has taken
	walks    []*walk            // that are under way, oldest first
	ended    chan struct{}      // closed when the next of them ends

	// folders maps the IDs of the private nodes of those trees' folders to the *walk that came to each first.
	// They are marked last, and asked for first.
	folders sync.Map
	// named has the private nodes that a public one names, if that was asked for during a walk. A walk goes
	// in tree order, and a mirror asks for all of a node's children at once.
	named *lru.Cache[object.ID, struct{}]
}

// newBroughtBy has room for many versions' pushes, in 3 MB.
func newBroughtBy() *lru.Cache[object.ID, object.ID] {
	cache, _ := lru.New[object.ID, object.ID](1 << 14) // fails only for a size below 1
	return cache
}

func newNamed() *lru.Cache[object.ID, struct{}] {
	cache, _ := lru.New[object.ID, struct{}](1 << 16) // fails only for a size below 1
	return cache
}

// A walk marks the trees that were waiting when it began. Walks run side by side, so a fix doesn't wait for a large
// stage's. Each leaves the others' folders to them, since in a new store every version has the whole tree to mark.
type walk struct {
	listed []object.ID   // its keys in [discloser.folders]
	oldest chan struct{} // closed when all earlier walks have ended
	done   chan struct{}
	err    error
}

func (w *walk) hasEnded() bool {
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

var errTaken = errors.New("another walk has the folder")

// Disclose makes a whole tree public. It doesn't block. A ref of a public kind does the same by itself;
// for any other tree the caller must repeat it after a restart or a repair.
func (d *discloser) Disclose(tree object.ID) {
	d.listing.Lock()
	defer d.listing.Unlock()
	if d.entries.keepsPrivate && !tree.IsZero() {
		d.unmarked[tree] = true
	}
}

// disclosePublicRefs is for a start, and for after trees have been sealed again.
func (d *discloser) disclosePublicRefs() {
	if !d.entries.keepsPrivate {
		return
	}
	for _, ref := range d.refs.All() {
		if ref.Kind.IsPublic() {
			d.Disclose(ref.Tree)
		}
	}
}

// IsPublic reports whether an object may be given to anyone who knows its hash.
func (d *discloser) IsPublic(id object.ID) bool {
	if !d.entries.keepsPrivate {
		return true
	}
	found, err := d.index.Locate(id)
	if err == nil && found.Private {
		found, err = d.awaitDisclosure(id)
	}
	return err == nil && found.Exists() && !found.Private // one that is absent could arrive before it is read
}

// IsNewIn guesses whether a blob was private until one of some recent trees was disclosed. It doesn't block.
func (d *discloser) IsNewIn(trees []object.ID, blob object.ID) bool {
	if found, _ := d.index.Locate(blob); found.Private || !d.entries.keepsPrivate {
		return true
	}
	tree, recent := d.broughtBy.Peek(blob)
	return recent && slices.Contains(trees, tree)
}

// awaitDisclosure returns an object's entry once it is public, or no tree that has been disclosed so far can make it so.
func (d *discloser) awaitDisclosure(id object.ID) (index.Item, error) {
	for awaited := d.startWalk(); ; {
		d.listing.Lock()
		ended := d.ended
		d.listing.Unlock()
		awaited = slices.DeleteFunc(awaited, (*walk).hasEnded)
		found, err := d.index.Locate(id)
		if _, listed := d.folders.Load(id); listed || d.named.Contains(id) {
			d.nameChildren(id)
			found.Private = false
		}
		if !found.Private || len(awaited) == 0 {
			return found, err
		}
		select {
		case <-ended:
		case <-time.After(2 * time.Millisecond): // a long walk goes in tree order, as mirrors ask
		}
	}
}

// nameChildren lets the nodes beneath a public one be given before a walk has come to them.
func (d *discloser) nameChildren(id object.ID) {
	node, err := d.reader.storedNode(context.Background(), id)
	if err != nil {
		return // they wait for the walk
	}
	for ref := range node.Refs() {
		if ref.Node && !d.entries.withdrawals().Covers(ref) {
			d.named.Add(ref.ID, struct{}{})
		}
	}
}

// MarkDisclosed does the work that [Store.IsPublic] would otherwise wait for when it is next asked.
func (d *discloser) MarkDisclosed() (err error) {
	for _, w := range d.startWalk() {
		<-w.done
		err = cmp.Or(err, w.err)
	}
	return err
}

// startWalk starts one if any tree is waiting, and returns all that are under way.
func (d *discloser) startWalk() []*walk {
	d.listing.Lock()
	defer d.listing.Unlock()
	trees := slices.DeleteFunc(slices.Collect(maps.Keys(d.unmarked)), func(tree object.ID) bool { return d.marking[tree] })
	for _, tree := range trees {
		delete(d.unmarked, tree)
		d.marking[tree] = true
	}
	if len(trees) > 0 {
		w := &walk{oldest: make(chan struct{}), done: make(chan struct{})}
		if len(d.walks) == 0 {
			close(w.oldest)
		}
		d.walks = append(d.walks, w)
		go d.markTrees(w, trees)
	}
	return slices.Clone(d.walks)
}

// markTrees first marks what no other walk has taken. It sees to the rest once it is the oldest walk, by when
// little is left, unless another's tree has expired. It leaves the trees that it can't finish for the next walk.
func (d *discloser) markTrees(w *walk, trees []object.ID) {
	unfinished := slices.DeleteFunc(slices.Clone(trees), func(tree object.ID) bool {
		return d.markTree(pass{walk: w, tree: tree, sharing: true}) == nil
	})
	for _, tree := range unfinished {
		<-w.oldest
		if err := d.markTree(pass{walk: w, tree: tree}); err != nil {
			d.Disclose(tree)
			w.err = err
		}
	}
	for _, id := range w.listed {
		d.folders.Delete(id)
	}

	d.listing.Lock()
	defer d.listing.Unlock()
	for _, tree := range trees {
		delete(d.marking, tree)
	}
	if d.walks[0] == w && len(d.walks) > 1 {
		close(d.walks[1].oldest)
	}
	d.walks = slices.DeleteFunc(d.walks, func(other *walk) bool { return other == w })
	if len(d.walks) == 0 {
		d.named.Purge()
	}
	close(w.done)
	close(d.ended)
	d.ended = make(chan struct{})
}

// A pass is a walk's visit to one tree.
type pass struct {
	walk    *walk
	tree    object.ID
	sharing bool // it passes over the other walks' folders, and then fails with errTaken
	helpers *semaphore.Weighted
}

func (d *discloser) markTree(p pass) error {
	p.helpers = semaphore.NewWeighted(int64(parallelism() - 1))
	return d.gate.change(func() error {
		var listing sync.WaitGroup
		defer listing.Wait()
		listing.Go(func() { d.listFolders(p.walk, p.tree) })
		return d.markSubtree(p, manifest.Ref{ID: p.tree, Node: true})
	})
}

// listFolders passes over what it can't read, which the marking reports.
func (d *discloser) listFolders(w *walk, id object.ID) {
	if found, _ := d.index.Locate(id); !found.Private {
		return
	}
	if _, listed := d.folders.LoadOrStore(id, w); listed {
		return
	}
	w.listed = append(w.listed, id)
	node, err := d.reader.storedNode(context.Background(), id)
	if err != nil {
		return
	}
	for _, link := range node.Links {
		d.listFolders(w, link.ID)
	}
	for i := range node.Entries {
		if e := &node.Entries[i]; e.Kind == manifest.Dir {
			d.listFolders(w, e.Tree)
		}
	}
}

// markGroup is how many objects are marked under the lock at once.
const markGroup = 128

// A marker is one goroutine's part of a pass.
type marker struct {
	*discloser
	pass
	due []dueMark // children first
}

type dueMark struct {
	index.Found      // as it was before its children were read
	asNode      bool // they were
}

func (d *discloser) markSubtree(p pass, top manifest.Ref) error {
	m := marker{discloser: d, pass: p}
	return cmp.Or(m.visit(top), m.markDue())
}

// visit makes an object due after all that is beneath it.
func (m *marker) visit(ref manifest.Ref) error {
	before, err := m.index.Get(ref.ID)
	if err != nil {
		return err
	}
	publicBeneath := before.Sealed && !before.PrivateBeneath
	if !before.Exists() || (!before.Private && (publicBeneath || !ref.Node)) {
		return nil
	}
	if ref.Node {
		if owner, listed := m.folders.Load(ref.ID); m.sharing && listed && owner != m.walk {
			return errTaken
		}
		if err := m.visitChildren(ref.ID); err != nil {
			return err
		}
	}
	if m.due = append(m.due, dueMark{before, ref.Node}); len(m.due) < markGroup {
		return nil
	}
	return m.markDue()
}

func (m *marker) visitChildren(id object.ID) error {
	node, err := m.reader.storedNode(context.Background(), id)
	if err != nil {
		return err
	}
	var beside errgroup.Group
	large := largeChildren(node)
	for ref := range node.Refs() {
		switch {
		case m.entries.withdrawals().Covers(ref):
		case large[ref.ID] && m.helpers.TryAcquire(1):
			beside.Go(func() error {
				defer m.helpers.Release(1)
				return m.markSubtree(m.pass, ref)
			})
		default:
			err = cmp.Or(m.visit(ref), err)
		}
	}
	return cmp.Or(beside.Wait(), err)
}

// largeChildren are those with enough objects beneath them to be worth a goroutine, and its turn at the lock.
func largeChildren(node *manifest.Node) map[object.ID]bool {
	large := map[object.ID]bool{}
	consider := func(id object.ID, entries, bytes uint64) {
		if entries+bytes/object.MaxSize >= markGroup/2 {
			large[id] = true
		}
	}
	for _, link := range node.Links {
		consider(link.ID, link.Count, link.Size)
	}
	for _, e := range node.Entries {
		consider(e.Tree, e.Count, e.Size)
	}
	return large
}

// markDue stops at the first failure, since the rest may be that object's parents.
func (m *marker) markDue() error {
	due := m.due
	m.due = m.due[:0]
	defer func() { _ = m.checkpoints.checkpointIfDue() }() // with no room for one, go on in memory
	m.entries.mu.Lock()
	defer m.entries.mu.Unlock()
	for _, before := range due {
		found, err := m.index.Refresh(before.Found)
		if err != nil {
			return err
		}
		if found.Private && !found.Sealed {
			m.broughtBy.Add(found.ID, m.tree)
		}
		if found.Private || found.PrivateBeneath {
			walked := before.asNode && found.Sealed == before.Sealed // or else it may have gained children meanwhile
			public := found.Entry
			public.Private = false
			public.PrivateBeneath = found.Sealed && !walked
			m.entries.set(found.Item, public)
		}
	}
	return nil
}
