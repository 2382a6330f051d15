package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/origin/keylock"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// confirmTimeout bounds the wait for a quorum to confirm a read.
const confirmTimeout = 3 * time.Second

var errNotLeader = errors.New("this node does not lead")

// The gateway is the one way to the log. It admits callers if this node leads, and
// redirects them if it doesn't. It confirms reads and proposes commands.
type gateway struct {
	raft     *consensus.Node
	replica  *replica
	standing *standing.Standing
	fence    *fence.Fence
	clock    *clock
	running  context.Context // ends when the node stops

	leader    atomic.Pointer[leaderState] // nil unless this node leads
	sequencer *sequencer.Sequencer        // through which publishes come
	requests  keylock.Set[requestKey]
	restorer  restorer
	expiring  keylock.Set[struct{}] // so that many callers cost one entry
	bulky     *semaphore.Weighted   // see [contender.queueAmongBulky]
	finders   *semaphore.Weighted   // holds up to findersAtOnce
}

// checkLeads fails unless this node leads.
func (g *gateway) checkLeads() error {
	if g.leader.Load() == nil {
		return g.redirect(errNotLeader)
	}
	return g.standing.Check(standing.Lead)
}

// admit lets a caller do something, if this node leads and the caller has a grant for it.
func (g *gateway) admit(ctx context.Context, from control.Caller, need control.Permission) (*leaderState, control.Grant, error) {
	leader := g.leader.Load()
	if leader == nil {
		return nil, control.Grant{}, g.redirect(errNotLeader)
	}
	if err := g.standing.Check(standing.Lead); err != nil {
		return nil, control.Grant{}, err
	}
	from.WaitsOnlyDuring(leader.ctx)
	from.LastsOnlyWhile(func() error {
		_, err := g.replica.authorize(from.Identity, need)
		return err
	})
	grant, err := g.replica.authorize(from.Identity, need)
	if err != nil { // a deposed leader may not have heard of the grant
		if err := g.confirm(ctx); err != nil {
			return nil, grant, err
		}
		grant, err = g.replica.authorize(from.Identity, need)
	}
	if err == nil && grant.TTL != 0 && grant.IsDue(g.clock.now(reading{})) {
		if err := g.expireDueKeys(ctx); err != nil {
			return nil, grant, err
		}
		grant, err = g.replica.authorize(from.Identity, need)
	}
	return leader, grant, err
}

// admitConfirmed is admit for a call that reads the state, and must not find it stale.
func (g *gateway) admitConfirmed(ctx context.Context, from control.Caller, need control.Permission) (control.Grant, error) {
	leader, _, err := g.admit(ctx, from, need)
	if err != nil {
		return control.Grant{}, err
	}
	ctx, cancel := leader.bind(ctx)
	defer cancel()
	if err := g.confirm(ctx); err != nil {
		return control.Grant{}, err
	}
	return g.replica.authorize(from.Identity, need)
}

// confirm returns once the state holds all that was committed before the call. It is Raft's ReadIndex.
func (g *gateway) confirm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	if err := g.raft.ReadBarrier(ctx); err != nil {
		return g.redirect(fmt.Errorf("no quorum confirms the head: %w", err))
	}
	return g.standing.Check(standing.Vote) // a quorum of nodes that were left behind confirms nothing
}

// checkConfirmed says why the node may not do something. Before it refuses, it makes
// sure that it isn't merely behind the log.
func (g *gateway) checkConfirmed(ctx context.Context, action standing.Action) error {
	if err := g.standing.Check(standing.Lead); err != nil {
		return err
	}
	if g.standing.Check(action) == nil {
		return nil
	}
	if err := g.confirm(ctx); err != nil {
		return err
	}
	return g.standing.Check(action)
}

func actionOf(command state.Command) standing.Action {
	switch {
	case command.Tag != nil, command.Verdicts() != nil, command.Staging != nil, command.Spread != nil:
		return standing.Publish
	case command.Rotate != nil:
		return standing.Rotate
	case command.Takedown != nil, command.Lift != 0, command.Restore != nil:
		return standing.TakeDown
	}
	return standing.Lead
}

// redirect returns an error that sends the caller to the leader, or asks it to wait for one.
func (g *gateway) redirect(why error) error {
	proposed := errors.Is(why, fail.ErrUnknownOutcome)
	if err := g.standing.Check(standing.Vote); err != nil { // it knows of no true leader
		return &control.RetryError{Reason: err.Error(), Proposed: proposed}
	}
	status := g.raft.Status()
	return &control.RetryError{
		Reason:   cmp.Or(waitingFor(status), why.Error()),
		Leader:   peer.ToPublic(status.Leader).Address,
		Proposed: proposed,
	}
}

// propose commits a command, and returns what [replica.Apply] made of it. It doesn't
// end with its caller's request, so that the caller's locks and pins stay in place
// until the log has decided.
func (g *gateway) propose(command state.Command) state.Result {
	return g.append(command)()
}

// append is propose that returns once the command has its place in the log.
func (g *gateway) append(command state.Command) (wait func() state.Result) {
	data, err := g.encode(command)
	if err != nil {
		return func() state.Result { return state.Result{Err: err} }
	}
	committed := g.raft.Append(g.running, data)
	return func() state.Result {
		result, err := committed()
		if errors.Is(err, fail.ErrUsage) { // no node would take it
			return state.Result{Err: err}
		}
		if err != nil {
			return state.Result{Err: g.redirect(err)}
		}
		return result.(state.Result)
	}
}

// encode dates a command, if this node may propose it.
func (g *gateway) encode(command state.Command) ([]byte, error) {
	if err := g.checkConfirmed(g.running, actionOf(command)); err != nil {
		return nil, err
	}
	if g.clock.isUnchecked() && g.hasDueKeys() { // the entry's date would end them for good
		return nil, &control.RetryError{Reason: "the leader has yet to check its clock against another member's"}
	}
	now, slack := g.clock.span()
	command.Time, command.Slack = now.UTC().Truncate(time.Second), slack
	return command.Encode()
}

type requestKey struct{ publisher, id, name string }

// lockRequest waits until no other command is on its way for a request, or for one with its name. The
// state would pass over the second, and every verdict that was built on that one would be stale.
func (g *gateway) lockRequest(ctx context.Context, by credential.Identity, id, name string) (unlock func(), err error) {
	unlockID, err := g.requests.Lock(ctx, requestKey{publisher: by.Name, id: id})
	if err != nil {
		return nil, err
	}
	if name == "" {
		return unlockID, nil
	}
	unlockName, err := g.requests.Lock(ctx, requestKey{publisher: by.Name, name: name})
	if err != nil {
		unlockID()
		return nil, err
	}
	return func() {
		unlockName()
		unlockID()
	}, nil
}

// waitingFor says what holds a node up, and names the commands that would end
// the wait, if any would.
func waitingFor(status consensus.Status) string {
	if len(status.Vouchable) == 0 {
		return status.Waiting
	}
	var commands []string
	for _, m := range status.Vouchable {
		commands = append(commands, `"slipway member vouch `+peer.ToPublic(m).Address+`"`)
	}
	return status.Waiting + "; if these nodes have their own disks, neither replaced nor restored, run " + strings.Join(commands, " and ")
}
