package transfer

import "github.com/harborline/slipway/internal/object"

// promiseSlack is how many objects stay promised after they have arrived, so that
// what readers found out a moment ago can still be used.
const promiseSlack = 2 * readerLead

// promises remembers what recent steps bring, so that nothing is asked for twice.
// Whatever it has forgotten is in the store.
type promises struct {
	made      map[promise]bool
	steps     []step // those remembered, oldest first
	forgotten int64  // the steps before them
	arrived   int    // how many of the remembered have arrived
	slack     int    // and the objects in those
}

// An object may be both a file's content and a node, so the role is in the key.
type promise struct {
	id   object.ID
	node bool
}

// advance adds a step, and forgets the oldest, given how many have arrived in all.
// It keeps slack only while readers are in use.
func (p *promises) advance(s step, arrived int64, reading bool) {
	p.steps = append(p.steps, s)
	for ; p.forgotten+int64(p.arrived) < arrived; p.arrived++ {
		p.slack += lead(p.steps[p.arrived])
	}
	for p.slack > promiseSlack || (p.slack > 0 && !reading) {
		old := p.steps[0]
		for _, blob := range old.blobs {
			delete(p.made, promise{blob.ID, false})
		}
		for _, id := range old.seals {
			delete(p.made, promise{id, true})
		}
		p.steps[0] = step{}
		p.steps = p.steps[1:]
		p.forgotten++
		p.arrived--
		p.slack -= lead(old)
	}
}
