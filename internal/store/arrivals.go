package store

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// Await returns once the store has an object, or with the context's error.
func (t *entryTable) Await(ctx context.Context, id object.ID) error {
	arrived := make(chan object.ID, 1)
	if err := t.Notify(id, arrived); err != nil || len(arrived) > 0 {
		return err
	}
	select {
	case <-arrived:
		return nil
	case <-ctx.Done():
		t.StopNotifying([]object.ID{id}, arrived)
		return ctx.Err()
	}
}

// Notify sends id once the store has that object, which may be at once. The channel must have room for
// every id that it is owed. A relay waits for thousands of objects, and a goroutine for each would fill its memory.
func (t *entryTable) Notify(id object.ID, arrived chan<- object.ID) error {
	found, err := t.index.Get(id)
	if err == nil && !readable(found.Entry) {
		t.mu.Lock()
		defer t.mu.Unlock()
		found, err = t.index.Refresh(found)
	}
	switch {
	case err != nil:
	case readable(found.Entry):
		arrived <- id
	default:
		t.arrivals[id] = append(t.arrivals[id], arrived)
	}
	return err
}

// StopNotifying ends what Notify began for some objects, unless they have arrived.
func (t *entryTable) StopNotifying(ids []object.ID, arrived chan<- object.ID) {
	if len(ids) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range ids {
		t.arrivals[id] = slices.DeleteFunc(t.arrivals[id], func(other chan<- object.ID) bool { return other == arrived })
		if len(t.arrivals[id]) == 0 {
			delete(t.arrivals, id)
		}
	}
}

// announce tells those who wait for an object. The caller holds mu.
func (t *entryTable) announce(id object.ID) {
	waiting := t.arrivals[id]
	delete(t.arrivals, id)
	for _, arrived := range waiting {
		arrived <- id
	}
}
