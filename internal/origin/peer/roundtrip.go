package peer

import (
	"cmp"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
)

// Far is the round trip from which one is worth some work to save.
const Far = control.Far

// RoundTrips estimates the time to each member and back. The zero value is ready, and safe for concurrent use.
type RoundTrips struct {
	networks sync.Map // of time.Duration, by member: the kernel's own measure, on the last connection made

	mu   sync.Mutex
	byID map[uint64]roundTrip
}

type roundTrip struct{ least, lateness time.Duration }

// Note takes the time of a small call. Handshakes and queues only add to it, so the estimate falls at once and rises slowly.
func (r *RoundTrips) Note(member uint64, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byID == nil {
		r.byID = map[uint64]roundTrip{}
	}
	next := roundTrip{least: took}
	if last, known := r.byID[member]; known {
		next.least = min(took, last.least+last.least/16+100*time.Microsecond)
		next.lateness = (7*last.lateness + took - next.least) / 8
	}
	r.byID[member] = next
}

// To returns zero for a member that has yet to be measured. The kernel's measure comes first, and bounds the estimate,
// since a busy member answers as late as a far one, and the many connections that a far one gets would only make it busier.
func (r *RoundTrips) To(member uint64) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	least := r.byID[member].least
	if network, known := r.network(member); known {
		return min(cmp.Or(least, network), network)
	}
	return least
}

func (r *RoundTrips) network(member uint64) (time.Duration, bool) {
	found, _ := r.networks.Load(member)
	network, known := found.(time.Duration)
	return network, known
}

// isNear is false if the kernel hasn't said.
func (r *RoundTrips) isNear(member uint64) bool {
	network, known := r.network(member)
	return known && network < Far
}

// Lateness returns how much longer than that a member's recent answers have taken, on average. A host that is short of CPU shows here.
func (r *RoundTrips) Lateness(member uint64) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byID[member].lateness
}
