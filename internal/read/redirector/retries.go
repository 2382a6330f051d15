package redirector

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/pool"
)

const (
	// A client that asks for a package again within retryWithin may have been failed by its mirror. Within quickRetry it probably was.
	retryWithin = 2 * time.Minute
	quickRetry  = 5 * time.Second
	// Machines that share an address also ask again. So a client is taken at its word freeRetries times, and then once each retryEvery.
	freeRetries = 8
	retryEvery  = 10 * time.Second
	// The tables have 80 and 24 bytes a slot. A newcomer takes the slot of whatever has the same hash.
	redirectSlots = 1 << 18
	clientSlots   = 1 << 16
)

// retries remembers recent redirects, to notice a client that comes back.
type retries struct {
	seed maphash.Seed

	mu        sync.Mutex
	redirects []redirectSlot
	// paidUntil has, for each client, when all its retries will have been forgiven.
	paidUntil []time.Time
}

type redirect struct {
	holder pool.Holder
	sum    object.ID
	at     time.Time
}

type redirectSlot struct {
	hash uint64
	redirect
}

func newRetries() *retries {
	return &retries{seed: maphash.MakeSeed(), redirects: make([]redirectSlot, redirectSlots), paidUntil: make([]time.Time, clientSlots)}
}

func (rs *retries) hash(client peers.Key, path string) uint64 {
	return maphash.String(rs.seed, path) ^ uint64(client)
}

func (rs *retries) note(client peers.Key, path string, r redirect) {
	hash := rs.hash(client, path)
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.redirects[hash%redirectSlots] = redirectSlot{hash, r}
}

// last returns where a client was lately sent for a path.
func (rs *retries) last(client peers.Key, path string) (_ redirect, found bool) {
	hash := rs.hash(client, path)
	rs.mu.Lock()
	defer rs.mu.Unlock()
	slot := rs.redirects[hash%redirectSlots]
	return slot.redirect, slot.hash == hash && time.Since(slot.at) < retryWithin
}

// isFailure reports whether a client that has come back should be served here.
func (rs *retries) isFailure(client peers.Key, earlier redirect) bool {
	if earlier.holder.FailedSince(earlier.at) {
		return true
	}
	now := time.Now()
	rs.mu.Lock()
	defer rs.mu.Unlock()
	paid := &rs.paidUntil[client%clientSlots]
	owed := max(paid.Sub(now), 0)
	if now.Sub(earlier.at) > quickRetry || owed >= freeRetries*retryEvery {
		return false
	}
	*paid = now.Add(owed + retryEvery)
	return true
}
