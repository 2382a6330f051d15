package origin

import (
	"encoding/json"
	"slices"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/retention"
)

// A follower takes the log in order, and an entry waits for its objects. Two things
// must not wait behind such an entry: a takedown (orderwatcher.go), and the expiry that would make room for it.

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
	if len(expired) == 0 {
		return nil
	}
	r.reconciling.Lock()
	defer r.reconciling.Unlock()
	note, err := json.Marshal(retained)
	if err == nil {
		err = r.store.SetMeta(retainedAheadKey, note)
	}
	if err != nil {
		return err
	}
	return r.expire(expired...)
}

// retainedAheadKey holds the leader's retained versions, as of the last that expireAhead freed.
// With that a start can tell those from versions that the store has lost.
const retainedAheadKey = "retained-ahead"

func (r *replica) retainedAhead() (retained versionRanges) {
	note, _ := r.store.Meta(retainedAheadKey) // the store is open
	_ = json.Unmarshal(note, &retained)       // there is usually none
	return retained
}

func copyLedger(s *state.State) retention.Ledger {
	return retention.Ledger{Now: s.Ledger.Now, Terms: slices.Clone(s.Ledger.Terms)}
}
