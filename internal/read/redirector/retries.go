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
	// A client that has been sent nowhere for absentAfter may have been using another redirector.
	absentAfter = time.Second
	// Behind a proxy, each of a run's first carefulRun packages waits for a probe. All of a long run's would slow its install.
	carefulRun = 16
	// The tables have 64 and 32 bytes a slot. A newcomer takes the slot of whatever has the same hash.
	redirectSlots = 1 << 18
	clientSlots   = 1 << 16
)

// retries remembers recent redirects, to notice a client that comes back.
type retries struct {
	seed maphash.Seed
	// The tables' times count from began, and their mirrors are numbers, so that the garbage collector needn't read them.
	began   time.Time
	mirrors *pool.Pool

	mu        sync.Mutex
	redirects []redirectSlot
	clients   []clientSlot
}

type clientSlot struct {
	// key is the client that was last redirected, at a time, and run counts its redirects since it was absent.
	key peers.Key
	at  time.Duration
	run int
	// paidUntil is when all the slot's retries will have been forgiven.
	paidUntil time.Duration
}

type redirect struct {
	holder pool.Holder
	sum    object.ID
	at     time.Time
}

type redirectSlot struct {
	hash, mirror, version uint64
	sum                   object.ID
	at                    time.Duration
}

func newRetries(mirrors *pool.Pool) *retries {
	return &retries{
		seed: maphash.MakeSeed(), began: time.Now(), mirrors: mirrors,
		redirects: make([]redirectSlot, redirectSlots), clients: make([]clientSlot, clientSlots),
	}
}

func (rs *retries) hash(client peers.Key, path string) uint64 {
	return maphash.String(rs.seed, path) ^ uint64(client)
}

func (rs *retries) note(client peers.Key, path string, r redirect) {
	hash, at := rs.hash(client, path), r.at.Sub(rs.began)
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.redirects[hash%redirectSlots] = redirectSlot{hash, r.holder.Number, r.holder.Version, r.sum, at}
	slot := &rs.clients[client%clientSlots]
	slot.key, slot.at, slot.run = client, at, slot.runOf(client, at)+1
}

func (s *clientSlot) runOf(client peers.Key, now time.Duration) int {
	if s.key != client || now-s.at > absentAfter {
		return 0
	}
	return s.run
}

// run counts the packages for which a client has just been redirected here, one after another.
func (rs *retries) run(client peers.Key) int {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.clients[client%clientSlots].runOf(client, time.Since(rs.began))
}

// last returns where a client was lately sent for a path, if that server is still listed.
func (rs *retries) last(client peers.Key, path string) (_ redirect, found bool) {
	hash := rs.hash(client, path)
	rs.mu.Lock()
	slot := rs.redirects[hash%redirectSlots]
	rs.mu.Unlock()
	if slot.hash != hash || time.Since(rs.began)-slot.at >= retryWithin {
		return redirect{}, false
	}
	mirror := rs.mirrors.Find(slot.mirror)
	return redirect{pool.Holder{Mirror: mirror, Version: slot.version}, slot.sum, rs.began.Add(slot.at)}, mirror != nil
}

// isFailure reports whether a client that has come back should be served here.
func (rs *retries) isFailure(client peers.Key, earlier redirect) bool {
	if earlier.holder.FailedSince(earlier.at) {
		return true
	}
	now := time.Since(rs.began)
	rs.mu.Lock()
	defer rs.mu.Unlock()
	paid := &rs.clients[client%clientSlots].paidUntil
	owed := max(*paid-now, 0)
	if time.Since(earlier.at) > quickRetry || owed >= freeRetries*retryEvery {
		return false
	}
	*paid = now + owed + retryEvery
	return true
}
