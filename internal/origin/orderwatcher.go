package origin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// askForOrdersEvery is how often a node asks the others whether they have newer takedown orders.
	askForOrdersEvery = time.Second
	// askMirrorsEvery is how often it asks mirrors, while the members can't assure it that it has all.
	askMirrorsEvery = 30 * time.Second
	// compareWithin is how long the log may take to get back in touch with a member that answers calls.
	compareWithin = 5 * time.Second
)

// An orderWatcher takes takedown orders from any member of this history that has them.
type orderWatcher struct {
	raft       *consensus.Node
	probe      *memberProbe
	replica    *replica
	members    *peer.Membership
	leadership *leadership // for the mirrors to ask
	// asked is closed once the mirrors have been asked, and a round has left the node with every
	// order that the members have. Until then it may have been down during an order.
	asked chan struct{}
	// heard says that the node has the orders of someone who could know: a quorum, a proven voter or a mirror.
	heard atomic.Bool
	// versions has, by address, the newest version that each member held when it last answered.
	versions sync.Map
}

var errJustStarted = &control.RetryError{Reason: "this origin node has just started, and has yet to hear from another node or a mirror which takedowns it missed"}

// checkInformed fails while the node may not know of an order that was given while it was stopped.
func (w *orderWatcher) checkInformed() error {
	missedNone := w.members.SoleVoter() && w.members.Status().Proven
	if w.hasAsked() && (w.heard.Load() || missedNone) {
		return nil
	}
	return errJustStarted
}

func (w *orderWatcher) hasAsked() bool {
	select {
	case <-w.asked:
		return true
	default:
		return false
	}
}

// run asks the members and the mirrors until ctx ends.
func (w *orderWatcher) run(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	inform := sync.OnceFunc(func() { close(w.asked) })
	askedMirrors := make(chan struct{})
	var inDoubt atomic.Bool
	rounds.Go(func() {
		if w.raft.ReadBarrier(ctx) == nil {
			w.heard.Store(true)
		}
	})
	rounds.Go(func() {
		w.askMirrors(ctx) // even a proven majority may just have started on old disks
		close(askedMirrors)
		for delay.For(ctx, askMirrorsEvery) {
			if inDoubt.Load() {
				w.askMirrors(ctx)
			}
		}
	})
	// An order binds readers before it is saved. Rounds overlap, so that a disk
	// which hangs on one order doesn't keep the next from doing so.
	delay.Every(ctx, askForOrdersEvery, func() {
		rounds.Go(func() {
			newest, heard, sure := w.askMembers(ctx)
			inDoubt.Store(!sure)
			if w.replica.fetcher.RequireTakedowns(ctx, newest) == nil {
				w.heard.CompareAndSwap(false, heard)
				<-askedMirrors
				inform()
			}
		})
	})
}

func (w *orderWatcher) held() trust.Takedowns { return w.replica.board.State().Takedowns.Takedowns }

// askMembers returns the newest serial that a member of this history has, and whether another voter that is proven answered.
// It is sure of that if a proven majority
// answered, and none has seen other orders on a mirror. A sole voter is no majority, since nobody else has checked its disk.
// Orders are known only by their serial, so one from a fork would stand in for the cluster's next.
func (w *orderWatcher) askMembers(ctx context.Context) (newest uint64, heard, sure bool) {
	sure = true
	proven := map[uint64]bool{}
	serials := map[uint64]uint64{} // by ID
	// At a start, one with later versions may know that this node has since run on another machine.
	ahead := map[uint64]bool{}
	for _, m := range w.probe.askAll(ctx) {
		if m.answered {
			serials[m.id] = m.Serial
			proven[m.id] = m.Proven
			w.versions.Store(m.address, m.Whole)
			ahead[m.id] = w.checkInformed() != nil && m.Whole > w.replica.board.State().Whole
			sure = sure && !m.LacksOrders
		}
	}
	// A member that the log doesn't reach in time is believed, or a link that works one way would hide its orders.
	waiting, stop := context.WithTimeout(ctx, compareWithin)
	defer stop()
	awaited := func(m consensus.MemberStatus) bool {
		return !m.Reachable && (serials[m.ID] > w.held().Serial || ahead[m.ID])
	}
	status := w.members.Await(waiting, func(s consensus.Status) bool { return !slices.ContainsFunc(s.Members, awaited) })
	voters := 0
	for _, m := range status.Members {
		if serial, answered := serials[m.ID]; answered && !m.Forked {
			newest = max(newest, serial)
			heard = heard || (m.Voter && m.ID != w.members.Self && (m.Proven || proven[m.ID]))
			if m.Voter && m.Proven {
				voters++
			}
		}
	}
	return newest, heard, sure && voters >= max(2, w.members.Majority())
}

// askMirrors looks for orders that this node lacks.
func (w *orderWatcher) askMirrors(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	answered := askMirrors(w.leadership, w.leadership.mirrorsToSurvey(), func(mirror *wire.Client) bool {
		e, err := w.replica.askMirror(ctx, mirror)
		if w.replica.compare(e).takedowns {
			w.replica.savePeerOrders(e.takedowns)
		}
		return err == nil || e.takedowns.Serial > 0
	})
	w.heard.CompareAndSwap(false, slices.Contains(answered, true))
}
