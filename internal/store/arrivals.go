package store

import (
	"context"

	"github.com/harborline/slipway/internal/format/object"
)

// arrival is an object that someone awaits.
type arrival struct {
	done    chan struct{}
	waiters int
}

// Await returns once the store has an object, or with the context's error.
func (t *entryTable) Await(ctx context.Context, id object.ID) error {
	found, err := t.index.Get(id)
	if err != nil {
		return err
	}
	if readable(found.Entry) {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	found, err = t.index.Refresh(found)
	if err != nil {
		return err
	}
	if readable(found.Entry) {
		return nil
	}
	a := t.arrivals[id]
	if a == nil {
		a = &arrival{done: make(chan struct{})}
		t.arrivals[id] = a
	}
	a.waiters++
	t.mu.Unlock()
	select {
	case <-a.done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	t.mu.Lock()
	a.waiters--
	if a.waiters == 0 && t.arrivals[id] == a {
		delete(t.arrivals, id)
	}
	return err
}
