// Package bundle makes what the origin pushes of each version: the records of its first new
// blobs, in the tree's order, cut into shreds under a signed root.
//
// Every node of one release makes the same bundle, so a holder may mix their shreds.
package bundle

import (
	"context"
	"log/slog"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

// A Maker gives an origin node's hub a bundle for each version that the node comes to hold.
type Maker struct {
	Store *store.Store
	Board *bulletin.Board
	Hub   *feed.Hub
	// Signer returns the online key.
	Signer func() trust.Signer
	Log    *slog.Logger
}

// Run makes bundles until ctx ends. In a burst, only the newest version gets one.
func (m *Maker) Run(ctx context.Context) {
	m.Hub.SetFed(true)
	for last := m.Board.State().Whole; ; {
		state, err := m.Board.Wait(ctx, func(s *bulletin.State) bool { return s.Whole > last })
		if err != nil {
			return
		}
		last = state.Whole
		if !m.Hub.HasSubscribers() {
			continue
		}
		if err := m.make(ctx, last); err != nil && ctx.Err() == nil {
			m.Log.Warn("a version is not pushed", "version", last, "error", err)
		}
	}
}

func (m *Maker) make(ctx context.Context, version uint64) error {
	root, release, err := m.Store.Acquire(version)
	if err != nil {
		return err
	}
	defer release()
	orders := m.Board.State().Takedowns // first, so that any order which the blobs miss voids them
	content := m.records(m.blobs(ctx, version, takedown.ByObject(orders.Orders)))
	shreds, err := shred.Encode(content)
	if err != nil {
		return err
	}
	note, err := m.Signer().SignBundle(trust.Bundle{
		Repository: root.Repository, Version: version, Takedowns: orders.Serial, Size: uint64(len(content)), Shreds: shreds.Root(),
	})
	if err == nil {
		m.Hub.Open(note, shreds)
	}
	return err
}

// blobs returns those that mirrors will lack of a version, and that anyone may be given.
func (m *Maker) blobs(ctx context.Context, version uint64, banned map[object.ID]trust.Order) []manifest.Ref {
	blobs := m.Board.NewBlobs(version-1, version)
	m.Board.PatchNote(ctx, version-1) // waits until it is known whether there will be one
	patch := m.Board.State().Patches.Between(version-1, version).Last()
	patched := map[object.ID]bool{}
	if patch.Version > 0 { // whatever its outcome, which nodes learn at different times
		if !patch.AllListed {
			return nil
		}
		m.addBeneath(ctx, patch.Files, patched)
	}
	trees := m.Board.TreesAfter(version - 1)
	return slices.DeleteFunc(blobs, func(blob manifest.Ref) bool {
		_, named := banned[blob.ID]
		withheld := named || m.Store.MayBeWithdrawn(blob.ID) || !m.Store.IsPublic(blob.ID)
		return withheld || patched[blob.ID] || !m.Store.IsNewIn(trees, blob.ID) // mirrors have it from a stage, or at another path
	})
}

// addBeneath adds files' objects to a set.
func (m *Maker) addBeneath(ctx context.Context, files []object.ID, set map[object.ID]bool) {
	for _, id := range files {
		set[id] = true
		node, err := m.Store.Nodes().Load(ctx, id)
		if err != nil || !node.ChunkList {
			continue // the file is one blob
		}
		for ref := range node.Refs() {
			if set[ref.ID] = true; ref.Node {
				m.addBeneath(ctx, []object.ID{ref.ID}, set)
			}
		}
	}
}

// records returns those of the first blobs, end to end. It leaves out one that can't be read.
func (m *Maker) records(blobs []manifest.Ref) []byte {
	var room uint64
	for _, blob := range blobs {
		room += blob.Size + uint64(object.MaxHeaderSize)
	}
	content := make([]byte, 0, min(room, trust.MaxBundle))
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	for _, blob := range blobs {
		record, err := m.Store.Record(blob.ID, buffer[:])
		if err != nil {
			continue
		}
		if len(content)+object.MaxHeaderSize+len(record.Data) > trust.MaxBundle {
			break
		}
		content = record.Append(content)
	}
	return content
}
