package origin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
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
