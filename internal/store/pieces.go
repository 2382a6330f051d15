package store

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// piecesPrefix and a batch's hash are the catalog's key for a batch of short IDs.
const piecesPrefix = "withdrawn-pieces/"

// A pieceSet remembers the objects of the files that have been taken down. An order names no chunks, and
// their list is erased, but those that another file shares must still be known when that file goes.
//
// It keeps 8 bytes of each ID, for good. A false match only hastens the end of an object that nothing needs.
type pieceSet struct {
	catalog refs.Catalog
	sorted  atomic.Pointer[shortIDs] // replaced under mu

	mu      sync.Mutex // never held across I/O
	unsaved []uint64
}

func loadPieces(catalog refs.Catalog) *pieceSet {
	all := loadShortIDs(catalog, piecesPrefix)
	p := &pieceSet{catalog: catalog}
	p.sorted.Store(&all)
	return p
}

func (p *pieceSet) has(id object.ID) bool { return p.sorted.Load().has(id) }

// add waits for no disk.
func (p *pieceSet) add(ids iter.Seq[object.ID]) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var added shortIDs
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
	if err := p.catalog.SetAll(batchesOf(piecesPrefix, unsaved)); err != nil {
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
