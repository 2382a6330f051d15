package catalog

import (
	"maps"
	"slices"
	"sync"
)

// A queue holds the changes that wait for a sync. One by one, each would wait
// for all the others' syncs, and a slow disk would spend half its time on its owner's probes.
type queue struct {
	mu      sync.Mutex
	changes []*change
}

type change struct {
	values map[string][]byte
	saved  bool // guarded by the catalog's writing
}

func (q *queue) add(values map[string][]byte) *change {
	q.mu.Lock()
	defer q.mu.Unlock()
	c := &change{values: values}
	q.changes = append(q.changes, c)
	return c
}

// takeWith empties the queue, unless a change has been taken before, by a write that failed.
func (q *queue) takeWith(own *change) (group []*change) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if slices.Contains(q.changes, own) {
		group, q.changes = q.changes, nil
	}
	return group
}

func merge(group []*change) map[string][]byte {
	values := map[string][]byte{}
	for _, c := range group {
		maps.Copy(values, c.values)
	}
	return values
}
