package store

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
)

// [Store.Erase] removes what it can tie to an order, and waits for no writer. Two things may be left:
//
//   - remnants, which a publish that the order overtook still keeps (remnants.go);
//   - objects that no tree needs yet, which a lease keeps. Nothing tells whose bytes an upload
//     holds, or which chunks are a file's if its chunk list is unknown. Their packs are suspect
//     until each has joined a tree, or has been freed and erased. Manifest nodes don't count.
//
// Until then the store gives neither by hash, and doesn't say that it has complied.

// The withholder knows what may be left of the files that have been taken down.
type withholder struct {
	gate    *changeGate
	entries *entryTable
	reader  *objectReader
	options Options
	index   *index.Index
	refs    *refs.List
	pieces  *pieceSet
	expired *expiredObjects
}

// isPiece reports whether an object was in a file that has been taken down, while any order is in force. It needs mu.
func (wh *withholder) isPiece(id object.ID) bool {
	return wh.pieces.has(id) && wh.entries.remnants.orders.InForce()
}

// isExpiredPiece reports whether the other files that share a piece are all in expired versions.
func (wh *withholder) isExpiredPiece(id object.ID) bool {
	if !wh.pieces.has(id) && !wh.pieces.has(unknownPieces) {
		return false // without the lock
	}
	wh.entries.mu.Lock()
	inForce := wh.entries.remnants.orders.InForce()
	wh.entries.mu.Unlock()
	return inForce && wh.expired.contains(id, wh.currentRemnants)
}

// MayBeWithdrawn reports whether a stored object may be a piece of a file that has been taken
// down, and of no other that is retained.
func (wh *withholder) MayBeWithdrawn(id object.ID) bool {
	if wh.currentRemnants()[id] || wh.isExpiredPiece(id) {
		return true
	}
	if !wh.entries.withdrawals().InForce() {
		return false
	}
	if !wh.entries.isCounting() && wh.entries.Needed(id) {
		return false // without the lock
	}
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	found, err := wh.index.Get(id)
	if err != nil || !found.Exists() {
		return false // it can't be read either
	}
	return wh.isKeptBack(found.Item) || (found.Refs == 0 && wh.isLoosePiece(found.Item))
}

// isLoosePiece is [withholder.MayBeWithdrawn] for a stored object that nothing counts. It needs mu.
func (wh *withholder) isLoosePiece(item index.Item) bool {
	suspect := wh.options.TakesUploads || wh.awaitsSuspects() || (wh.entries.erasure.listMissed && wh.entries.packs.get(item.Pack).Suspect)
	// While the counts can't tell, a known piece is given only if a tree is seen to need it.
	return suspect && (wh.entries.isUnneeded(item) || (wh.isPiece(item.ID) && !wh.entries.spares.ids[item.ID]))
}

// awaitsSuspects reports whether a chunk list is missed, and the erasure has yet to say which packs are suspect. It needs mu.
func (wh *withholder) awaitsSuspects() bool {
	if !wh.refs.HasHadTree() { // as in searchDeadSpace
		return false
	}
	for file := range wh.entries.remnants.unlisted {
		if purged, begun := wh.entries.erasure.files[file]; wh.entries.overcounted[file] > 0 || (begun && !purged) {
			return true
		}
	}
	return wh.entries.erasure.partsUnknown
}

// Complied reports whether the disk is known to hold nothing of the files against which orders are
// in force, but for what other files need.
func (wh *withholder) Complied() bool {
	if len(wh.currentRemnants()) > 0 || wh.withholdsBlindly() {
		return false
	}
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	if !wh.entries.remnants.orders.InForce() {
		return true
	}
	if wh.gate.rebuilding.Load() || len(wh.entries.overcounted) > 0 || wh.entries.erasure.cutShort || len(wh.entries.strayPieces) > 0 {
		return false
	}
	for file := range wh.entries.erasure.files {
		if wh.entries.withdrawals().Forbids(file) {
			return false
		}
	}
	return !slices.ContainsFunc(wh.entries.packs.all(), wh.mayHoldWithdrawn)
}

// mayHoldWithdrawn needs mu.
func (wh *withholder) mayHoldWithdrawn(p *packFile) bool {
	switch {
	case p.Withdrawn:
		return true
	case !p.Suspect:
		return false
	case wh.entries.erasure.listMissed:
		return p.Loose > 0 // even a spared one may be beneath that list
	default:
		return wh.options.TakesUploads && p.Loose > p.spared
	}
}

// clearSuspects clears the packs whose unreferenced objects have all joined a tree or been freed.
func (wh *withholder) clearSuspects() {
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	anyLeft := false
	for _, p := range wh.entries.packs.all() {
		p.Suspect = p.Suspect && p.Loose > 0
		anyLeft = anyLeft || p.Suspect
	}
	wh.entries.erasure.listMissed = wh.entries.erasure.listMissed && anyLeft
}

// reviewSuspects clears the packs whose unreferenced objects are all manifest nodes, as a publish
// that was worked out twice leaves them. It stops at the first that stays suspect. The collector must be kept out.
func (wh *withholder) reviewSuspects(ctx context.Context) {
	for _, p := range wh.entries.packs.all() {
		wh.entries.mu.Lock()
		due := p.Suspect && wh.mayHoldWithdrawn(p)
		wh.entries.mu.Unlock()
		if !due {
			continue
		}
		if wh.mayBePiece(ctx, p, p.piece) {
			return
		}
		intact, err := wh.reader.scan(p, func(item pack.Item) error {
			if wh.mayBePiece(ctx, p, item.ID) {
				p.piece = item.ID
				return errStaysSuspect
			}
			return ctx.Err()
		})
		if err != nil {
			return
		}
		wh.entries.mu.Lock()
		p.Suspect = !intact
		wh.entries.mu.Unlock()
	}
}

var errStaysSuspect = errors.New("the pack may have a piece of a withdrawn file")

// mayBePiece reports whether a pack has an unreferenced object that may be, or keep, a part of an unknown file.
func (wh *withholder) mayBePiece(ctx context.Context, p *packFile, id object.ID) bool {
	found, err := wh.index.Get(id)
	if err != nil {
		return true
	}
	wh.entries.mu.Lock()
	known := wh.entries.spares.ids[id] && !wh.entries.erasure.listMissed
	wh.entries.mu.Unlock()
	if found.Pack != p.Number || found.Refs > 0 || known {
		return false
	}
	node, err := wh.reader.storedNode(ctx, id)
	if err != nil {
		return true
	}
	return found.Sealed && (node.ChunkList || delta.IsTree(node))
}

// Contained reports whether all of a file that has been taken down stays, as a part of another.
func (wh *withholder) Contained(file object.ID) bool {
	w, ordered := wh.entries.withdrawals()[file]
	if !ordered || w.Lifted {
		return false
	}
	return slices.ContainsFunc(w.Content(file), func(ref manifest.Ref) bool { return wh.entries.Needed(ref.ID) && !wh.currentRemnants()[ref.ID] })
}

// withhold hides the orders' files from readers, whether or not the disk takes the orders.
// It ignores those with a lower serial than the last.
func (wh *withholder) withhold(serial uint64, orders takedown.Set) {
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	if serial < wh.entries.remnants.serial {
		return
	}
	wh.entries.remnants.serial = serial
	wh.entries.remnants.orders = orders
	wh.entries.remnants.invalidate()
}
