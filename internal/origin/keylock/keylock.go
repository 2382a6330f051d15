// Package keylock has a lock for every key, with a wait that can be cancelled.
package keylock

import (
	"context"
	"sync"
)

// A Set takes memory only for the keys that are locked. The zero value is ready.
type Set[K comparable] struct {
	held sync.Map // of channels, which are closed at the unlock
}

// Lock waits until nobody else holds a key.
func (s *Set[K]) Lock(ctx context.Context, key K) (unlock func(), err error) {
	done := make(chan struct{})
	for {
		other, locked := s.held.LoadOrStore(key, done)
		if !locked {
			return func() {
				s.held.Delete(key)
				close(done)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
