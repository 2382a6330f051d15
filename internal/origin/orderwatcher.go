package origin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// askForOrdersEvery is how often a node asks the others whether they have newer takedown orders.
	askForOrdersEvery = time.Second
	// compareWithin is how long the log may take to get back in touch with a member that answers calls.
	compareWithin = 5 * time.Second
)

// An orderWatcher takes takedown orders from any member of this history that has them.
type orderWatcher struct {
	probe   *memberProbe
	replica *replica
	members *peer.Membership
	fence   *fence
	// mirrors picks those to ask after a start.
	mirrors func() []string
	// asked is closed once a round has left the node with every order that it heard of. Until then it
	// may have been down during an order.
	asked chan struct{}
	// missed is the result of missedOnMirrors, or nil if they haven't been asked.
	missed atomic.Pointer[uint64]
	// versions has, by address, the newest version that each member held when it last answered.
	versions sync.Map
}

func (w *orderWatcher) hasAsked() bool {
	select {
	case <-w.asked:
		return true
	default:
		return false
	}
}

// run asks the members until ctx ends.
func (w *orderWatcher) run(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	inform := sync.OnceFunc(func() { close(w.asked) })
	var askedMirrors atomic.Bool
	// An order binds readers before it is saved. Rounds overlap, so that a disk
	// which hangs on one order doesn't keep the next from doing so.
	every(ctx, askForOrdersEvery, func() {
		rounds.Go(func() {
			newest, byMajority := w.askMembers(ctx)
			if w.replica.fetcher.RequireTakedowns(ctx, newest) != nil || w.hasAsked() {
				return
			}
			if !byMajority && !askedMirrors.Swap(true) {
				w.missed.Store(new(w.missedOnMirrors(ctx)))
			}
			if byMajority || (w.missed.Load() != nil && w.checkNoneMissed() == nil) {
				inform()
			}
		})
	})
}

var errMissedOrder = errors.New("a mirror has a takedown order that this origin node lacks, so it gives no files until another node has the order for it; " +
	"if none has, the origin has lost data: run slipway recover or, if no admin gave that order, slipway rotate")

// checkNoneMissed fails while the node waits for an order that a mirror has shown it.
func (w *orderWatcher) checkNoneMissed() error {
	if serial := w.missed.Load(); serial != nil && *serial > w.held().Serial && !w.hasAsked() {
		return errMissedOrder
	}
	return nil
}

func (w *orderWatcher) held() trust.Takedowns { return w.replica.board.State().Takedowns.Takedowns }

// askMembers returns the newest serial that a member of this history has, and whether a proven majority answered.
// A sole voter is none, since nobody else has checked its disk.
// Orders are known only by their serial, so one from a fork would stand in for the cluster's next.
func (w *orderWatcher) askMembers(ctx context.Context) (newest uint64, byMajority bool) {
	serials := map[uint64]uint64{} // by ID
	for _, m := range w.probe.askAll(ctx) {
		if m.answered {
			serials[m.id] = max(m.Serial, m.Erased) // release 0.4.0 gives only Erased
			w.versions.Store(m.address, m.Whole)
		}
	}
	// A member that the log doesn't reach in time is believed, or a link that works one way would hide its orders.
	waiting, stop := context.WithTimeout(ctx, compareWithin)
	defer stop()
	status := w.members.Await(waiting, func(s consensus.Status) bool {
		return !slices.ContainsFunc(s.Members, func(m consensus.MemberStatus) bool { return !m.Reachable && serials[m.ID] > w.held().Serial })
	})
	voters := 0
	for _, m := range status.Members {
		if serial, answered := serials[m.ID]; answered && !m.Forked {
			newest = max(newest, serial)
			if m.Voter && m.Proven {
				voters++
			}
		}
	}
	return newest, voters >= max(2, w.members.Majority())
}

// missedOnMirrors returns the newest serial under which a mirror has an order that this node lacks, or 0.
// The node doesn't take the order, or a stolen online key could erase the origin's own copies.
func (w *orderWatcher) missedOnMirrors(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	client := w.replica.peers.Public(w.fence.memberURLs())
	defer client.CloseIdleConnections()
	held := w.held()
	lacks := func(o trust.Order) bool { return !o.Lifted && held.Check(o.File) == nil }
	urls := w.mirrors()
	serials := make([]uint64, len(urls)+1) // the last stays 0
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() {
			theirs, err := readOrders(ctx, wire.NewClient(url, client), w.replica.board.Chain())
			if err == nil && slices.ContainsFunc(theirs.Orders, lacks) {
				serials[i] = theirs.Serial
			}
		})
	}
	asking.Wait()
	return slices.Max(serials)
}

// readOrders verifies a server's orders, with any later key lists that they need.
func readOrders(ctx context.Context, server *wire.Client, chain *trust.Chain) (trust.SignedTakedowns, error) {
	note, err := server.Takedowns(ctx)
	for err == nil {
		orders, refusal := chain.OpenTakedowns(note)
		if !errors.Is(refusal, trust.ErrUnknownKey) {
			return orders, refusal
		}
		var list []byte
		if list, err = server.KeyList(ctx, chain.Seq()+1); err == nil {
			chain, err = chain.Extend(list)
		}
	}
	return trust.SignedTakedowns{}, err
}
