package conns

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/serve/uplink"
)

// table shares a server's connections among hosts and classes. A connection is busy from
// a request's head to the end of its response, and otherwise waiting.
//
// No host has a quota, so many clients behind one NAT may use all that is free.
// Only when something runs out does anyone give a connection up:
//   - A new connection takes the place of a waiting one. Requests may fill only
//     part of the table, so there always is one.
//   - A new request takes the place of a busy one, as [table.victim] decides, or is refused.
//     That goes by the request's address, so it works as well behind a proxy.
type table struct {
	size int

	mu    sync.Mutex
	slots [groups]map[*Conn]struct{}
	hosts map[netip.Addr]*host
	// counts has the size of each of slots, to be read without mu.
	counts [groups]atomic.Int64
}

// group is what a connection is doing, as far as places are concerned.
type group int

const (
	waiting group = iota
	staging
	reading
	urgent // relaying and monitoring
	groups
)

func groupOf(class uplink.Class) group {
	switch class {
	case uplink.Staging:
		return staging
	case uplink.Reading:
		return reading
	}
	return urgent
}

// slot is a connection's entry in the table. It changes under [table.mu].
type slot struct {
	// host is the request's while the connection is busy, and otherwise the peer's.
	// It is nil once the connection has left the table.
	host  *host
	group group
	// mirror says that the last request was a mirror's.
	mirror bool
	since  time.Time // when group last changed
}

// host is what one address holds. It lasts while the address has a connection.
type host struct {
	address netip.Addr
	counts  [groups]int
	shares  sync.Map // its *semaphore.Weighted of each *Pool
}

const (
	// connsPerMirror is how many connections one mirror may reasonably use.
	connsPerMirror = 32
	// sampleSize is how many connections are looked at for one to close, so that a full server's
	// work doesn't grow with its size. A host with a fiftieth of them is nearly always seen.
	sampleSize = 256
)

func newTable(size int) *table {
	t := &table{size: size, hosts: map[netip.Addr]*host{}}
	for g := range t.slots {
		t.slots[g] = map[*Conn]struct{}{}
	}
	return t
}

// room is how many places a class may fill. Mirrors have some that readers can't take, and monitoring a few more.
func (t *table) room(class uplink.Class) int {
	kept := min(t.size, 2048)
	switch class {
	case uplink.Reading, uplink.Staging:
		return t.size - kept + kept*13/16
	case uplink.Monitoring:
		return t.size - kept + kept*31/32
	}
	return t.size - kept + kept*15/16
}

func (t *table) count(g group) int { return int(t.counts[g].Load()) }

func (t *table) busy() int { return t.count(staging) + t.count(reading) + t.count(urgent) }

// crowded reports whether room for readers is running out.
func (t *table) crowded() bool { return t.free(uplink.Reading) <= min(t.size/8, 32) }

// free is how many more requests of a class find a place without taking another's.
func (t *table) free(class uplink.Class) int {
	if groupOf(class) == urgent {
		return t.room(class) - t.busy()
	}
	return min(t.room(class)-t.count(staging)-t.count(reading), t.free(uplink.Relaying))
}

// add enters a new connection. It returns one that must be closed to make room, or nil.
func (t *table) add(c *Conn, now time.Time) (evicted *Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.busy()+t.count(waiting) >= t.size {
		evicted = t.mostWasteful(now)
		t.leave(evicted)
	}
	t.enter(c, c.peer, slot{since: now})
	return evicted
}

// highest returns the connection that ranks highest in a random sample of a group, or nil if that is empty.
func (t *table) highest(g group, compare func(a, b *slot) int) (best *Conn) {
	seen := 0
	for c := range t.slots[g] {
		if best == nil || compare(&c.slot, &best.slot) > 0 {
			best = c
		}
		if seen++; seen == sampleSize {
			break
		}
	}
	return best
}

// mostWasteful returns a waiting connection with a high product of its
// wait and the number that its host has waiting. Mirrors keep connections ready
// for the next version, so all of one mirror's count as one.
func (t *table) mostWasteful(now time.Time) *Conn {
	waste := func(s *slot) float64 {
		waste := now.Sub(s.since).Seconds() * float64(s.host.counts[waiting])
		if s.mirror {
			return waste / connsPerMirror
		}
		return waste
	}
	return t.highest(waiting, func(a, b *slot) int { return cmp.Compare(waste(a), waste(b)) })
}

// newestOfBusiest returns a recent request, which has least to lose, of the host that has most in a group.
func (t *table) newestOfBusiest(g group) *Conn {
	return t.highest(g, func(a, b *slot) int { return cmp.Or(a.host.counts[g]-b.host.counts[g], a.since.Compare(b.since)) })
}

// begin makes a connection busy with a request from an address. It returns the
// request's host, or nil to refuse it, and any connection that must be closed to
// make room.
func (t *table) begin(c *Conn, from netip.Addr, class uplink.Class, now time.Time) (h *host, evicted *Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.slot.host == nil {
		return nil, nil // it was evicted while its head was being read
	}
	g := groupOf(class)
	if t.free(class) <= 0 {
		if evicted = t.victim(from, class); evicted == nil {
			return nil, nil
		}
		t.leave(evicted)
	}
	mirror := class != uplink.Reading && class != uplink.Monitoring
	return t.enter(c, from, slot{group: g, mirror: mirror, since: now}), evicted
}

// victim returns the request that gives way to a new one on a full server, or nil.
//
// Stages give way to everything. Readers give way to the fleet's mirrors and to monitoring, until
// those have half of the server. Within a group, the busiest host gives way if that makes shares more even.
func (t *table) victim(from netip.Addr, class uplink.Class) *Conn {
	g, mine := groupOf(class), 0
	if known := t.hosts[from]; known != nil {
		mine = known.counts[g]
	}
	switch {
	case g != staging && t.count(staging) > 0:
		return t.newestOfBusiest(staging)
	case g == urgent && class != uplink.Unproven && t.count(urgent) < t.size/2 && mine < 2*connsPerMirror:
		return t.newestOfBusiest(reading)
	case g == reading && t.count(urgent) > t.size/2:
		return t.newestOfBusiest(urgent)
	}
	if c := t.newestOfBusiest(g); c != nil && c.slot.host.counts[g] > mine+1 {
		return c
	}
	return nil
}

// end makes a connection wait for its next request.
func (t *table) end(c *Conn, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.slot.host != nil {
		t.enter(c, c.peer, slot{mirror: c.slot.mirror, since: now})
	}
}

// remove forgets a connection, if it is still in the table.
func (t *table) remove(c *Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.leave(c)
}

func (t *table) has(c *Conn) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return c.slot.host != nil
}

func (t *table) all() (all []*Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, slots := range t.slots {
		all = slices.AppendSeq(all, maps.Keys(slots))
	}
	return all
}

// enter gives a connection a slot, in place of any that it had.
func (t *table) enter(c *Conn, address netip.Addr, s slot) *host {
	s.host = t.hosts[address]
	if s.host == nil {
		s.host = &host{address: address}
		t.hosts[address] = s.host
	}
	s.host.counts[s.group]++
	t.leave(c) // after counting, so that a host with one connection isn't made anew
	c.slot = s
	t.slots[s.group][c] = struct{}{}
	t.counts[s.group].Add(1)
	return s.host
}

func (t *table) leave(c *Conn) {
	s := c.slot
	if s.host == nil {
		return
	}
	c.slot = slot{}
	delete(t.slots[s.group], c)
	t.counts[s.group].Add(-1)
	s.host.counts[s.group]--
	if s.host.counts == [groups]int{} {
		delete(t.hosts, s.host.address)
	}
}
