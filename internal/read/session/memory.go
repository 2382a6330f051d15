package session

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// What one session keeps in memory, at most.
const (
	recentBytes  = 48 << 20
	decodedBytes = 32 << 20
)

// memory holds objects that match their hashes. It says nothing of which version has them.
type memory struct {
	recent *recent
	atHand *manifest.Cache // decodes from recent, and never waits for a server
}

func newMemory() *memory {
	recent := newRecent(recentBytes)
	return &memory{recent, manifest.NewCache(recent, decodedBytes)}
}

// recent holds the objects last fetched ahead of their use.
type recent struct {
	mu      sync.Mutex
	objects *simplelru.LRU[object.ID, object.Object]
	room    int
}

// notAtHand is the error for an object that would have to be fetched.
type notAtHand object.ID

func (n notAtHand) Error() string { return "object " + object.ID(n).String() + " is not at hand" }

func newRecent(bytes int) *recent {
	objects, _ := simplelru.NewLRU[object.ID, object.Object](math.MaxInt, nil) // fails only for a size below 1
	return &recent{objects: objects, room: bytes}
}

func (r *recent) get(id object.ID) (object.Object, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.objects.Get(id)
}

func (r *recent) has(id object.ID) bool {
	_, ok := r.get(id)
	return ok
}

func (r *recent) Get(_ context.Context, id object.ID) (object.Object, error) {
	o, ok := r.get(id)
	if !ok {
		return o, notAtHand(id)
	}
	return o, nil
}

func (r *recent) add(o object.Object) {
	const bookkeeping = 256
	o.Codec = object.Raw
	o.Data = o.Plain // lets the compressed copy go
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.objects.Contains(o.ID) {
		return
	}
	r.objects.Add(o.ID, o)
	for r.room -= bookkeeping + o.Size; r.room < 0; {
		_, oldest, _ := r.objects.RemoveOldest()
		r.room += bookkeeping + oldest.Size
	}
}
