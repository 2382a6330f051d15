package origin

import (
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/store"
)

// leases keeps the objects of uploads and fetches from being collected before a
// pin or a version refers to them.
//
// Opening a store lease costs an fsync, so work shares the one that is open
// when it starts. Housekeeping opens the next, and releases those whose work has
// finished or lain idle too long.
type leases struct {
	store *store.Store
	idle  time.Duration // after which work counts as abandoned

	mu      sync.Mutex
	current string
	uses    map[string]*use
}

type use struct {
	lease  string
	active int
	last   time.Time
	done   bool
	bytes  uint64 // received
}

func openLeases(s *store.Store, retention time.Duration) (*leases, error) {
	l := &leases{store: s, idle: min(max(retention/4, 10*time.Second), time.Hour), uses: map[string]*use{}}
	for _, name := range s.Leases() { // work cut off by a restart may be taken up again
		l.uses[name], l.current = &use{lease: name, last: time.Now()}, name
	}
	if l.current == "" {
		return l, l.rotate(time.Now())
	}
	return l, nil // with no write, so that a node starts on a full disk
}

// use shields what the named work puts or finds, until it has been dropped or
// abandoned. Call the result when this part of the work ends.
func (l *leases) use(name string) (pause func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.uses[name]
	if u == nil {
		u = &use{lease: l.current}
		l.uses[name] = u
	}
	u.active++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		u.active--
		u.last = time.Now()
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

// receive adds to the bytes that have come for work under way, and returns their total.
func (l *leases) receive(name string, bytes int) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.uses[name].bytes += uint64(bytes)
	return l.uses[name].bytes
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
	}
	needed := []string{l.current}
	for name, u := range l.uses {
		if u.active == 0 && (u.done || now.Sub(u.last) > l.idle) {
			delete(l.uses, name)
		} else {
			needed = append(needed, u.lease)
		}
	}
	l.mu.Unlock()

	for _, name := range l.store.Leases() {
		if !slices.Contains(needed, name) {
			err = errors.Join(err, l.store.Release(name))
		}
	}
	return err
}
