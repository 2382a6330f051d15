package serve

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// connTable shares a server's connections among hosts. A connection is busy from
// a request's head to the end of its response, and otherwise waiting.
//
// No host has a quota, so many clients behind one NAT may use all that is free.
// Only when something runs out does the host with the most give one up:
//   - A new connection takes the place of a waiting one. Requests may fill only
//     part of the table, so there always is one.
//   - A new request takes the place of a busy one, if that makes shares more
//     even, and is otherwise refused. This is decided by the request's address,
//     so it works as well behind a proxy.
type connTable struct {
	size      int
	bodyShare int64 // of limits.bodies, for each host

	mu    sync.Mutex
	conns map[*conn]*slot
	hosts map[netip.Addr]*host
	// busy counts the busy connections by class. It changes only under mu.
	busy [trafficClasses]atomic.Int64
}

// slot is a connection's entry in the table.
type slot struct {
	// host is the request's while the connection is busy, and otherwise the peer's.
	host *host
	busy bool
	// class is that of the current request, or of the last.
	class trafficClass
	since time.Time // when busy last changed
}

// host is what one address holds. It lasts while the address has a connection.
type host struct {
	address       netip.Addr
	waiting, busy int
	bodies        *semaphore.Weighted // its share of limits.bodies
	pages         *semaphore.Weighted // its share of limits.pages
	scans         *semaphore.Weighted // its share of limits.scans
	// turns is its places in each class's queue for a full link.
	turns [trafficClasses]chan struct{}
}

// connsPerHost is how many connections one mirror or client may reasonably use.
// A host with more gets no larger share of a full link.
const connsPerHost = 32

func newConnTable(size int, bodyShare int64) *connTable {
	return &connTable{size: size, bodyShare: bodyShare, conns: map[*conn]*slot{}, hosts: map[netip.Addr]*host{}}
}

// room is how many connections may be busy when a request of this class comes.
// Mirrors have an eighth that readers can't take, and monitoring a few more.
func (t *connTable) room(class trafficClass) int {
	switch class {
	case reading:
		return t.size * 13 / 16
	case monitoring:
		return t.size * 31 / 32
	}
	return t.size * 15 / 16
}

func (t *connTable) allBusy() (n int) {
	for class := range t.busy {
		n += int(t.busy[class].Load())
	}
	return n
}

// crowded reports whether room for readers is running out.
func (t *connTable) crowded() bool { return t.allBusy() > t.room(reading)*7/8 }

// add enters a new connection. It returns one that must be closed to make room, or nil.
func (t *connTable) add(c *conn, now time.Time) (evicted *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.conns) >= t.size {
		evicted = t.mostWasteful(now)
		t.leave(evicted)
	}
	t.enter(c, c.peer, slot{since: now})
	return evicted
}

// mostWasteful returns the waiting connection with the highest product of its
// wait and the number that its host has waiting. Mirrors keep connections ready
// for the next version, so all of one mirror's count as one.
func (t *connTable) mostWasteful(now time.Time) (worst *conn) {
	highest := -1.0
	for c, s := range t.conns {
		if s.busy {
			continue
		}
		waste := now.Sub(s.since).Seconds() * float64(s.host.waiting)
		if s.class == relaying || s.class == announcing {
			waste /= connsPerHost
		}
		if waste > highest {
			highest = waste
			worst = c
		}
	}
	return worst
}

// begin makes a connection busy with a request from an address. It returns the
// request's host, or nil to refuse it, and any connection that must be closed to
// make room.
func (t *connTable) begin(c *conn, from netip.Addr, class trafficClass, now time.Time) (h *host, evicted *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.conns[c] == nil {
		return nil, nil // it was evicted while its head was being read
	}
	if t.allBusy() >= t.room(class) {
		evicted = t.newestOfBusiest()
		mine := 0
		if known := t.hosts[from]; known != nil {
			mine = known.busy
		}
		if evicted == nil || t.conns[evicted].host.busy <= mine+1 {
			return nil, nil
		}
		t.leave(evicted)
	}
	return t.enter(c, from, slot{busy: true, class: class, since: now}), evicted
}

// newestOfBusiest returns the busiest host's newest request, which has least to lose.
func (t *connTable) newestOfBusiest() (newest *conn) {
	var best *slot
	for c, s := range t.conns {
		if !s.busy {
			continue
		}
		if best == nil || s.host.busy > best.host.busy || (s.host.busy == best.host.busy && s.since.After(best.since)) {
			best = s
			newest = c
		}
	}
	return newest
}

// end makes a connection wait for its next request.
func (t *connTable) end(c *conn, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.conns[c]; s != nil {
		t.enter(c, c.peer, slot{class: s.class, since: now})
	}
}

// remove forgets a connection, if it is still in the table.
func (t *connTable) remove(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.leave(c)
}

func (t *connTable) all() []*conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.conns))
}

func (t *connTable) len() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.conns)
}

// enter gives a connection a slot, in place of any that it had.
func (t *connTable) enter(c *conn, address netip.Addr, s slot) *host {
	s.host = t.hosts[address]
	if s.host == nil {
		s.host = &host{
			address: address,
			bodies:  semaphore.NewWeighted(t.bodyShare),
			pages:   semaphore.NewWeighted(maxPages / 2),
			scans:   semaphore.NewWeighted(1),
		}
		for class := range s.host.turns {
			s.host.turns[class] = make(chan struct{}, connsPerHost)
		}
		t.hosts[address] = s.host
	}
	t.count(&s, 1)
	t.leave(c) // after counting, so that a host with one connection isn't made anew
	t.conns[c] = &s
	return s.host
}

func (t *connTable) leave(c *conn) {
	s := t.conns[c]
	if s == nil {
		return
	}
	delete(t.conns, c)
	t.count(s, -1)
	if s.host.busy+s.host.waiting == 0 {
		delete(t.hosts, s.host.address)
	}
}

func (t *connTable) count(s *slot, n int) {
	if s.busy {
		s.host.busy += n
		t.busy[s.class].Add(int64(n))
	} else {
		s.host.waiting += n
	}
}
