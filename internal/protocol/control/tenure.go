package control

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A leader that hangs closes no connection. So a publisher whose call is late asks the other nodes who leads,
// and leaves as soon as most name another. Only publishers are in such a hurry. See journal/quick-failover.md.

// watchEvery is the pause after a node has named a leader. One that knows of none holds its reply instead.
const watchEvery = lateAfter / 4

var errReplaced = errors.New("the other origin nodes name another leader")

// A tenure is the time for which a node is taken for the leader. Its end ends the calls that wait for that node.
type tenure struct {
	context.Context
	end      context.CancelFunc
	watching chan struct{} // holds a token while any call watches
}

func (c *Client) tenureOf(node string) *tenure {
	t, known := c.tenures.Load(node)
	if !known {
		ctx, end := context.WithCancel(context.Background())
		t, _ = c.tenures.LoadOrStore(node, &tenure{ctx, end, make(chan struct{}, 1)})
	}
	return t.(*tenure)
}

// watch ends a leader's tenure if it is replaced while ctx lasts. Even if it is not, a search
// that follows starts with open connections, and with the other nodes' doubt.
func (c *Client) watch(ctx context.Context, leader string, t *tenure) {
	if !c.publishes.Load() {
		return
	}
	select {
	case t.watching <- struct{}{}:
		defer func() { <-t.watching }()
	case <-ctx.Done():
		return
	}
	if t.Err() != nil {
		return
	}
	if next := c.awaitSuccessor(ctx, leader); next != nil {
		c.turnTo(next)
		c.tenures.CompareAndDelete(leader, t)
		t.end()
	}
}

// awaitSuccessor returns another leader that most nodes name, or nil when ctx ends.
func (c *Client) awaitSuccessor(ctx context.Context, leader string) (next *vote) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	origins := *c.origins.Load()
	search := c.newLeaderSearch(string(Leads))
	var mu sync.Mutex
	named := votes{}
	note := func(node string, said vote) {
		mu.Lock()
		defer mu.Unlock()
		if ctx.Err() != nil {
			return
		}
		named[node] = said
		if most := named.count(len(origins), false); most != nil && !most.agrees(c.voteFor(leader)) {
			next = most
			found()
		}
	}
	var asking sync.WaitGroup
	for _, node := range origins {
		if node == leader {
			continue
		}
		asking.Go(func() {
			for said := c.canvass.latest(node); ctx.Err() == nil; search.pause(ctx, watchEvery) {
				said = search.askForVote(ctx, node, said.serial)
				note(node, said.vote)
			}
		})
	}
	asking.Wait()
	return next
}

// whenLate calls late, in its own goroutine, whenever lateAfter passes with no call of heard.
// Its context ends at the next such call, or with ctx.
func whenLate(ctx context.Context, late func(context.Context)) (heard func()) {
	var mu sync.Mutex
	inTime := func() {}
	timer := time.AfterFunc(lateAfter, func() {
		overdue, end := context.WithCancel(ctx)
		defer end()
		mu.Lock()
		inTime = end
		mu.Unlock()
		if overdue.Err() == nil {
			late(overdue)
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
	return func() {
		mu.Lock()
		defer mu.Unlock()
		inTime()
		timer.Reset(lateAfter)
	}
}
