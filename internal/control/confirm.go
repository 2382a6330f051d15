package control

import (
	"context"
	"errors"
	"sync"

	"github.com/harborline/slipway/internal/fail"
)

// A removed node keeps a credential that an old repo.toml accepts, and whoever has its disk can
// have it say that it leads. It can't have the other nodes say so.

// ConfirmLeader waits until half of the client's origins name one leader. Until release is
// called, the client then turns only to those nodes and to the leaders that they name. Two
// confirmations must not overlap.
func (c *Client) ConfirmLeader(ctx context.Context) (release func(), err error) {
	origins := *c.origins.Load()
	witnesses, err := c.confirmLeader(ctx)
	if err != nil {
		return nil, err
	}
	c.SetOrigins(witnesses)
	return func() { c.SetOrigins(origins) }, nil
}

// confirmLeader turns the client to a leader that half of its origins name, and returns those.
func (c *Client) confirmLeader(parent context.Context) (witnesses []string, _ error) {
	origins := *c.origins.Load()
	ctx, done := context.WithTimeout(parent, c.scaled(c.timeout))
	defer done()
	search := c.newLeaderSearch(string(Leads))
	var mu sync.Mutex
	named := map[string]string{} // the leader that each node last named
	var leader string
	note := func(node, names string) {
		mu.Lock()
		defer mu.Unlock()
		named[node] = names
		var agreeing []string
		for _, other := range origins {
			if names != "" && named[other] == names {
				agreeing = append(agreeing, other)
			}
		}
		if leader == "" && 2*len(agreeing) >= len(origins) {
			leader = names
			witnesses = agreeing
			done()
		}
	}
	var asking sync.WaitGroup
	for _, node := range origins {
		asking.Go(func() {
			for ; ctx.Err() == nil; search.pause(ctx) {
				try := search.attempt(ctx, route{node: node})
				err := try.post(string(Leads), noFields(), &None{})
				if retry, elsewhere := errors.AsType[*RetryError](err); elsewhere && ctx.Err() == nil {
					search.noteFailure(try, err)
					note(node, retry.Leader)
				} else if err == nil {
					note(node, node)
				}
			}
		})
	}
	asking.Wait()
	switch {
	case parent.Err() != nil:
		return nil, parent.Err()
	case leader == "":
		return nil, fail.As(fail.ErrUnavailable, "fewer than half of the %d origin nodes in repo.toml name one leader (%v): "+
			"start the others or, if the members have changed, use today's repo.toml", len(origins), search.reason)
	}
	c.leader.Store(&route{node: leader})
	return witnesses, nil
}
