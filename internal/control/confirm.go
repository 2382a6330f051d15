package control

import (
	"context"
	"errors"
	"sync"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/trust"
)

// A removed node keeps a credential that an old repo.toml accepts, and whoever has its disk can
// have it say that it leads. It can't have the other nodes say so.

// Leadership is the leader's reply to [Leads].
type Leadership struct {
	// Recovered says that a recovery has left this node as the only voter. The other
	// nodes of a repo.toml from before that will never name it.
	Recovered bool `json:"recovered,omitempty"`
}

// A confirmation is a leader that half of a client's origins name.
type confirmation struct {
	// They agree on its address, or its ID, or both. A client may know a node by another address than its peers do.
	address, id string
	witnesses   []string
	// recovered says that there was only the leader's own [Leadership.Recovered] to go by.
	recovered bool
}

// votes are the leader that each node last named.
type votes map[string]confirmation

// count returns the leader that half of the origins name, or nil.
func (v votes) count(origins []string) *confirmation {
	byAddress := map[string][]string{}
	byID := map[string][]string{}
	for _, node := range origins {
		byAddress[v[node].address] = append(byAddress[v[node].address], node)
		byID[v[node].id] = append(byID[v[node].id], node)
	}
	var leader confirmation
	for address, nodes := range byAddress {
		if address != "" && 2*len(nodes) >= len(origins) {
			leader.address = address
			leader.witnesses = nodes
		}
	}
	for id, nodes := range byID {
		if id != "" && 2*len(nodes) >= len(origins) {
			leader.id = id
			leader.witnesses = nodes
		}
	}
	if leader.witnesses == nil {
		return nil
	}
	return &leader
}

// ConfirmLeader waits until half of the client's origins name one leader. Until release is
// called, the client then turns only to those nodes and to the leaders that they name. Two
// confirmations must not overlap.
func (c *Client) ConfirmLeader(ctx context.Context) (release func(), err error) {
	origins := *c.origins.Load()
	leader, err := c.poll(ctx, false, "")
	if err != nil {
		return nil, err
	}
	c.turnTo(leader)
	c.SetOrigins(leader.witnesses)
	return func() { c.SetOrigins(origins) }, nil
}

// turnTo sends the client's next call to a leader, or has it look for one.
func (c *Client) turnTo(leader *confirmation) {
	if leader.address == "" {
		c.leader.Store(nil)
		return
	}
	c.leader.Store(&route{node: leader.address})
}

// poll asks all the origins at once, and returns as soon as half of them agree. So a silent one costs nothing.
// If a node is likely to lead, the others are first asked to endorse it.
func (c *Client) poll(parent context.Context, believeRecovered bool, likely string) (*confirmation, error) {
	origins := *c.origins.Load()
	ctx, done := context.WithTimeout(parent, c.scaled(c.timeout))
	defer done()
	search := c.newLeaderSearch(string(Leads))
	var mu sync.Mutex
	named := votes{}
	var leader *confirmation
	note := func(node string, vote confirmation) {
		mu.Lock()
		defer mu.Unlock()
		if leader != nil {
			return
		}
		named[node] = vote
		leader = named.count(origins)
		if leader == nil && vote.recovered && believeRecovered {
			leader = &vote
		}
		if leader != nil {
			done()
		}
	}
	// A likely leader that has named itself is not asked again until another node has had its say.
	heardOther, hearOther := context.WithCancel(ctx)
	defer hearOther()
	var asking sync.WaitGroup
	for _, node := range origins {
		asking.Go(func() {
			if id := c.idOf(likely); id != "" && node != likely {
				note(node, search.askIfFollows(ctx, node, id))
				hearOther()
			}
			for ; ctx.Err() == nil; search.pause(ctx, shortestPause) {
				vote := search.askWhoLeads(search.attempt(ctx, route{node: node}))
				note(node, vote)
				if node != likely {
					hearOther()
				} else if vote.address == node {
					<-heardOther.Done()
				}
			}
		})
	}
	asking.Wait()
	if cause := context.Cause(parent); cause != nil && !errors.Is(cause, errStalled) {
		return nil, parent.Err()
	}
	if leader == nil {
		return nil, fail.As(fail.ErrUnavailable, "fewer than half of the %d origin nodes in repo.toml name one leader (%v): "+
			"start the others or, if the members have changed, use today's repo.toml", len(origins), search.reason)
	}
	return leader, nil
}

// askWhoLeads returns a node's vote, which is empty if it gives none.
func (s *leaderSearch) askWhoLeads(try *attempt) confirmation {
	var reply Leadership
	err := try.post(string(Leads), noFields(), &reply)
	if err == nil {
		return confirmation{address: try.node, id: s.client.idOf(try.node), recovered: reply.Recovered}
	}
	retry, elsewhere := errors.AsType[*RetryError](err)
	if !elsewhere || try.ctx.Err() != nil {
		return confirmation{}
	}
	s.noteFailure(try, err)
	return confirmation{address: retry.Leader, id: retry.LeaderID}
}

// idOf returns the name in the credential that last answered at an address, or "".
func (c *Client) idOf(node string) string {
	id, _ := c.ids.Load(node)
	name, _ := id.(string)
	return name
}

// A leaderCheck keeps one publish from being decided by a leader that nobody has confirmed.
type leaderCheck struct {
	client *Client
	issuer string             // of its ticket
	early  chan *confirmation // nil unless an early poll's result has yet to be taken
	leader *confirmation
	// likely may be sent a request before it is confirmed. Its answer is believed only after.
	likely *confirmation
}

// checkLeaderEarly polls in the background, so that the answer comes during the upload.
func (c *Client) checkLeaderEarly(ctx context.Context, issuer string, ticket Ticket) *leaderCheck {
	if len(*c.origins.Load()) == 1 {
		return &leaderCheck{client: c, issuer: issuer}
	}
	early := make(chan *confirmation, 1)
	go func() {
		leader, _ := c.poll(ctx, true, issuer) // require polls again, and reports that
		early <- leader
	}()
	return &leaderCheck{client: c, issuer: issuer, early: early, likely: c.predict(issuer, ticket)}
}

// require returns a [RetryError] if the confirmed leader is another node than the attempt's.
func (l *leaderCheck) require(try *attempt) (err error) {
	c := l.client
	if len(*c.origins.Load()) == 1 { // that node has named this one, or is it
		return nil
	}
	if l.early != nil {
		select {
		case l.leader = <-l.early:
		case <-try.ctx.Done():
		}
		l.early = nil
	}
	if c.isAt(l.leader, try.node) {
		return nil
	}
	if l.leader, err = c.poll(try.ctx, true, ""); err != nil {
		return err
	}
	if c.isAt(l.leader, try.node) {
		return nil
	}
	c.turnTo(l.leader)
	return &RetryError{Reason: "the other origin nodes name another leader"}
}

func (c *Client) isAt(leader *confirmation, node string) bool {
	if leader == nil {
		return false
	}
	return node == leader.address || (leader.id != "" && leader.id == c.idOf(node))
}

// checkOutcome holds a leader that has spoken of a recovery to a number that only a recovery's key can sign.
func (l *leaderCheck) checkOutcome(outcome Outcome) error {
	if l.leader != nil && l.leader.recovered && !outcome.Repeated && trust.Epoch(outcome.Version) == 0 {
		return fail.As(fail.ErrCorrupt, "%s says that it has been recovered, yet it gave version %d; use today's repo.toml", l.leader.address, outcome.Version)
	}
	return nil
}
