package overlap

import "github.com/harborline/slipway/internal/format/object"

// recent is a map that keeps its last two generations of keys.
type recent[V any] struct {
	limit        int // of a generation
	generation   int
	newer, older map[object.ID]V
}

func newRecent[V any](limit int) recent[V] {
	return recent[V]{limit: limit, generation: 2, newer: map[object.ID]V{}} // so that it doesn't hold generation 0
}

func (r *recent[V]) holds(generation int) bool { return generation >= r.generation-1 }

func (r *recent[V]) get(id object.ID) (V, bool) {
	if v, ok := r.newer[id]; ok {
		return v, true
	}
	v, ok := r.older[id]
	return v, ok
}

func (r *recent[V]) put(id object.ID, v V) {
	if len(r.newer) >= r.limit {
		r.older, r.newer = r.newer, map[object.ID]V{}
		r.generation++
	}
	r.newer[id] = v
}
