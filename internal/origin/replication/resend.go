package replication

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// When a leader is lost, the farther follower often lacks the end of a publish that the nearer has. The next leader
// commits nothing until that has arrived, and to fetch it over new connections takes seconds. So it is pushed over lanes.

// ResendCall asks a new leader to push those of some objects that it has. It returns once they have arrived.
const ResendCall control.Call[[]object.ID, control.None] = "/v1/peer/resend"

const (
	// resendWait covers an election, and the push.
	resendWait = 3 * time.Second
	// hangUpWait is how far apart a dead leader's connections may close.
	hangUpWait = 100 * time.Millisecond
)

// Resend answers a [ResendCall].
func (l *Leader) Resend(ctx context.Context, from control.Caller, ids []object.ID) (none control.None, _ error) {
	id, _ := strconv.ParseUint(from.Name, 10, 64) // or it is no member
	follower, known := l.Members.Lookup(id)
	if !known || l.Members.Status().Leader.ID != l.Members.Self { // only a leader knows that it still is one
		return none, nil
	}
	route := l.bulkTo(id)
	if route == nil { // this node wasn't the successor
		route = l.openRoute(ctx, follower, leastLanes)
	}
	l.sendBulk(ctx, route, slices.DeleteFunc(ids, func(id object.ID) bool { return !l.Pusher.Store.Holds(id) }), newDepartures())
	return none, nil
}

// finishPush gets the rest of what a leader had pushed from the next one, if the first has been lost.
// It outlasts the request's context, which ends with that leader.
func (f *Follower) finishPush(asked context.Context, request Request) {
	lacking := slices.DeleteFunc(slices.Clone(request.Pushed), f.Fetcher.Store.Holds)
	if len(lacking) == 0 || len(lacking) > fetch.MaxBatch {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(asked), resendWait)
	defer cancel()
	sender := request.From[len(request.From)-1]
	if asked.Err() != nil {
		moment, cancel := context.WithTimeout(ctx, hangUpWait)
		defer cancel()
		f.Members.Await(moment, func(s consensus.Status) bool { return s.Leader.ID != sender })
	}
	next := f.Members.Await(ctx, func(s consensus.Status) bool { return s.Leader.ID != 0 }).Leader
	if ctx.Err() != nil || next.ID == sender || next.ID == f.Members.Self {
		return
	}
	arriving, ended := context.WithCancel(ctx)
	go func() {
		defer ended()
		_, _ = ResendCall.Do(ctx, f.Fetcher.Clients.Control(next), lacking) // the entry's fetch gets the rest
	}()
	for _, id := range lacking {
		_ = f.Fetcher.Store.Await(arriving, id)
	}
}
