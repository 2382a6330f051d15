package origin

import (
	"context"
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
)

// afterLeaving returns a context that ends when ctx does, but in a planned stop
// not until the node has told its peers. A stop is planned if ctx was simply
// cancelled, as by a signal, and not ended by a failure.
func afterLeaving(ctx context.Context, raft *consensus.Node) (context.Context, context.CancelFunc) {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), context.Canceled) {
			raft.Leave()
		}
		cancel()
	})
	return later, cancel
}

// vouch is the one admin call that is for this node, and not for the leader.
func (n *node) vouch(_ context.Context, from control.Caller, _ control.None) (control.None, error) {
	if _, err := n.authorize(from, credential.Admin); err != nil {
		return control.None{}, err
	}
	if err := n.raft.Vouch(); err != nil {
		return control.None{}, err
	}
	n.log.Info("the admin has vouched for this node's disk")
	return control.None{}, nil
}

// waitingFor says what holds a node up, and names the commands that would end
// the wait, if any would.
func waitingFor(status consensus.Status) string {
	if len(status.Vouchable) == 0 {
		return status.Waiting
	}
	var commands []string
	for _, m := range status.Vouchable {
		commands = append(commands, `"slipway member vouch `+fromPeer(m).Address+`"`)
	}
	return status.Waiting + "; if these nodes have their own disks, neither replaced nor restored, and no missing member is running, run " + strings.Join(commands, " and ")
}
