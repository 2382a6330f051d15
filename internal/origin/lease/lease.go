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
// as long as any older job does. On a full disk the older jobs move to the new lease,
// and take their objects with them as far as [Table.NoteObjects] has listed those.
package lease

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

const (
	// followerTimeout is how long a follower keeps an upload that the leader no
	// longer renews. It gives the publisher time to find a new leader.
	followerTimeout = 30 * time.Second
	// takedownTimeout is how long an idle job holds a takedown up. The leader's and then
	// a follower's fit in the minute that the admin waits.
	takedownTimeout = 15 * time.Second
	// With more than manyJobs, every idle job ends after followerTimeout.
	manyJobs = 10_000
	// maxNoted bounds the objects that are listed for one publisher's uploads, at 8 MiB of IDs.
	maxNoted = 1 << 18
)

// A Table records which jobs need which of a store's leases. It is safe for concurrent use.
type Table struct {
	store       *store.Store
	free        func() (uint64, error) // the bytes left on the store's disk
	idleTimeout time.Duration          // after which a job counts as abandoned

	saving sync.Mutex
	saved  map[string]uint64 // see [Table.SaveUsage]

	mu      sync.Mutex
	current string            // the lease that new jobs get
	jobs    map[string]*job   // by name
	usage   map[string]*usage // by lease
	refused map[string]bool   // the publishers that have found no room since the last rotation
	noted   map[string]int    // how many objects each publisher's jobs list
}

// A job is an upload or a fetch. It may be made of many calls, with pauses between them.
type job struct {
	lease    string
	own      bool // false if it is done only on the leader's behalf
	calls    int  // under way now
	began    time.Time
	lastUsed time.Time
	alive    time.Time // when its publisher last said that it is still at work
	done     bool
	bytes    uint64 // received so far

	objects  []object.ID // see [Table.NoteObjects]
	unlisted bool        // it has had too many to list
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
		noted:       map[string]int{},
	}
	if err := t.loadUsage(); err != nil {
		return nil, fmt.Errorf("read what the publishers hold: %w", err)
	}
	for _, name := range s.Leases() { // a job that a restart cut off may be resumed
		t.jobs[name] = &job{own: true, lease: name, began: time.Now(), lastUsed: time.Now()}
		t.current = name
		t.usage[name] = newUsage()
		maps.Copy(t.usage[name].bytes, t.saved)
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

// NoteObjects lists objects that an upload which is in use is about to store or look for.
func (t *Table) NoteObjects(upload string, ids ...object.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	j := t.jobs[upload]
	publisher := PublisherOf(upload)
	if j.unlisted {
		return
	}
	if t.noted[publisher]+len(ids) > maxNoted {
		t.unlist(upload, j)
		return
	}
	j.objects = append(j.objects, ids...)
	t.noted[publisher] += len(ids)
}

// unlist gives up a job's list of objects. It needs mu.
func (t *Table) unlist(name string, j *job) {
	t.noted[PublisherOf(name)] -= len(j.objects)
	j.objects = nil
	j.unlisted = true
}

// Unfinished reports whether the named job is this node's own, and may go on.
func (t *Table) Unfinished(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	j := t.jobs[name]
	return j != nil && j.unfinished()
}

func (j *job) unfinished() bool { return j.own && (!j.done || j.calls > 0) }

// Largest names up to so many of the unfinished uploads, by the bytes that they have stored.
func (t *Table) Largest(limit int) (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, j := range t.jobs {
		if j.unfinished() && j.bytes > 0 {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(t.jobs[b].bytes, t.jobs[a].bytes) })
	return names[:min(len(names), limit)]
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

// KeepAlive keeps an idle upload from counting as abandoned, except while a takedown or a full disk waits for it.
func (t *Table) KeepAlive(upload string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if j := t.jobs[upload]; j != nil {
		j.alive = time.Now()
	}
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
	t.refused[PublisherOf(upload)] = true
	t.mu.Unlock()
	_ = t.SaveUsage() // the next rotation tries again, and reports
}

// Rotate opens a new lease, and releases the others that no job needs. Calls
// must not overlap.
func (t *Table) Rotate(now time.Time) error {
	next := "work-" + rand.Text()
	err := t.store.Lease(next)
	takedownWaits := !t.store.Complied()

	t.mu.Lock()
	if err == nil {
		t.current = next
		t.usage[next] = newUsage()
	}
	needed, moved := t.expireJobs(now, takedownWaits)
	t.expireUsage(needed, now)
	clear(t.refused)
	t.mu.Unlock()

	for _, id := range moved {
		_, _ = t.store.Has(id) // which puts it under the new lease; if it is lost, its publish says so
	}
	for _, name := range t.store.Leases() {
		if !needed[name] {
			err = errors.Join(err, t.store.Release(name))
		}
	}
	return errors.Join(err, t.SaveUsage())
}

// expireJobs forgets the jobs that are over. It returns the leases that the rest
// need, and the objects that must move to the current one. It needs mu.
//
// Any upload may hold a piece of a file that has been taken down. So while a takedown waits, an idle one
// soon ends: if its publisher comes back, that costs only the upload.
func (t *Table) expireJobs(now time.Time, takedownWaits bool) (needed map[string]bool, moved []object.ID) {
	needed = map[string]bool{t.current: true}
	diskFull := len(t.refused) > 0
	var mostRefused uint64
	for publisher := range t.refused {
		mostRefused = max(mostRefused, t.held(publisher))
	}
	for name, j := range t.jobs {
		publisher := PublisherOf(name)
		idle := now.Sub(j.lastUsed)
		old := now.Sub(j.began) > t.idleTimeout
		timeout := t.idleTimeout
		if takedownWaits {
			timeout = min(timeout, takedownTimeout)
		}
		if !j.own || len(t.jobs) > manyJobs {
			timeout = min(timeout, followerTimeout)
		}
		switch {
		case !diskFull:
		case !t.refused[publisher] && len(j.objects) > 0 && t.held(publisher) < mostRefused:
			// Another publisher filled the disk, so this one loses nothing.
			if j.lease != t.current && (old || j.calls == 0) && !j.done {
				j.lease = t.current
				j.began = now
				t.usage[t.current].bytes[publisher] += j.bytes
				moved = append(moved, j.objects...)
			}
		case t.refused[publisher] || old:
			// The job loses what it has stored. A tree that lacks an object can't get a ref.
			j.lease = t.current
			j.began = now
			j.done = j.done || j.calls == 0
		default:
			timeout = min(timeout, followerTimeout)
		}

		if !takedownWaits && !diskFull {
			idle = min(idle, now.Sub(j.alive))
		}
		if j.calls == 0 && (j.done || idle > timeout) {
			t.unlist(name, j)
			delete(t.jobs, name)
		} else {
			needed[j.lease] = true
		}
	}
	return needed, moved
}
