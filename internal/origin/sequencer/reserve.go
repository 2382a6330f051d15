package sequencer

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
)

// Reservations let a slow publish finish though others keep changing a path on which it depends. Those others
// then wait for it, and all the rest go on. The zero value is ready, and safe for concurrent use.
type Reservations struct {
	mu   sync.Mutex
	held []*Reservation // oldest first
}

// A Reservation covers a path and all beneath it.
type Reservation struct {
	all      *Reservations
	path     string // guarded by all.mu
	released chan struct{}
}

// Reserve covers a path until the reservation is released.
func (all *Reservations) Reserve(path string) *Reservation {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := &Reservation{all: all, path: path, released: make(chan struct{})}
	all.held = append(all.held, r)
	return r
}

// Widen moves the reservation up, until it also covers another path.
func (r *Reservation) Widen(path string) {
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	old := r.path
	for !manifest.Within(path, r.path) || !manifest.Within(old, r.path) {
		r.path = r.path[:len(r.path)-1]
	}
}

// Release ends the reservation.
func (r *Reservation) Release() {
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	if i := slices.Index(r.all.held, r); i >= 0 {
		r.all.held = slices.Delete(r.all.held, i, i+1)
		close(r.released)
	}
}

// IsHeld is false once it has been released, and for nil.
func (r *Reservation) IsHeld() bool {
	if r == nil {
		return false
	}
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	return slices.Contains(r.all.held, r)
}

// Path returns what it covers.
func (r *Reservation) Path() string {
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	return r.path
}

// Wait returns once the reservation has been released.
func (r *Reservation) Wait(ctx context.Context) error { return await(ctx, r.released) }

// Blocking returns a reservation that covers a difference between two trees, or nil. Whoever
// holds one itself heeds only the older ones, so no two wait for each other.
func (all *Reservations) Blocking(ctx context.Context, own *Reservation, before, after manifest.Tree) (*Reservation, error) {
	all.mu.Lock()
	paths := map[*Reservation]string{}
	for _, r := range all.held {
		if r == own {
			break
		}
		paths[r] = r.path
	}
	all.mu.Unlock()
	for r, path := range paths {
		old, err := before.Find(ctx, path)
		if err != nil {
			return nil, err
		}
		next, err := after.Find(ctx, path)
		if err != nil {
			return nil, err
		}
		if old != next {
			return r, nil
		}
	}
	return nil, nil
}
