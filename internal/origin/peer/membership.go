package peer

import (
	"context"
	"sync/atomic"

	"github.com/harborline/slipway/internal/origin/consensus"
)

// Log is the part of [consensus.Node] that says who the members are.
type Log interface {
	Status() consensus.Status
	Changed() <-chan struct{}
}

// Membership is what a node knows of its cluster. It is safe for concurrent use.
type Membership struct {
	// Self is this node's ID.
	Self     uint64
	log      Log
	clients  *Clients
	status   atomic.Pointer[consensus.Status]
	followed atomic.Uint64
}

// NewMembership returns a view of the log's members, which keeps clients up to date.
func NewMembership(log Log, clients *Clients) *Membership {
	m := &Membership{Self: clients.self, log: log, clients: clients}
	m.Refresh()
	return m
}

// Refresh reads the log's status again. The node calls it whenever that changes.
func (m *Membership) Refresh() consensus.Status {
	status := m.log.Status()
	m.status.Store(&status)
	if id := status.Leader.ID; id != 0 && id != m.Self {
		m.followed.Store(id)
	}
	m.clients.Update(status)
	return status
}

// Status returns the status at the last Refresh, without taking the log's lock. Don't modify it.
func (m *Membership) Status() *consensus.Status { return m.status.Load() }

// Lookup returns the member with an ID.
func (m *Membership) Lookup(id uint64) (consensus.Member, bool) {
	for _, member := range m.Status().Members {
		if member.ID == id {
			return member.Member, true
		}
	}
	return consensus.Member{}, false
}

// RemoteLeader returns the leader, if one is known and it is not this node.
func (m *Membership) RemoteLeader() (consensus.Member, bool) {
	leader := m.Status().Leader
	return leader, leader.ID != 0 && leader.ID != m.Self
}

// LastFollowed returns the ID of the last leader other than this node, or 0 if it has known none since it started.
func (m *Membership) LastFollowed() uint64 { return m.followed.Load() }

// Majority returns how many voters make one.
func (m *Membership) Majority() int {
	voters := 0
	for _, member := range m.Status().Members {
		if member.Voter {
			voters++
		}
	}
	return voters/2 + 1
}

// SoleVoter reports whether no other node has a vote.
func (m *Membership) SoleVoter() bool {
	for _, member := range m.Status().Members {
		if member.Voter && member.ID != m.Self {
			return false
		}
	}
	return true
}

// Until returns a context that ends with ctx, or once the log's status meets a condition.
func (m *Membership) Until(ctx context.Context, met func(consensus.Status) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		m.Await(ctx, met)
	}()
	return ctx, cancel
}

// Await returns the log's status once that meets a condition, or ctx has ended.
func (m *Membership) Await(ctx context.Context, met func(consensus.Status) bool) consensus.Status {
	for {
		changed := m.log.Changed()
		status := m.log.Status()
		if ctx.Err() != nil || met(status) {
			return status
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// AwaitQuorum reads the answers of the members that were asked. It returns true
// as soon as the needed number have said yes, and false once all have answered.
func AwaitQuorum(ctx context.Context, answers <-chan bool, asked, needed int) bool {
	for ; needed > 0 && asked > 0; asked-- {
		select {
		case yes := <-answers:
			if yes {
				needed--
			}
		case <-ctx.Done():
			return false
		}
	}
	return needed == 0
}
