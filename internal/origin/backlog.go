package origin

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store/retention"
)

// A follower takes the log in order, and an entry waits for its objects. Two things
// must not wait behind such an entry: a takedown (orderwatcher.go), and the expiry that would make room for it.

// expireAhead frees the versions that have expired in the leader's state, which holds only
// what is committed. The store's newest stays, for readers and for the next to build on, unless evenNewest.
//
// So do those that a tick in this node's own log may expire. It may have counted towards
// that tick's commit without knowing of it. It could then be elected, and owe a laggard
// the entries that name them.
func (r *replica) expireAhead(retained versionRanges, evenNewest bool, unapplied func() ([][]byte, error)) error {
	held := r.store.VersionNumbers()
	if len(held) > 0 && !evenNewest {
		held = held[:len(held)-1]
	}
	expired := slices.DeleteFunc(held, func(version uint64) bool { return !retained.skips(version) })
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

// crampedFor is how long a follower's last version must have been expired before it is given up. Freeing the others may suffice.
const crampedFor = 30 * time.Second

// hasOnlyExpired reports whether the newest version in the store has expired at the leader.
func (r *replica) hasOnlyExpired(retained versionRanges) bool {
	newest, held := r.store.Newest()
	return held && retained.skips(newest.Version)
}

// isCramped reports whether all that the leader stores would fit on this full disk in place of its expired last version, but not
// beside it. If something else has filled the disk, freeing that version would only leave the node with nothing to serve.
func (r *replica) isCramped(stored int64) bool {
	own := r.store.Stats()
	free, err := r.disk.Free()
	return own.Full && err == nil && int64(free) < stored && stored <= int64(free)+own.LiveBytes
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
