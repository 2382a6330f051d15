package uplink

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

// minTurns is how many of a host's responses may always queue for a full link.
const minTurns = 4

// flowSet knows a link's flows, and the hosts that they are sending to.
type flowSet struct {
	busy [Classes]atomic.Int64 // responses under way

	mu    sync.Mutex
	open  map[*Flow]struct{}
	hosts [Classes]map[netip.Addr]*host
}

// host is one address's responses of one class. It changes under [flowSet.mu].
type host struct {
	address   netip.Addr
	class     Class
	responses int
	turns     int             // its responses in the class's queue
	waiting   []chan struct{} // those that wait to join it, oldest first
}

func (s *flowSet) add(f *Flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[f] = struct{}{}
}

func (s *flowSet) remove(f *Flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, f)
}

func (s *flowSet) all() []*Flow {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.open))
}

func (s *flowSet) allBusy() (n int) {
	for class := range s.busy {
		n += int(s.busy[class].Load())
	}
	return n
}

func (s *flowSet) beginResponse(address netip.Addr, class Class) *host {
	s.busy[class].Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.hosts[class][address]
	if h == nil {
		h = &host{address: address, class: class}
		s.hosts[class][address] = h
	}
	h.responses++
	return h
}

func (s *flowSet) endResponse(h *host) {
	s.busy[h.class].Add(-1)
	s.mu.Lock()
	defer s.mu.Unlock()
	h.responses--
	if h.responses == 0 {
		delete(s.hosts[h.class], h.address)
	}
}

// mostTurns is how many places one host may have in a class's queue. It grows with the other
// hosts, so a campus behind one address gets up to a third of a busy link, and so does a greedy host.
func (s *flowSet) mostTurns(class Class) int { return max(minTurns, len(s.hosts[class])/2) }

// awaitTurn returns when another of the host's responses may queue for the link.
func (s *flowSet) awaitTurn(h *host) {
	turn := make(chan struct{})
	s.mu.Lock()
	h.waiting = append(h.waiting, turn)
	s.grantTurns(h)
	s.mu.Unlock()
	<-turn
}

func (s *flowSet) endTurn(h *host) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.turns--
	s.grantTurns(h)
}

func (s *flowSet) grantTurns(h *host) {
	for len(h.waiting) > 0 && h.turns < s.mostTurns(h.class) {
		close(h.waiting[0])
		h.waiting = h.waiting[1:]
		h.turns++
	}
}
