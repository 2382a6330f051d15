package cache

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// maxUses is how many rounds of the main queue an object can save up for.
	maxUses = 3
	// An object that was read ahead waits up to unsentGrace for its reader.
	unsentGrace = time.Minute
)

// entry is an object on disk. With its place in a map it takes about 150 bytes.
// It has no pointer, since a redirector's requests wait while the garbage collector marks. See journal/redirector-speed.md.
type entry struct {
	id   object.ID
	cost int64
	// ahead is when it came, in Unix nanoseconds, if it was read ahead of a download that has yet to reach it.
	ahead int64
	// serial tells it from any earlier or later entry of the same object.
	serial uint64
	// older and newer are its neighbours in its queue.
	older, newer place
	queue        queue
	uses         int8
	node         bool // of a manifest
}

// A place is an index of [policy.entries].
type place = int32

// A queue is a ring of entries. Its number is also the place of an empty entry, which lies between its newest and its oldest.
type queue = place

const (
	probation queue = iota
	proven
	nodes
	queues
)

// policy chooses what to drop. It has no lock and no disk.
//
// Content follows S3-FIFO (Yang and others, SOSP 2023): it starts on probation, in a tenth of
// the room, and is proven only if it is asked for again. So a run through the whole
// tree pushes out nothing that is popular. See journal/cache.md for what that gains over LRU.
//
// Nodes may keep a share of the room, since no file can be found without them.
type policy struct {
	places     map[object.ID]place
	entries    []entry
	vacant     []place
	costs      [queues]int64
	added      uint64
	nodeTenths int64 // their share of the room
	// dropped is what lately left probation unused.
	dropped *simplelru.LRU[object.ID, struct{}]
}

func newPolicy(nodeTenths int64) *policy {
	dropped, _ := simplelru.NewLRU[object.ID, struct{}](1<<31-1, nil) // fails only for a size below 1
	p := &policy{places: map[object.ID]place{}, dropped: dropped, nodeTenths: nodeTenths}
	for q := range queues {
		p.entries = append(p.entries, entry{older: q, newer: q})
	}
	return p
}

func (p *policy) cost() int64 { return p.costs[probation] + p.costs[proven] + p.costs[nodes] }

// find returns nil, or an entry that is good until the policy next changes.
func (p *policy) find(id object.ID) *entry {
	if at, found := p.places[id]; found {
		return &p.entries[at]
	}
	return nil
}

// add takes a new entry. One that has proved itself, as by being on disk at the start, skips probation.
func (p *policy) add(e entry, proved bool) {
	p.remove(e.id)
	if len(p.vacant) == 0 {
		p.vacant, p.entries = append(p.vacant, place(len(p.entries))), append(p.entries, entry{})
	}
	at := p.vacant[len(p.vacant)-1]
	p.added++
	e.serial = p.added
	p.vacant, p.entries[at], p.places[e.id] = p.vacant[:len(p.vacant)-1], e, at
	switch {
	case e.node:
		p.link(at, nodes)
	case p.dropped.Remove(e.id) || proved:
		p.link(at, proven)
	default:
		p.link(at, probation)
	}
}

// use counts a request for an object, if it has an entry.
func (p *policy) use(id object.ID) {
	at, found := p.places[id]
	if !found {
		return
	}
	e := &p.entries[at]
	e.uses = min(e.uses+1, maxUses)
	if e.node {
		p.move(at, nodes)
	}
}

// move makes an entry the newest of a queue.
func (p *policy) move(at place, to queue) {
	p.unlink(at)
	p.link(at, to)
}

func (p *policy) link(at place, to queue) {
	e := &p.entries[at]
	e.queue, e.older, e.newer = to, p.entries[to].older, to
	p.entries[e.older].newer, p.entries[to].older = at, at
	p.costs[to] += e.cost
}

func (p *policy) unlink(at place) {
	e := &p.entries[at]
	p.entries[e.older].newer, p.entries[e.newer].older = e.newer, e.older
	p.costs[e.queue] -= e.cost
}

func (p *policy) remove(id object.ID) {
	if at, found := p.places[id]; found {
		p.unlink(at)
		p.vacant = append(p.vacant, at)
		delete(p.places, id)
	}
}

// newestNodes returns the nodes, with the last to be used first.
func (p *policy) newestNodes() (ids []object.ID) {
	for at := p.entries[nodes].older; at != nodes; at = p.entries[at].older {
		ids = append(ids, p.entries[at].id)
	}
	return ids
}

// evict removes the entry that is least worth keeping. There must be one.
func (p *policy) evict(now time.Time) entry {
	var passed int64 // the bytes on probation that have been passed over, since they wait for a reader
	for {
		from := p.overfull(passed)
		at := p.entries[from].newer
		switch e := &p.entries[at]; {
		case from == probation && now.Sub(time.Unix(0, e.ahead)) < unsentGrace && passed < p.costs[probation] && p.costs[probation] <= p.cost()/2:
			passed += e.cost
			p.move(at, probation)
		case from == probation && e.uses > 1: // the first use is the one that brought it
			e.uses -= 2
			p.move(at, proven)
		case from == proven && e.uses > 0:
			e.uses--
			p.move(at, proven)
		default:
			p.remove(e.id)
			if from == probation {
				p.remember(e.id)
			}
			return *e
		}
	}
}

// overfull returns the queue that must give up its oldest entry, when so many bytes on probation must stay.
func (p *policy) overfull(passed int64) queue {
	tenth := p.cost() / 10
	if p.costs[nodes] > p.nodeTenths*tenth {
		return nodes
	}
	if p.costs[proven] == 0 {
		return probation
	}
	if p.costs[probation] > max(tenth, passed) {
		return probation
	}
	return proven
}

func (p *policy) remember(id object.ID) {
	p.dropped.Add(id, struct{}{})
	for p.dropped.Len() > len(p.places) {
		p.dropped.RemoveOldest()
	}
}
