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
	// assured counts the responses that needn't wait for a turn: up to minTurns of each host.
	assured [Classes]int
}

// host is one address's responses of one class. It changes under [flowSet.mu].
type host struct {
	address   netip.Addr
	class     Class
	responses int
	turns     int             // its responses in the class's queue
	waiting   []chan struct{} // those that wait to join it, oldest first
	credit    int             // bytes that one of them has waited for, and left to the others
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
	if h.responses < minTurns {
		s.assured[class]++
	}
	h.responses++
	return h
}

func (s *flowSet) endResponse(h *host) {
	s.busy[h.class].Add(-1)
	s.mu.Lock()
	defer s.mu.Unlock()
	h.responses--
	if h.responses < minTurns {
		s.assured[h.class]--
	}
	if h.responses == 0 {
		delete(s.hosts[h.class], h.address)
	}
}

// mostTurns is how many places one host may have in a class's queue. It grows with the other
// hosts, so a campus behind one address gets up to a third of a busy link, and so does a greedy host.
func (s *flowSet) mostTurns(class Class) int { return max(minTurns, (s.assured[class]-minTurns)/2) }

// awaitTurn reports whether another of the host's responses may queue for the link, or else it was abandoned first.
func (s *flowSet) awaitTurn(h *host, abandoned <-chan struct{}) bool {
	turn := make(chan struct{})
	s.mu.Lock()
	h.waiting = append(h.waiting, turn)
	s.grantTurns(h)
	s.mu.Unlock()
	select {
	case <-turn:
		return true
	case <-abandoned:
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.Index(h.waiting, turn)
	if at >= 0 {
		h.waiting = slices.Delete(h.waiting, at, at+1)
	}
	return at < 0
}

// takeCredit returns how many of the wanted bytes the host has already waited for, and whether others of its responses are waiting.
func (s *flowSet) takeCredit(h *host, want int) (taken int, othersWait bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken = min(want, h.credit)
	h.credit -= taken
	return taken, len(h.waiting) > 0
}

// endTurn leaves the host the bytes that the turn didn't use.
func (s *flowSet) endTurn(h *host, unused int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.turns--
	h.credit += unused
	s.grantTurns(h)
}

func (s *flowSet) grantTurns(h *host) {
	for len(h.waiting) > 0 && h.turns < s.mostTurns(h.class) {
		close(h.waiting[0])
		h.waiting = h.waiting[1:]
		h.turns++
	}
}
