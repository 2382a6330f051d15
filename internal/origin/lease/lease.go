// Package lease keeps the objects of an origin node's unfinished work from being
// collected, and limits how much of the disk one publisher's uploads may take.
//
// An object that has just been uploaded or fetched belongs to no version, so the
// collector would free it. A lease in the store prevents that: it protects
// everything that anyone stores, or finds stored, while it is open.
//
// Opening a store lease costs an fsync, so each piece of work (a "job") shares the
// one that is open when it starts. [Table.Rotate] opens the next, and releases
// those whose jobs have finished or been abandoned. So an upload's bytes stay for
// as long as any older job does.
package lease

import (
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/store"
)

const (
	// followerTimeout is how long a follower keeps an upload that the leader no
	// longer renews. It gives the publisher time to find a new leader.
	followerTimeout = 30 * time.Second
	// With more than manyJobs, every idle job ends after followerTimeout.
	manyJobs = 10_000
)

// A Table records which jobs need which of a store's leases. It is safe for concurrent use.
type Table struct {
	store       *store.Store
	free        func() (uint64, error) // the bytes left on the store's disk
	idleTimeout time.Duration          // after which a job counts as abandoned

	mu      sync.Mutex
	current string            // the lease that new jobs get
	jobs    map[string]*job   // by name
	usage   map[string]*usage // by lease
	refused map[string]bool   // the publishers that have found no room since the last rotation
}

// A job is an upload or a fetch. It may be made of many calls, with pauses between them.
type job struct {
	lease    string
	own      bool // false if it is done only on the leader's behalf
	calls    int  // under way now
	began    time.Time
	lastUsed time.Time
	done     bool
	bytes    uint64 // received so far
}

// Open returns the table for a store. Jobs may idle for a quarter of the
// retention, within limits. free measures the store's disk.
func Open(s *store.Store, retention time.Duration, free func() (uint64, error)) (*Table, error) {
	t := &Table{
		store:       s,
		free:        free,
		idleTimeout: min(max(retention/4, 10*time.Second), time.Hour),
		jobs:        map[string]*job{},
		usage:       map[string]*usage{},
		refused:     map[string]bool{},
	}
	for _, name := range s.Leases() { // a job that a restart cut off may be resumed
		t.jobs[name] = &job{own: true, lease: name, began: time.Now(), lastUsed: time.Now()}
		t.current = name
		t.usage[name] = newUsage()
	}
	if t.current == "" {
		return t, t.Rotate(time.Now())
	}
	return t, nil // with no write, so that a node starts on a full disk
}

// Use begins or resumes the named job, whose objects are then kept until it is
// dropped or abandoned. Call pause when this call's part of the job ends.
func (t *Table) Use(name string) (pause func()) { return t.begin(name, true) }

// UseForLeader is Use for a follower's copy of the leader's upload, which ends
// soon unless it is renewed.
func (t *Table) UseForLeader(name string) (pause func()) { return t.begin(name, false) }

// UseOnce begins a job that ends for good when release is called.
func (t *Table) UseOnce() (release func()) {
	name := "once-" + rand.Text()
	pause := t.Use(name)
	t.Drop(name)
	return pause
}

func (t *Table) begin(name string, own bool) (pause func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	j := t.jobs[name]
	if j == nil {
		j = &job{lease: t.current, began: time.Now()}
		t.jobs[name] = j
	}
	j.calls++
	j.own = j.own || own
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		j.calls--
		j.lastUsed = time.Now()
	}
}

// Unfinished reports whether the named job is this node's own, and may go on.
func (t *Table) Unfinished(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	j := t.jobs[name]
	return j != nil && j.own && (!j.done || j.calls > 0)
}

// Renew records that the leader is still keeping the named uploads.
func (t *Table) Renew(names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range names {
		if j := t.jobs[name]; j != nil && !j.own {
			j.lastUsed = time.Now()
		}
	}
}

// InUse reports whether any job has a call under way.
func (t *Table) InUse() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, j := range t.jobs {
		if j.calls > 0 {
			return true
		}
	}
	return false
}

// Drop ends the named job, once its calls under way have ended.
func (t *Table) Drop(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if j := t.jobs[name]; j != nil {
		j.done = true
	}
}

// Evict drops an upload that didn't fit on the disk, and has the next rotation
// release the leases that keep its bytes.
func (t *Table) Evict(upload string) {
	t.Drop(upload)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refused[publisherOf(upload)] = true
}

// Rotate opens a new lease, and releases the others that no job needs. Calls
// must not overlap.
func (t *Table) Rotate(now time.Time) error {
	next := "work-" + rand.Text()
	err := t.store.Lease(next)

	t.mu.Lock()
	if err == nil {
		t.current = next
		t.usage[next] = newUsage()
	}
	needed := t.expireJobs(now)
	t.expireUsage(needed, now)
	clear(t.refused)
	t.mu.Unlock()

	for _, name := range t.store.Leases() {
		if !needed[name] {
			err = errors.Join(err, t.store.Release(name))
		}
	}
	return err
}

// expireJobs forgets the jobs that are over, and returns the leases that the rest need. It needs mu.
func (t *Table) expireJobs(now time.Time) (needed map[string]bool) {
	needed = map[string]bool{t.current: true}
	diskFull := len(t.refused) > 0
	for name, j := range t.jobs {
		// On a full disk, the refused publisher's jobs and the old ones move to the new
		// lease, and so lose what they have stored. That costs only time, since a tree
		// that lacks an object can't be pinned.
		old := now.Sub(j.began) > t.idleTimeout
		if t.refused[publisherOf(name)] || (diskFull && old) {
			j.lease = t.current
			j.began = now
			j.done = j.done || j.calls == 0
		}

		timeout := t.idleTimeout
		if !j.own || diskFull || len(t.jobs) > manyJobs {
			timeout = min(timeout, followerTimeout)
		}
		abandoned := now.Sub(j.lastUsed) > timeout
		if j.calls == 0 && (j.done || abandoned) {
			delete(t.jobs, name)
		} else {
			needed[j.lease] = true
		}
	}
	return needed
}
