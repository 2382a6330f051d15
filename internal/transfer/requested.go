package transfer

import (
	"encoding/binary"

	"github.com/harborline/slipway/internal/format/object"
)

// keptAfterArrival is how many objects stay in the set after they have arrived. A reader's
// finding that an object is missing can be trusted for that much longer.
const keptAfterArrival = 2 * readerLead

// A requestedSet holds the objects of recent steps, so that none is asked for twice. Invariant:
// an object leaves the set only once it is in the store.
type requestedSet struct {
	keys      map[requestKey]bool
	steps     []step // those remembered, oldest first
	forgotten int64  // the steps before them
	arrived   int    // how many of the remembered have arrived
	slack     int    // and the objects in those
}

// A requestKey is 63 bits of an ID, and the object's role, since it may be both a file's content and
// a node. Should two collide, the walk passes over one, and its parent's seal fetches it.
type requestKey uint64

func keyOf(id object.ID, node bool) requestKey {
	key := requestKey(binary.LittleEndian.Uint64(id[:]) << 1)
	if node {
		key++
	}
	return key
}

// advance adds a step, and forgets the oldest, given how many have arrived in all.
// It keeps slack only while readers are in use.
func (p *requestedSet) advance(s step, arrived int64, reading bool) {
	p.steps = append(p.steps, s)
	for ; p.forgotten+int64(p.arrived) < arrived; p.arrived++ {
		p.slack += lead(p.steps[p.arrived])
	}
	for p.slack > keptAfterArrival || (p.slack > 0 && !reading) {
		old := p.steps[0]
		for _, blob := range old.blobs {
			delete(p.keys, keyOf(blob.ID, false))
		}
		for _, id := range old.seals {
			delete(p.keys, keyOf(id, true))
		}
		p.steps[0] = step{}
		p.steps = p.steps[1:]
		p.forgotten++
		p.arrived--
		p.slack -= lead(old)
	}
}
