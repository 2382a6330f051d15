package transfer

import "github.com/harborline/slipway/internal/object"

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

// An object may be both a file's content and a node, so the role is in the key.
type requestKey struct {
	id   object.ID
	node bool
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
			delete(p.keys, requestKey{blob.ID, false})
		}
		for _, id := range old.seals {
			delete(p.keys, requestKey{id, true})
		}
		p.steps[0] = step{}
		p.steps = p.steps[1:]
		p.forgotten++
		p.arrived--
		p.slack -= lead(old)
	}
}
