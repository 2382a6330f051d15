package origin

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/origin/peer"
)

// endorseCall gives the leader a follower's signed [control.Endorsement].
const endorseCall control.Call[credential.Statement, control.None] = "/v1/peer/endorse"

// An endorser makes that call, and keeps what it is given by the others.
type endorser struct {
	address string
	key     *credential.Credential
	now     func() time.Time
	members *peer.Membership
	replica *replica
	mayVote func() error

	received sync.Map // of credential.Statement, by node name
}

// run endorses whichever other node leads, until ctx ends.
func (e *endorser) run(ctx context.Context) {
	every(ctx, announceEvery, func() {
		leader, remote := e.members.RemoteLeader()
		if !remote || !e.replica.hasGroups() || e.mayVote() != nil {
			return
		}
		statement, err := control.Endorsement{Leader: NodeName(leader.ID), From: e.address, Time: e.now().UTC()}.Sign(e.key)
		if err == nil {
			_, _ = endorseCall.Do(ctx, e.replica.peers.Control(leader), statement) // without it, publishers ask this node
		}
	})
}

func (e *endorser) serve(_ context.Context, from control.Caller, statement credential.Statement) (control.None, error) {
	e.received.Store(from.Name, statement)
	return control.None{}, nil
}

// latest returns the last endorsement from each member that is in touch.
func (e *endorser) latest() (statements []credential.Statement) {
	for _, m := range e.members.Status().Members {
		if statement, found := e.received.Load(NodeName(m.ID)); found && m.Reachable {
			statements = append(statements, statement.(credential.Statement))
		}
	}
	return statements
}
