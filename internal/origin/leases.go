package origin

import (
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/store"
)

// leases keeps the objects of uploads and fetches from being collected before a
// pin or a version refers to them.
//
// Opening a store lease costs an fsync, so work shares the one that is open
// when it starts. Housekeeping opens the next, and releases those whose work has
// finished or lain idle too long. A lease shields all that anyone puts after it
// opens, so an upload's bytes stay for as long as any older work does.
type leases struct {
	store *store.Store
	idle  time.Duration // after which work counts as abandoned

	mu      sync.Mutex
	current string
	uses    map[string]*use
	tallies map[string]*tally // by lease
	refused map[string]bool   // the publishers that have found no room since the last rotation
}

// A tally is the bytes that each publisher sent while a lease was open.
type tally struct {
	sent     map[string]uint64
	released time.Time // zero while it is open
}

// freedWithin is how long the store may take to free what a lease kept.
const freedWithin = time.Minute

// crowded is how many uses may be remembered for longer than borrowedFor.
const crowded = 10_000

// borrowedFor is how long a follower keeps an upload that the leader no longer
// speaks of. It is time for the publisher to find a new leader.
const borrowedFor = 30 * time.Second

type use struct {
	own         bool // and not only on a leader's behalf
	lease       string
	active      int
	began, last time.Time
	done        bool
	bytes       uint64 // received
}

func openLeases(s *store.Store, retention time.Duration) (*leases, error) {
	l := &leases{store: s, idle: min(max(retention/4, 10*time.Second), time.Hour), uses: map[string]*use{}, tallies: map[string]*tally{}, refused: map[string]bool{}}
	for _, name := range s.Leases() { // work cut off by a restart may be taken up again
		l.uses[name] = &use{own: true, lease: name, began: time.Now(), last: time.Now()}
		l.current = name
		l.tallies[name] = &tally{sent: map[string]uint64{}}
	}
	if l.current == "" {
		return l, l.rotate(time.Now())
	}
	return l, nil // with no write, so that a node starts on a full disk
}

// use shields what the named work puts or finds, until it has been dropped or
// abandoned. Call the result when this part of the work ends.
func (l *leases) use(name string) (pause func()) { return l.begin(name, true) }

// borrow is use for the leader's work, which lapses soon unless it is renewed.
func (l *leases) borrow(name string) (pause func()) { return l.begin(name, false) }

func (l *leases) begin(name string, own bool) (pause func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.uses[name]
	if u == nil {
		u = &use{lease: l.current, began: time.Now()}
		l.uses[name] = u
	}
	u.active++
	u.own = u.own || own
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		u.active--
		u.last = time.Now()
	}
}

// unfinished reports whether the named work is this node's own, and may go on.
func (l *leases) unfinished(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.uses[name]
	return u != nil && u.own && (!u.done || u.active > 0)
}

// renew says that the leader is still keeping the named work.
func (l *leases) renew(names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		if u := l.uses[name]; u != nil && !u.own {
			u.last = time.Now()
		}
	}
}

// inUse reports whether any work is under way.
func (l *leases) inUse() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, u := range l.uses {
		if u.active > 0 {
			return true
		}
	}
	return false
}

// receive counts bytes that have come for an upload under way. It returns that upload's
// total, and how many of its publisher's can't yet have been freed, published or not.
func (l *leases) receive(upload string, bytes int) (own, held uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	publisher := publisherOf(upload)
	for _, t := range l.tallies {
		if t.released.IsZero() {
			t.sent[publisher] += uint64(bytes)
		}
		held = max(held, t.sent[publisher])
	}
	l.uses[upload].bytes += uint64(bytes)
	return l.uses[upload].bytes, held
}

// makeRoom drops an upload that didn't fit, and has the next rotation let go of what keeps its bytes.
func (l *leases) makeRoom(upload string) {
	l.drop(upload)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refused[publisherOf(upload)] = true
}

// drop says that the named work is over, once its parts under way have ended.
func (l *leases) drop(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if u := l.uses[name]; u != nil {
		u.done = true
	}
}

// rotate opens a new lease and releases the others that no work needs. Calls
// must not overlap.
func (l *leases) rotate(now time.Time) error {
	next := "work-" + rand.Text()
	err := l.store.Lease(next)
	l.mu.Lock()
	if err == nil {
		l.current = next
		l.tallies[next] = &tally{sent: map[string]uint64{}}
	}
	needed := map[string]bool{l.current: true}
	for name, u := range l.uses {
		// When room is short, work that is at fault, old or paused loses what it has.
		// That costs only time, since a tree that lacks an object can't be pinned.
		short := len(l.refused) > 0
		if l.refused[publisherOf(name)] || (short && now.Sub(u.began) > l.idle) {
			u.lease = l.current
			u.began = now
			u.done = u.done || u.active == 0
		}
		idle := now.Sub(u.last)
		lapses := !u.own || short || len(l.uses) > crowded
		if u.active == 0 && (u.done || idle > l.idle || (lapses && idle > borrowedFor)) {
			delete(l.uses, name)
		} else {
			needed[u.lease] = true
		}
	}
	for lease, t := range l.tallies {
		if t.released.IsZero() && !needed[lease] {
			t.released = now
		} else if !needed[lease] && now.Sub(t.released) > freedWithin {
			delete(l.tallies, lease)
		}
	}
	clear(l.refused)
	l.mu.Unlock()

	for _, name := range l.store.Leases() {
		if !needed[name] {
			err = errors.Join(err, l.store.Release(name))
		}
	}
	return err
}
