package store

import (
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/pack"
)

// A pack is closed at a 64th of the store's size, from minPackSize to usualPackSize. In a small
// store packs then die whole. In a huge one they grow on to maxPackSize, so that they stay few.
const minPackSize, usualPackSize, maxPackSize = 4 << 20, 128 << 20, 1 << 30

func packSizeFor(storeSize, least int64) int64 {
	return max(least, min(storeSize/64, usualPackSize), min(storeSize/4096, maxPackSize))
}

// packState is what a checkpoint records of a pack. A row has its fields in this order.
type packState struct {
	Number  uint32
	Size    int64 // the bytes that the index has taken account of
	Live    int64 // the bytes of frames that entries point to
	Objects int64
	Nodes   int64 // the objects that are sealed
	Loose   int64 // objects with no reference
	Flawed  bool  // it has damage, a torn end or withdrawn bytes, so compaction should retire it
	// Withdrawn says that it may have withdrawn bytes, so Erase must see it gone.
	Withdrawn bool
	// Orphans says that it has dead frames which were no part of any version, such as a patch's.
	// Those may hold a file's bytes under any ID.
	Orphans bool `json:"Scraps"`
	// Suspect says that it had unreferenced objects when an order came, which may turn out to be orphans.
	Suspect bool
	// Unread says that bad sectors have kept frames of it out of the index.
	Unread bool
	// Quarantined says that any of its objects may lie beneath a lost node: see incomplete.go.
	Quarantined bool
	// Unsorted says that release 0.5.0 or earlier wrote it, so it may have nodes that Nodes doesn't count.
	Unsorted bool
}

// waste is the bytes of its dead frames.
func (p packState) waste() int64 { return max(0, p.Size-int64(len(pack.Header))-p.Live) }

// packFile is a pack in use. Its fields change under [entryTable.mu].
type packFile struct {
	packState
	saved      packState // as the last checkpoint has it
	file       *disk.File
	synced     int64       // the bytes known to be durable
	attempted  int64       // the furthest that any write may have reached; one that was given up leaves bytes past Size
	open       atomic.Bool // a lane may append to it; may be read without mu
	distrusted atomic.Bool // a frame has failed a check, so each that is read is hashed; may be read without mu
	syncFailed bool        // a sync failed, so it can never be trusted past synced
	recounted  bool        // for the objects that it lost then; under [packWriter.syncing]
	drained    bool        // compaction has moved all that it could read
	reported   bool        // damage in it has been logged
	seen       uint32      // the last epoch in which a writer used an unreferenced object in it
	swept      bool        // it has gained no loose object since it was last searched for them
	sweptBelow uint32      // the last search freed only those that were last used before this epoch
	spared     int64       // its unreferenced objects that an incomplete tree is known to need
	piece      object.ID   // what last kept it suspect; under [compactor.collecting]
}

// distrust follows a frame that has failed a check. The caller holds mu.
func (p *packFile) distrust() {
	p.Flawed = true
	p.distrusted.Store(true)
}

// sweepAgain has the collector search the pack for unreferenced objects once more.
func (p *packFile) sweepAgain() {
	p.swept = false
	p.sweptBelow = 0
}
