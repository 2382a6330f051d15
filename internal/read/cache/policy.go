package cache

import (
	"container/list"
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

// entry is an object on disk. With its places in a map and a list it takes about 200 bytes.
type entry struct {
	id   object.ID
	cost int64
	node bool // of a manifest
	uses int
	// ahead is when it came, if it was read ahead of a download that has yet to reach it.
	ahead time.Time
	queue *queue
	place *list.Element
}

// queue is entries, oldest first.
type queue struct {
	entries list.List
	cost    int64
}

func (q *queue) oldest() *entry { return q.entries.Front().Value.(*entry) }

// policy chooses what to drop. It has no lock and no disk.
//
// Content follows S3-FIFO (Yang and others, SOSP 2023): it starts on probation, in a tenth of
// the room, and enters the main queue only if it is asked for again. So a run through the whole
// tree pushes out nothing that is popular. See journal/cache.md for what that gains over LRU.
//
// Nodes may keep a share of the room, by default a tenth, since no file can be found without them.
type policy struct {
	entries                map[object.ID]*entry
	probation, main, nodes queue
	nodeTenths             int64 // their share of the room; it doesn't change once the cache is open
	// dropped is what lately left probation unused.
	dropped *simplelru.LRU[object.ID, struct{}]
}

func newPolicy() *policy {
	dropped, _ := simplelru.NewLRU[object.ID, struct{}](1<<31-1, nil) // fails only for a size below 1
	return &policy{entries: map[object.ID]*entry{}, dropped: dropped, nodeTenths: 1}
}

func (p *policy) cost() int64 { return p.probation.cost + p.main.cost + p.nodes.cost }

// add takes a new entry. One that is proven, as by being on disk at the start, skips probation.
func (p *policy) add(e *entry, proven bool) {
	p.entries[e.id] = e
	switch {
	case e.node:
		p.move(e, &p.nodes)
	case p.dropped.Remove(e.id) || proven:
		p.move(e, &p.main)
	default:
		p.move(e, &p.probation)
	}
}

// use counts a request for an entry.
func (p *policy) use(e *entry) {
	e.uses = min(e.uses+1, maxUses)
	if e.node {
		p.nodes.entries.MoveToBack(e.place)
	}
}

// move puts an entry at the end of a queue, or of none.
func (p *policy) move(e *entry, to *queue) {
	if e.queue != nil {
		e.queue.entries.Remove(e.place)
		e.queue.cost -= e.cost
	}
	e.queue = to
	if to != nil {
		e.place = to.entries.PushBack(e)
		to.cost += e.cost
	}
}

func (p *policy) remove(e *entry) {
	p.move(e, nil)
	delete(p.entries, e.id)
}

// evict removes the entry that is least worth keeping. There must be one.
func (p *policy) evict(now time.Time) *entry {
	for {
		from := p.overfull(now)
		e := from.oldest()
		switch {
		case from == &p.probation && e.uses > 1: // the first use is the one that brought it
			e.uses -= 2
			p.move(e, &p.main)
		case from == &p.main && e.uses > 0:
			e.uses--
			p.move(e, &p.main)
		default:
			p.remove(e)
			if from == &p.probation {
				p.remember(e.id)
			}
			return e
		}
	}
}

// overfull returns the queue that must give up its oldest entry.
func (p *policy) overfull(now time.Time) *queue {
	tenth := p.cost() / 10
	if p.nodes.cost > p.nodeTenths*tenth {
		return &p.nodes
	}
	if p.main.cost == 0 {
		return &p.probation
	}
	share := tenth
	if p.probation.cost > 0 && now.Sub(p.probation.oldest().ahead) < unsentGrace {
		share = 5 * tenth
	}
	if p.probation.cost > share {
		return &p.probation
	}
	return &p.main
}

func (p *policy) remember(id object.ID) {
	p.dropped.Add(id, struct{}{})
	for p.dropped.Len() > len(p.entries) {
		p.dropped.RemoveOldest()
	}
}
