package store

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

const (
	// piecesPrefix and a batch's hash are the catalog's key for a batch of short IDs.
	piecesPrefix   = "withdrawn-pieces/"
	piecesPerBatch = 1024
	shortIDSize    = 8
)

// A pieceSet remembers the objects of the files that have been taken down. An order names no chunks, and
// their list is erased, but those that another file shares must still be known when that file goes.
//
// It keeps 8 bytes of each ID, for good. A false match only hastens the end of an object that nothing needs.
type pieceSet struct {
	catalog refs.Catalog
	sorted  atomic.Pointer[[]uint64] // replaced under mu

	mu      sync.Mutex // never held across I/O
	unsaved []uint64
}

func loadPieces(catalog refs.Catalog) *pieceSet {
	var all []uint64
	for _, batch := range catalog.Under(piecesPrefix) {
		for ; len(batch) >= shortIDSize; batch = batch[shortIDSize:] {
			all = append(all, binary.BigEndian.Uint64(batch))
		}
	}
	slices.Sort(all)
	p := &pieceSet{catalog: catalog}
	p.sorted.Store(&all)
	return p
}

func shortID(id object.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

func (p *pieceSet) has(id object.ID) bool {
	_, found := slices.BinarySearch(*p.sorted.Load(), shortID(id))
	return found
}

// add waits for no disk.
func (p *pieceSet) add(ids iter.Seq[object.ID]) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var added []uint64
	for id := range ids {
		if !p.has(id) {
			added = append(added, shortID(id))
		}
	}
	if len(added) == 0 {
		return
	}
	p.unsaved = append(p.unsaved, added...)
	all := slices.Concat(*p.sorted.Load(), added)
	slices.Sort(all)
	p.sorted.Store(&all)
}

// save makes what has been added durable. The collector must be kept out.
func (p *pieceSet) save() error {
	p.mu.Lock()
	unsaved := p.unsaved
	p.mu.Unlock()
	if len(unsaved) == 0 {
		return nil
	}
	batches := map[string][]byte{}
	for some := range slices.Chunk(unsaved, piecesPerBatch) {
		var batch []byte
		for _, short := range some {
			batch = binary.BigEndian.AppendUint64(batch, short)
		}
		batches[piecesPrefix+object.Sum(batch).String()] = batch
	}
	if err := p.catalog.SetAll(batches); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsaved = slices.Clone(p.unsaved[len(unsaved):])
	return nil
}

// accountStray follows a change of an index entry. The caller holds mu.
func (t *entryTable) accountStray(id object.ID, e index.Entry) {
	switch {
	case e.Refs > 0 || !e.Exists():
		delete(t.strayPieces, id)
	case (t.miscounted || t.recovering) && t.pieces.has(id):
		t.strayPieces[id] = true
	}
}

// unknownPieces is in the set once a chunk list has been missed. Any stored chunk may then be a piece.
var unknownPieces = object.ID{}
