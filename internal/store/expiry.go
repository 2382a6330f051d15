package store

import (
	"context"
	"sync"
)

// expiries follows each expiry until the collection that it starts has run.
type expiries struct {
	mu sync.Mutex
	// uncollected is closed once a collection has covered every expiry so far. It is
	// nil while there is none to wait for.
	uncollected chan struct{}
	// collecting is the same for the collection under way, if it covers an expiry.
	collecting chan struct{}
	maintained bool // nothing else collects by itself
}

func (e *expiries) add() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.maintained && e.uncollected == nil {
		e.uncollected = make(chan struct{})
	}
}

// cover runs a collection, and then releases those who wait for earlier expiries.
func (e *expiries) cover(collect func() error) error {
	e.mu.Lock()
	e.maintained = true
	e.collecting = e.uncollected
	e.uncollected = nil
	e.mu.Unlock()
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.collecting != nil {
			close(e.collecting)
			e.collecting = nil
		}
	}()
	return collect()
}

// wait returns once the expiries so far have been collected, or ctx ends.
func (e *expiries) wait(ctx context.Context) {
	e.mu.Lock()
	last := e.uncollected
	if last == nil {
		last = e.collecting
	}
	e.mu.Unlock()
	if last == nil {
		return
	}
	select {
	case <-last:
	case <-ctx.Done():
	}
}

// SettledVersions is VersionNumbers for a report of disk use. It returns once the
// space of the versions that it leaves out is back, so that the disk can be
// compared with the list. It waits no longer than ctx lasts, and not for readers
// that still hold an expired version.
func (s *Store) SettledVersions(ctx context.Context) []uint64 {
	s.expiring.Lock()
	versions := s.VersionNumbers()
	s.expiring.Unlock()
	s.expiries.wait(ctx)
	return versions
}
