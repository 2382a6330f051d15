package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/retention"
)

// A follower takes the log in order, and an entry waits for its objects. Two things
// must not wait behind such an entry: a takedown, and the expiry that would make room for it.

// askForOrdersEvery is how often a node asks the others whether they have newer takedown orders.
const askForOrdersEvery = time.Second

// An orderWatcher takes takedown orders from any member that has them.
type orderWatcher struct {
	probe   *memberProbe
	fetcher *replication.Fetcher
	// asked is closed once a round has left the node with every order that it heard of. Until then it
	// may have been down during an order.
	asked chan struct{}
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
	// An order binds readers before it is saved. Rounds overlap, so that a disk
	// which hangs on one order doesn't keep the next from doing so.
	every(ctx, askForOrdersEvery, func() {
		rounds.Go(func() {
			var newest uint64
			for _, m := range w.probe.askAll(ctx) {
				newest = max(newest, m.Serial, m.Erased) // release 0.4.0 gives only Erased
				if m.answered {
					w.versions.Store(m.address, m.Whole)
				}
			}
			if w.fetcher.RequireTakedowns(ctx, newest) == nil { // otherwise the next round tries again
				inform()
			}
		})
	})
}

// expireAhead frees the versions that have expired in the leader's state, which holds only
// what is committed. The store's newest stays, for readers and for the next to build on.
//
// So do those that a tick in this node's own log may expire. It may have counted towards
// that tick's commit without knowing of it. It could then be elected, and owe a laggard
// the entries that name them.
func (r *replica) expireAhead(retained versionRanges, unapplied func() ([][]byte, error)) error {
	held := r.store.VersionNumbers()
	if len(held) == 0 {
		return nil
	}
	expired := slices.DeleteFunc(held[:len(held)-1], func(version uint64) bool { return !retained.skips(version) })
	if len(expired) == 0 {
		return nil
	}
	entries, err := unapplied()
	if err != nil {
		return err
	}
	head := r.head().Version
	ledger := view(r, copyLedger)
	for _, data := range entries {
		command, err := state.DecodeCommand(data)
		if err != nil {
			return err
		}
		if command.Tick != nil {
			ledger.Advance(command.Tick.Elapsed)
		}
	}
	due := ledger.Due()
	expired = slices.DeleteFunc(expired, func(version uint64) bool {
		beyondLedger := version >= head && len(entries) > 0 // as while the log is replayed
		return beyondLedger || slices.Contains(due, version)
	})
	r.reconciling.Lock()
	defer r.reconciling.Unlock()
	return r.expire(expired...)
}

func copyLedger(s *state.State) retention.Ledger {
	return retention.Ledger{Now: s.Ledger.Now, Terms: slices.Clone(s.Ledger.Terms)}
}
