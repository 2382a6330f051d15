package origin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// Nodes that a recovery couldn't reach may come back, elect a leader and carry
// on as if nothing had happened. Whatever they acknowledged would be lost.
//
// The recovery's key list fences them off. The root key signed it, so it can be
// believed whoever brings it: the recovery itself, a publisher, a peer, or any
// server that a node asks. A node that has seen it never again decides or
// offers anything.

const (
	// fenceKey holds that key list in the store's metadata.
	fenceKey = "fence"
	// A recovery takes a member out of the cluster, unless it starts from a
	// backup. So nodes ask around often only while a member is absent.
	askWhileAbsent = time.Second
	askOtherwise   = 10 * time.Second
	// mirrorsAsked is how many are drawn for each round.
	mirrorsAsked = 3
)

// A fence holds the key list of the latest recovery that a node has heard of.
type fence struct {
	saving sync.Mutex
	latest atomic.Pointer[recoveryProof]
}

type recoveryProof struct {
	list trust.KeyList
	note []byte
}

// hearOfRecovery takes note of a signed key list, if it is of a later epoch than
// any that this node knows. It ignores anything else.
func (n *node) hearOfRecovery(note []byte) {
	if len(note) == 0 {
		return
	}
	list, err := n.first.OpenKeyList(note)
	if err != nil || list.Epoch() <= view(n.replica, (*state.State).Chain).Latest().Epoch() {
		return
	}
	n.fence.saving.Lock()
	defer n.fence.saving.Unlock()
	if known := n.fence.latest.Load(); known != nil && known.list.Epoch() >= list.Epoch() {
		return
	}
	n.fence.latest.Store(&recoveryProof{list, note})
	if err := n.store.SetMeta(fenceKey, note); err != nil {
		n.log.Warn("can't save the news of a recovery; after a restart this node must hear it again", "error", err)
	}
}

// loadFence restores what an earlier run had heard.
func (n *node) loadFence() {
	note, _ := n.store.Meta(fenceKey) // the store is open
	if list, err := n.first.OpenKeyList(note); err == nil {
		n.fence.latest.Store(&recoveryProof{list, note})
	}
}

// leftBehind returns an error that sends callers elsewhere, if a recovery has
// replaced this node's cluster.
func (n *node) leftBehind() error {
	proof := n.fence.latest.Load()
	if proof == nil {
		return nil
	}
	// An empty state is of no epoch yet: it may be about to join the new cluster.
	replaced := view(n.replica, func(s *state.State) bool { return s.Founded() && s.Chain().Latest().Epoch() < proof.list.Epoch() })
	if !replaced {
		return nil
	}
	return &control.RetryError{Reason: fmt.Sprintf("this node was left behind when the origin was recovered (key list %d): "+
		"stop it, and add it again with slipway member add and an empty folder", proof.list.Seq)}
}

// fenceOff serves [control.Fence].
func (n *node) fenceOff(_ context.Context, _ control.Caller, note []byte) (control.None, error) {
	n.hearOfRecovery(note)
	return control.None{}, nil
}

// watchForRecovery asks other servers for news of a recovery. Once there is
// some, it keeps telling the other members.
func (n *node) watchForRecovery(ctx context.Context) {
	complain := complainer(n.log, "this node has stopped working")
	var asked time.Time
	for delay.For(ctx, askWhileAbsent) {
		if n.leftBehind() == nil && (n.missesMember() || time.Since(asked) >= askOtherwise) {
			asked = time.Now()
			n.askAround(ctx)
		}
		if err := n.leftBehind(); err != nil {
			complain(ctx, err)
			n.tellMembers(ctx)
		}
	}
}

func (n *node) askAround(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	origins, mirrors := n.informants()
	chain := view(n.replica, (*state.State).Chain)
	var asking sync.WaitGroup
	for _, url := range slices.Concat(origins, mirrors) {
		asking.Go(func() { n.hearOfRecovery(wire.NewClient(url, n.peers.public).LastKeyList(ctx, chain, chain.Seq())) })
	}
	asking.Wait()
}

func (n *node) tellMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var telling sync.WaitGroup
	for _, m := range n.standing.Load().Members {
		if m.ID != n.config.ID {
			telling.Go(func() { _, _ = control.Fence.Do(ctx, n.peers.client(m.Member), n.fence.latest.Load().note) }) // told again next time
		}
	}
	telling.Wait()
}

// informants returns the URLs of the servers that might know of a recovery: the
// absent members, and a few mirrors drawn by lot.
func (n *node) informants() (origins, mirrors []string) {
	for _, m := range n.standing.Load().Members {
		if !m.Reachable {
			origins = append(origins, "http://"+fromPeer(m.Member).Address)
		}
	}
	listed := n.board.State().Mirrors.Mirrors
	for _, i := range rand.Perm(len(listed))[:min(len(listed), mirrorsAsked)] {
		mirrors = append(mirrors, listed[i].URL)
	}
	return origins, mirrors
}

func (n *node) missesMember() bool {
	for _, m := range n.standing.Load().Members {
		if !m.Reachable {
			return true
		}
	}
	return false
}

// doubt tells a publisher whom to ask, since it may reach servers that this
// node can't. It is nil while every member is in touch.
func (n *node) doubt() *control.Doubt {
	origins, mirrors := n.informants()
	if len(origins) == 0 {
		return nil
	}
	return &control.Doubt{KeySeq: view(n.replica, (*state.State).Chain).Seq(), Absent: origins, Mirrors: mirrors}
}
