package store

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// A store that takes uploads holds objects that the public must not have: those of a stage, and
// those on their way to one. So each object that enters it is private, until a tree that reaches
// it is disclosed. Whatever loses that knowledge, such as a crash or a new index, errs towards private.
//
// The invariant that makes disclosure cost only what is new: all beneath a sealed node that
// isn't private, isn't either. Sealing therefore makes a node private again.

// The discloser marks the objects of disclosed trees, when one of them is first asked about.
type discloser struct {
	gate        *changeGate
	entries     *entryTable
	reader      *objectReader
	checkpoints *checkpointer
	index       *index.Index
	refs        *refs.List

	marking sync.Mutex // held while trees are walked

	listing  sync.Mutex
	unmarked map[object.ID]bool // the trees
}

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

func (d *discloser) take() map[object.ID]bool {
	d.listing.Lock()
	defer d.listing.Unlock()
	trees := d.unmarked
	d.unmarked = map[object.ID]bool{}
	return trees
}

// IsPublic reports whether an object may be given to anyone who knows its hash.
func (d *discloser) IsPublic(id object.ID) bool {
	if !d.entries.keepsPrivate {
		return true
	}
	found, err := d.index.Locate(id)
	if err == nil && found.Private {
		_ = d.MarkDisclosed() // what it couldn't reach stays private
		found, err = d.index.Locate(id)
	}
	return err == nil && found.Exists() && !found.Private // one that is absent could arrive before it is read
}

// MarkDisclosed does the work that [Store.IsPublic] would otherwise do when it is next asked.
func (d *discloser) MarkDisclosed() (err error) {
	d.marking.Lock()
	defer d.marking.Unlock()
	helpers := semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	for tree := range d.take() {
		failure := d.gate.change(func() error { return d.markPublic(manifest.Ref{ID: tree, Node: true}, helpers) })
		if failure != nil {
			d.Disclose(tree)
			err = failure
		}
	}
	return err
}

// markPublic marks an object after all that is beneath it.
func (d *discloser) markPublic(ref manifest.Ref, helpers *semaphore.Weighted) error {
	before, err := d.index.Locate(ref.ID)
	if err != nil {
		return err
	}
	if !before.Exists() || (!before.Private && (before.Sealed || !ref.Node)) {
		return nil
	}
	if ref.Node || before.Sealed {
		if err := d.markChildrenPublic(ref.ID, helpers); err != nil {
			return err
		}
	}

	d.entries.mu.Lock()
	found, err := d.index.Get(ref.ID)
	if err == nil && found.Private && found.Sealed == before.Sealed { // or else it may have gained children meanwhile
		public := found.Entry
		public.Private = false
		d.entries.set(found.Item, public)
	}
	d.entries.mu.Unlock()
	_ = d.checkpoints.checkpointIfDue() // with no room for one, go on in memory
	return err
}

func (d *discloser) markChildrenPublic(id object.ID, helpers *semaphore.Weighted) error {
	node, err := d.reader.storedNode(context.Background(), id)
	if err != nil {
		return err
	}
	var beside errgroup.Group
	for ref := range node.Refs() {
		switch {
		case d.entries.withdrawals().covers(ref):
		case ref.Node && helpers.TryAcquire(1):
			beside.Go(func() error {
				defer helpers.Release(1)
				return d.markPublic(ref, helpers)
			})
		default:
			err = cmp.Or(d.markPublic(ref, helpers), err)
		}
	}
	return cmp.Or(beside.Wait(), err)
}
