package store

import (
	"context"
	"errors"
	"maps"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/index"
)

// When a file is restored, the sealed nodes with its old entries must count its content again. They are found as in
// a partial recount (uncount.go), while writers carry on. The counts then rise in the same step as the entries come
// back, so none is ever too low.

// errNeedsRecount says that damage, or content that the orders don't name, leaves a restoration to a full recount.
var errNeedsRecount = errors.New("the counts can't be corrected beside writers")

// A restoration finds the sealed nodes that are to count more. It is under [entryTable.mu].
type restoration struct {
	before, after takedown.Set
	content       map[manifest.Ref]bool            // what the returning entries point to
	parents       map[object.ID]map[object.ID]bool // by object, the nodes that don't count it yet
}

func (r *restoration) returns(ref manifest.Ref) bool {
	return r.before.Covers(ref) && !r.after.Covers(ref)
}

// concerns reports whether a node has a returning entry. It needs no lock.
func (r *restoration) concerns(node *manifest.Node) bool {
	for ref := range node.Refs() {
		if r.returns(ref) {
			return true
		}
	}
	return false
}

// observe takes note of a sealed node.
func (r *restoration) observe(id object.ID, node *manifest.Node) {
	if !r.concerns(node) {
		return
	}
	counted := map[object.ID]bool{}
	for _, c := range childrenOf(node, r.before) {
		counted[c.ID] = true
	}
	for ref := range node.Refs() {
		if !r.returns(ref) {
			continue
		}
		r.content[manifest.Ref{ID: ref.ID, Node: ref.Node, Size: ref.Size}] = true
		if r.parents[ref.ID] == nil {
			r.parents[ref.ID] = map[object.ID]bool{}
		}
		if !counted[ref.ID] {
			r.parents[ref.ID][id] = true
		}
	}
}

// WantedBack returns the restored files that the store has yet to be given.
func (t *entryTable) WantedBack() takedown.Set { return t.withdrawals().Wanted() }

// Restore gives one of those files back to its old entries. The caller has put all its objects, under a lease.
// Writers wait for it only in a store that is damaged.
func (er *eraser) Restore(file object.ID) error {
	er.withdrawing.Lock()
	defer er.withdrawing.Unlock()
	back, wanted := er.entries.WantedBack()[file]
	if !wanted {
		return nil
	}
	next := maps.Clone(er.entries.withdrawals())
	back.Through = takedown.None
	next[file] = back
	content := back.Objects(file)
	err := er.compactor.asCollector(func() error { return er.restoreBesideWriters(context.Background(), next, content) })
	if errors.Is(err, errNeedsRecount) {
		return er.replaceWithdrawals(next, content...)
	}
	return err
}

// restoreBesideWriters needs the lock withdrawing. The collector must be kept out.
func (er *eraser) restoreBesideWriters(ctx context.Context, next takedown.Set, content []manifest.Ref) error {
	if err := errors.Join(er.checkHolds(content), er.partialRecountIfNeeded(ctx)); err != nil {
		return err
	}
	for _, ref := range content {
		if ref.Node {
			if err := er.counter.seal(ctx, ref.ID); err != nil {
				return err
			}
		}
		if err := er.counter.discloser.markRestored(ref); err != nil {
			return err
		}
	}
	r := &restoration{er.entries.withdrawals(), next, map[manifest.Ref]bool{}, map[object.ID]map[object.ID]bool{}}
	er.entries.setRestoration(r)
	defer er.entries.setRestoration(nil)
	err := er.reader.eachSealed(ctx, r.concerns, func(item index.Item) error {
		node, err := er.reader.storedNode(ctx, item.ID)
		if err == nil {
			er.entries.mu.Lock()
			defer er.entries.mu.Unlock()
			r.observe(item.ID, node)
		}
		return err
	})
	if err != nil {
		return errors.Join(errNeedsRecount, err)
	}
	if err := er.countRestored(r, content); err != nil {
		return err
	}
	// A start that finds the catalog ahead of the checkpoint recounts. One that finds it behind only withdraws the file again.
	_ = er.checkpoints.checkpoint()
	return er.saveWithdrawals(next)
}

func (t *entryTable) setRestoration(r *restoration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.restoration = r
}

// countRestored raises the counts and puts the new set into force, or does neither. prepared is sealed and public.
func (er *eraser) countRestored(r *restoration, prepared []manifest.Ref) error {
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	if !er.entries.isFullyCounted() || er.entries.refetch != nil {
		return errNeedsRecount
	}
	isNode := map[object.ID]bool{}
	for _, ref := range prepared {
		isNode[ref.ID] = ref.Node
	}
	items := map[object.ID]index.Item{}
	for ref := range r.content {
		found, err := er.index.Get(ref.ID)
		if err != nil {
			return err
		}
		whole := readable(found.Entry) && ((ref.Node && found.Sealed) || (!ref.Node && uint64(found.Size) == ref.Size))
		if node, named := isNode[ref.ID]; !named || node != ref.Node || !whole {
			return errNeedsRecount
		}
		items[ref.ID] = found.Item
	}
	for id, item := range items {
		counted := item.Entry
		counted.Refs += uint32(len(r.parents[id]))
		er.entries.set(item, counted)
	}
	er.enforce(r.after)
	return nil
}

// markRestored makes a restored file's content public, as all must be beneath the public nodes that list it.
func (d *discloser) markRestored(content manifest.Ref) error {
	if !d.entries.keepsPrivate {
		return nil
	}
	return d.markSubtree(pass{helpers: semaphore.NewWeighted(0)}, content)
}
