package bundle

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/transfer/patch"
)

// contents is all that a bundle's bytes follow from.
type contents struct {
	version   uint64
	takedowns uint64 // the serial
	blobs     []manifest.Ref
}

func (c contents) equal(other contents) bool {
	return c.version == other.version && c.takedowns == other.takedowns && slices.Equal(c.blobs, other.blobs)
}

// committed returns the contents for a step: blobs that mirrors will lack, and that anyone may be given.
func (m *Maker) committed(ctx context.Context, step Step) contents {
	blobs := m.Board.NewBlobs(step.After, step.Through)
	m.Board.PatchNote(ctx, step.After) // waits until it is known which versions will have one
	var patched []object.ID
	for _, note := range m.Board.State().Patches.Between(step.After, step.Through) {
		if patched = append(patched, note.Files...); !note.AllListed { // whatever its outcome, which nodes learn at different times
			blobs = nil
		}
	}
	trees := m.treesAfter(step.After)
	return m.choose(ctx, step.Through, blobs, patched, func(blob object.ID) bool {
		return m.Store.IsPublic(blob) && m.Store.IsNewIn(trees, blob) // mirrors have the others from a stage, or at another path
	})
}

// treesAfter returns those of the versions above one, any of which may have made a blob public.
func (m *Maker) treesAfter(version uint64) []object.ID {
	const most = 1024
	trees := m.Board.TreesAfter(version) // with any that the store has yet to commit, but of a group only the last
	whole := m.Board.State().Whole
	for _, root := range m.Store.VersionsBefore(whole+1, int(min(whole-min(whole, version), most))) {
		trees = append(trees, root.Tree)
	}
	return trees
}

// expected guesses what committed will return, if a tree becomes that version.
func (m *Maker) expected(ctx context.Context, version uint64, f patch.Forecast) contents {
	if !f.AllListed {
		return contents{}
	}
	return m.choose(ctx, version, m.Board.BlobsBetween(f.From, f.To), f.Files, func(blob object.ID) bool { return m.Store.IsNewIn(nil, blob) })
}

// choose keeps the blobs that are fit, and neither taken down nor part of a patched file.
func (m *Maker) choose(ctx context.Context, version uint64, blobs []manifest.Ref, patchedFiles []object.ID, fit func(object.ID) bool) contents {
	orders := m.Board.State().Takedowns // first, so that any order which the blobs miss voids them
	banned := takedown.ByObject(orders.Orders)
	patched := map[object.ID]bool{}
	m.addBeneath(ctx, patchedFiles, patched)
	return contents{version, orders.Serial, slices.DeleteFunc(blobs, func(blob manifest.Ref) bool {
		_, named := banned[blob.ID]
		return named || patched[blob.ID] || m.Store.MayBeWithdrawn(blob.ID) || !fit(blob.ID)
	})}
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
