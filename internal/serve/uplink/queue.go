package uplink

import (
	"maps"
	"net/netip"
	"slices"
	"time"
)

// fullQueue is the wait in the network at which a link counts as full.
const fullQueue = 30 * time.Millisecond

// tcpState is what the kernel knows of a connection.
type tcpState struct {
	acknowledged        uint64 // bytes
	outOfOrder          uint64 // bytes that have arrived beyond those
	windowClosed        bool   // it waits for the client to read, and not for the link
	inFlight            bool
	ended               bool // by a reset, or by both sides
	smoothedRTT, minRTT time.Duration
	sinceSent, sinceAck time.Duration
	// hungUp says that the other end has closed at least its sending half.
	hungUp bool
}

// queueing estimates how long the connection's packets now wait on their way.
func (s tcpState) queueing() time.Duration {
	// A paced connection sends so seldom that its smoothed round trip is stale.
	// With nothing in flight, the last packet's own round trip is known.
	roundTrip := s.sinceSent - s.sinceAck
	if s.inFlight {
		roundTrip = max(s.smoothedRTT, s.sinceSent)
	}
	return roundTrip - s.minRTT
}

// linkSamples are the waits of one tick. A reader that has met a stage's queue from its first packet takes that
// for distance, and shows no wait. So telling leaves out those that may have.
type linkSamples struct{ all, telling queueSamples }

func newLinkSamples() linkSamples { return linkSamples{queueSamples{}, queueSamples{}} }

func (s linkSamples) add(host netip.Addr, class Class, state tcpState) {
	wait := state.queueing()
	s.all[host] = append(s.all[host], wait)
	if class != Reading || wait >= fullQueue || state.minRTT < fullQueue {
		s.telling[host] = append(s.telling[host], wait)
	}
}

// queueSamples holds the waits of some connections, by host.
type queueSamples map[netip.Addr][]time.Duration

// queuedHosts returns the hosts whose packets wait, if they are over three in
// four. A queue on the server's own link delays everyone, and one at a client's
// end only that client. Each host has one vote, however many connections it has.
func (q queueSamples) queuedHosts() []netip.Addr {
	queued := slices.DeleteFunc(slices.Collect(maps.Keys(q)), func(host netip.Addr) bool {
		waits := q[host]
		slices.Sort(waits)
		return waits[(len(waits)-1)/2] < fullQueue
	})
	if 4*len(queued) <= 3*len(q) {
		return nil
	}
	return queued
}
