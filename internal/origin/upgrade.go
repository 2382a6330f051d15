package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/origin/state"
)

// progressCall asks a member how far it has got with the takedowns. Release
// 0.3.0 has no such call, which is how one that runs it is known.
const progressCall control.Call[control.None, memberProgress] = "/v1/peer/takedowns"

type memberProgress struct {
	Erased uint64 `json:"erased"` // see [bulletin.State]
}

func (n *node) ownProgress(context.Context, control.Caller, control.None) (memberProgress, error) {
	return memberProgress{Erased: n.board.State().Erased}, nil
}

// memberAnswer is the outcome of a progressCall.
type memberAnswer struct {
	memberProgress
	address string
	heard   bool
	tooOld  bool
}

func (n *node) askMembers(ctx context.Context) []memberAnswer {
	ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	members := n.standing.Load().Members
	answers := make([]memberAnswer, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { answers[i] = n.askMember(ctx, m.Member) })
	}
	asking.Wait()
	return answers
}

func (n *node) askMember(ctx context.Context, m consensus.Member) memberAnswer {
	answer := memberAnswer{address: fromPeer(m).Address}
	var err error
	if m.ID == n.config.ID {
		answer.memberProgress, err = n.ownProgress(ctx, control.Caller{}, control.None{})
	} else {
		answer.memberProgress, err = progressCall.Do(ctx, n.peers.client(m), control.None{})
	}
	answer.heard = err == nil
	answer.tooOld = errors.Is(err, control.ErrNoSuchCall)
	return answer
}

// awaitUpgrade notes in the log when every member can read its second format. The
// permanent record is archived only from then on.
func (n *node) awaitUpgrade(ctx context.Context) {
	unheard := func(m memberAnswer) bool { return !m.heard }
	for ctx.Err() == nil && !n.upgraded() {
		if slices.ContainsFunc(n.askMembers(ctx), unheard) || n.propose(state.Command{Upgrade: true}).Err != nil {
			delay.For(ctx, announceEvery)
		}
	}
}

// found gives a new cluster its online key. That is not in the middle of an upgrade,
// so it needn't wait to hear from a member that is down.
func (n *node) found(ctx context.Context) error {
	if n.refuseOldMembers(ctx) == nil {
		if err := n.propose(state.Command{Upgrade: true}).Err; err != nil {
			return err
		}
	}
	return n.propose(state.Command{Found: n.config.OnlineKey}).Err
}

func (n *node) upgraded() bool { return view(n.replica, (*state.State).NeedsSecondFormat) }

// refuseOldMembers keeps a takedown out of the log while a member can't read it.
// One that is down now stops at that entry, and says why, until it is upgraded.
func (n *node) refuseOldMembers(ctx context.Context) error {
	for _, m := range n.askMembers(ctx) {
		if m.tooOld {
			return fmt.Errorf("origin node %s runs release 0.3.0, which knows nothing of takedowns: upgrade it first", m.address)
		}
	}
	return nil
}
