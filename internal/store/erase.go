package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
)

// A withdrawn file leaves the disk in three steps:
//
//  1. Purge: free its objects, but for those that another file needs, and mark their packs.
//  2. Search the packs' dead space for copies that were freed or replaced earlier, and mark those
//     packs too (deadspace.go).
//  3. Compaction rewrites the marked packs.

// erasure is the work left before step 3. It is under [entryTable.mu].
type erasure struct {
	// files are those not yet searched for. Each is true once it has been purged.
	files map[object.ID]bool
	// lists are their chunk lists that no order names, until those are purged.
	lists []object.ID
	// parts are the objects of the purged ones.
	parts map[object.ID]struct{}
	// partsUnknown says that a chunk list could not be read, so any dead frame may be a part.
	partsUnknown bool
	// listMissed says the same of the unreferenced objects in suspect packs, for as long as there are any.
	listMissed bool
	// cutShort says that the index was lost before an erasure had ended: see cutshort.go.
	cutShort bool
}

func (e *erasure) begin(file object.ID) {
	if e.files == nil {
		e.files = map[object.ID]bool{}
		e.parts = map[object.ID]struct{}{}
	}
	e.files[file] = false
}

func (e *erasure) endSearch() {
	maps.DeleteFunc(e.files, func(_ object.ID, purged bool) bool { return purged })
	e.parts = map[object.ID]struct{}{}
	e.partsUnknown = false
}

// The eraser takes withdrawn files out of the counts and off the disk, but for what other files need.
type eraser struct {
	gate        *changeGate
	entries     *entryTable
	reader      *objectReader
	space       *diskSpace
	writer      *packWriter
	checkpoints *checkpointer
	counter     *refCounter
	compactor   *compactor
	withholder  *withholder
	index       *index.Index
	catalog     *catalog.Catalog
	refs        *refs.List

	withdrawing sync.Mutex
}

// Erase returns once no pack holds withdrawn bytes. It first frees any withdrawn
// file that has arrived again, as in a publish that was refused.
func (er *eraser) Erase(ctx context.Context) error {
	withdrawn := er.entries.withdrawals()
	if err := errors.Join(er.compactor.asCollector(func() error { return er.applyWithdrawals(ctx) }), er.counter.recount(ctx)); err != nil {
		return err
	}
	return er.compactor.asCollector(func() error {
		if err := er.purgeWithdrawn(ctx); err != nil {
			return err
		}
		if err := er.purgeLoosePatches(ctx); err != nil {
			return err
		}
		if err := er.searchDeadSpace(ctx); err != nil {
			return err
		}
		er.markGivenUpWrites()
		if err := errors.Join(er.purgeRevived(ctx), er.rewriteMarked(ctx, er.isRotten)); err != nil {
			return err
		}
		er.noteErased(withdrawn)
		er.withholder.reviewSuspects(ctx)
		return nil
	})
}

// GiveUpUnreadable retires the packs that [Store.Erase] has kept for objects which the disk won't read.
// Those stay listed as damaged, and are lost unless someone has a copy. It is for a store that has just been opened.
func (er *eraser) GiveUpUnreadable(ctx context.Context) error {
	return er.compactor.asCollector(func() error {
		marked := er.packsToErase()
		if _, err := er.writer.inspect(ctx, marked...); err != nil { // the disk may have recovered
			return err
		}
		er.entries.mu.Lock()
		for _, p := range marked {
			p.Unread = false // Open has just tried its bad sectors again
		}
		er.entries.mu.Unlock()
		return er.rewriteMarked(ctx, func(item index.Item) bool {
			_, err := er.reader.readFrame(item, nil)
			return errors.Is(err, syscall.EIO) || er.isRotten(item)
		})
	})
}

// rewriteMarked retires the packs that may hold withdrawn bytes. The collector must be kept out.
func (er *eraser) rewriteMarked(ctx context.Context, hopeless func(index.Item) bool) error {
	if len(er.packsToErase()) == 0 {
		return nil
	}
	if err := er.compactor.compact(ctx); err != nil {
		return err
	}
	if err := er.abandon(er.packsToErase(), hopeless); err != nil {
		return err
	}
	if len(er.packsToErase()) > 0 {
		return errors.New("a pack can't be rewritten until the unreadable objects in it are replaced; " +
			"if no server has them, stop this one and run `slipway verify --data DIR --give-up-unreadable`")
	}
	return nil
}

// markToErase has compaction retire a pack that holds withdrawn bytes. The caller holds mu.
func (p *packFile) markToErase() {
	p.Flawed = true
	p.Withdrawn = true
}

// markOrphan notes that an orphan is freed. The caller holds mu.
func (p *packFile) markOrphan() {
	p.Orphans = true
	if p.Suspect {
		p.markToErase()
	}
}

func (er *eraser) packsToErase() []*packFile {
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(er.entries.packs.all()), func(p *packFile) bool { return !p.Withdrawn })
}

// abandon lets packs go that compaction has left only damaged objects in, which nobody may
// have a copy of. Their entries stay flagged, and point to an empty pack. One that isn't
// hopeless keeps its place.
func (er *eraser) abandon(packs []*packFile, hopeless func(index.Item) bool) error {
	if len(packs) == 0 {
		return nil
	}
	var rotten []index.Item
	err := er.index.Each(func(item index.Item) error {
		if item.Damaged && slices.Contains(packs, er.entries.packs.get(item.Pack)) && hopeless(item) {
			rotten = append(rotten, item)
		}
		return nil
	})
	if err != nil || len(rotten) == 0 {
		return err
	}
	var empty lane
	if err := er.space.withReserve(func() error { return er.writer.startPack(&empty) }); err != nil {
		return wrapStep("start a pack", err)
	}
	er.entries.mu.Lock()
	for _, item := range rotten {
		if now, err := er.index.Get(item.ID); err == nil && now.Place == item.Place && now.Damaged {
			e := now.Entry
			e.Place = pack.Place{Pack: empty.pack.Number}
			e.Length = 0
			er.entries.set(now.Item, e)
		}
	}
	empty.pack.open.Store(false)
	er.entries.mu.Unlock()
	return er.checkpoints.removeDead()
}

// isRotten reports whether a frame can be read, and is wrong. One that can't be read may yet be sound.
func (er *eraser) isRotten(item index.Item) bool {
	frame := make([]byte, item.Length)
	if _, err := er.entries.packs.get(item.Pack).file.ReadAt(frame, int64(item.Offset)); err != nil {
		return false
	}
	r, _, err := pack.Parse(frame, item.Place)
	if err == nil {
		_, err = r.Verify()
	}
	return err != nil
}

// Purge is RemoveRef for a tree that may hold withdrawn bytes. What only it used is
// freed at once, and leaves the packs at the next [Store.Erase].
func (er *eraser) Purge(ref refs.Ref) error { return er.removeAndFree(ref, forTakedown) }

// PurgeLoose is [Store.Purge] for objects that were put and may be in no tree. It spares those that a held tree needs.
func (er *eraser) PurgeLoose(ids []object.ID) error {
	loose := make([]manifest.Ref, len(ids))
	for i, id := range ids {
		loose[i].ID = id
	}
	if err := er.settleCounts(context.Background()); err != nil {
		return err
	}
	return er.compactor.asCollector(func() error { return er.purge(context.Background(), loose, forTakedown) })
}

// purgeLoosePatches purges the patches that nothing holds, once for each new order. One that a
// publisher uploaded, or that was made for a tree which never became a version, may have any file's
// bytes, and a lease may keep it for an hour. Whoever still needs one does without it.
func (er *eraser) purgeLoosePatches(ctx context.Context) error {
	er.entries.mu.Lock()
	due := len(er.entries.erasure.parts) > 0
	er.entries.mu.Unlock()
	if !due {
		return nil
	}
	var patches []manifest.Ref
	err := er.index.Each(func(item index.Item) error {
		if item.Refs > 0 || item.Size > delta.MaxTreeSize {
			return nil
		}
		if node, err := er.reader.storedNode(ctx, item.ID); err == nil && delta.IsTree(node) {
			patches = append(patches, manifest.Ref{ID: item.ID, Node: true})
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return er.purge(ctx, patches, forTakedown)
}

func (er *eraser) removeAndFree(ref refs.Ref, why purgeReason) error {
	if err := er.settleCounts(context.Background()); err != nil {
		return err
	}
	return er.compactor.asCollector(func() error {
		// Only the ref tells what its objects are, so it stays for as long as purge would have to wait.
		if err := er.spareUncounted(context.Background(), map[object.ID]bool{{}: true}); err != nil {
			return err
		}
		if why == forSpace {
			if err := er.counter.findSpares(context.Background()); err != nil {
				return err
			}
		}
		if err := er.refs.RemoveDurably(ref); err != nil {
			return err
		}
		er.entries.mu.Lock()
		err := er.counter.uncountTree(ref.Tree)
		er.entries.mu.Unlock()
		if err != nil {
			return err
		}
		return er.purge(context.Background(), []manifest.Ref{{ID: ref.Tree, Node: true}}, why)
	})
}

// settleCounts recounts if that is due, or if the collector is about to find that it is.
func (er *eraser) settleCounts(ctx context.Context) error {
	return errors.Join(er.compactor.asCollector(func() error { return er.checkUnrecounted(ctx) }), er.counter.recount(ctx))
}

// purgeWithdrawn purges the withdrawn files. One whose order is lifted is purged only once,
// since a publish may be bringing it back, and only when the counts can tell whether one has.
// The collector must be kept out.
func (er *eraser) purgeWithdrawn(ctx context.Context) error {
	er.entries.mu.Lock()
	begun := maps.Clone(er.entries.erasure.files)
	lists := er.entries.erasure.lists
	er.entries.mu.Unlock()
	counted := len(er.entries.uncounted()) == 0
	var roots []manifest.Ref
	fresh := asNodes(lists)
	for file, w := range er.entries.withdrawals() {
		purged, pending := begun[file]
		switch {
		case w.Lifted && !counted:
			delete(begun, file)
		case pending && !purged:
			fresh = append(fresh, w.Content(file)...)
		case !w.Lifted:
			roots = append(roots, w.Content(file)...)
		}
	}
	if err := er.noteParts(ctx, fresh); err != nil {
		return err
	}
	_ = er.withholder.pieces.save() // a full disk mustn't stop the erasure, and the next one tries again
	if err := er.purge(ctx, append(roots, fresh...), forTakedown); err != nil {
		return err
	}
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	er.entries.erasure.lists = nil
	for file := range begun {
		er.entries.erasure.files[file] = true
	}
	return nil
}

// noteParts tells the search of dead space what to look for, while the chunk lists can be read.
func (er *eraser) noteParts(ctx context.Context, content []manifest.Ref) error {
	parts := map[object.ID]struct{}{}
	unseen, err := er.reader.walk(ctx, content, func(c child) bool {
		parts[c.ID] = struct{}{}
		return true
	})
	if len(unseen) > 0 && er.refs.HasHadTree() {
		er.withholder.pieces.add(slices.Values([]object.ID{unknownPieces}))
	}
	er.withholder.pieces.add(maps.Keys(parts))
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	maps.Copy(er.entries.erasure.parts, parts)
	er.entries.erasure.partsUnknown = er.entries.erasure.partsUnknown || (err == nil && len(unseen) > 0)
	return err
}

// A purgeReason says why objects are freed ahead of the collector.
type purgeReason int

const (
	// forTakedown has their packs rewritten, and doesn't wait to learn what a lost node needs.
	forTakedown purgeReason = iota
	// forSpace leaves their bytes to the next takedown, and spares what the collector would.
	forSpace
)

// purge frees those of the roots that no held tree needs, and whatever that lets go, and marks
// their packs. It heeds no lease: a writer that relied on one of them finds it
// missing when it seals. The collector must be kept out.
func (er *eraser) purge(ctx context.Context, roots []manifest.Ref, why purgeReason) error {
	er.checkpoints.checkpointing.Lock() // so that no restart finds it half done
	defer er.checkpoints.checkpointing.Unlock()
	doomed := map[object.ID]bool{}
	banned := er.entries.withdrawals().Contents()
	isRoot := map[manifest.Ref]bool{}
	for _, root := range roots {
		isRoot[root] = true
	}
	_, err := er.reader.walk(ctx, roots, func(c child) bool {
		shared := c.Refs > 0 && (c.Sealed || !c.ref.Node) && isRoot[c.ref]
		if c.Exists() && !shared {
			er.entries.mu.Lock()
			doomed[c.ID] = why == forTakedown || (!er.entries.isSpared(c.Item) && !banned[c.ID])
			er.entries.mu.Unlock()
		}
		return !shared
	})
	if err == nil {
		err = er.spareUncounted(ctx, doomed)
	}
	if err != nil {
		return err
	}
	mark := (*packFile).markToErase
	if why == forSpace {
		mark = (*packFile).markOrphan
	}
	for _, root := range roots {
		if err := er.purgeDoomed(ctx, root, doomed, mark); err != nil {
			return err
		}
	}
	// One that is put again is an orphan, and must be found as such.
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	er.entries.garbage = slices.DeleteFunc(er.entries.garbage, func(id object.ID) bool {
		_, met := doomed[id]
		return met
	})
	return nil
}

// spareUncounted takes out of a set what the held trees need without counting it, as those do
// that have lost objects. What lies beneath a lost node can't be seen, and is fetched after it.
// A node that the disk may yet give back is waited for, since nobody else may have what it needs.
func (er *eraser) spareUncounted(ctx context.Context, doomed map[object.ID]bool) error {
	er.entries.mu.Lock()
	unrecounted := maps.Clone(er.entries.unrecounted)
	maps.DeleteFunc(unrecounted, func(id object.ID, _ bool) bool { return doomed[id] })
	nodes := slices.AppendSeq(slices.Clone(er.entries.uncountedLocked()), maps.Keys(unrecounted))
	unread := slices.ContainsFunc(er.entries.packs.all(), er.entries.keptForRereading)
	er.entries.mu.Unlock()
	unseen, err := er.reader.walk(ctx, asNodes(nodes), func(c child) bool {
		delete(doomed, c.ID)
		return (!c.Sealed || unrecounted[c.ID]) && len(doomed) > 0
	})
	for _, cause := range unseen {
		if len(doomed) > 0 && (unread || errors.Is(cause, errUnreadable)) {
			return fmt.Errorf("what a version needs can't be told yet: %w", cause)
		}
	}
	return err
}

func (er *eraser) purgeDoomed(ctx context.Context, ref manifest.Ref, doomed map[object.ID]bool, mark func(*packFile)) error {
	if !doomed[ref.ID] {
		return nil
	}
	found, err := er.index.Get(ref.ID)
	if err != nil || !found.Exists() || (found.Refs > 0 && (found.Sealed || !ref.Node)) {
		return err
	}
	var children []child
	if ref.Node || found.Sealed {
		children, err = er.reader.storedChildren(ctx, ref.ID)
		if errors.Is(err, fail.ErrCorrupt) && found.Sealed {
			er.entries.distrustCounts() // nothing says what it counts
		}
		if err != nil && (found.Sealed || !errors.Is(err, fail.ErrCorrupt)) {
			return err
		}
	}
	if err := er.freeNow(ref.ID, found.Sealed, distinct(slices.Clone(children)), mark); err != nil {
		return err
	}
	for _, c := range children {
		if err := er.purgeDoomed(ctx, c.ref, doomed, mark); err != nil {
			return err
		}
	}
	return nil
}

// freeNow frees an object that nothing counts, unless it has been sealed since it was read.
func (er *eraser) freeNow(id object.ID, wasSealed bool, children []child, mark func(*packFile)) error {
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	if er.entries.miscounted {
		return errMiscounted
	}
	found, err := er.index.Get(id)
	if err != nil || !found.Exists() || found.Refs > 0 || found.Sealed != wasSealed {
		return err
	}
	if !wasSealed {
		children = nil
	}
	if err := er.counter.delete(found.Item, children); err != nil {
		return err
	}
	mark(er.entries.packs.get(found.Pack))
	return nil
}
