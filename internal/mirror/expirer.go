package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/retention"
)

// expirer keeps each version that the mirror has served for its retention,
// counted from when the mirror and its /latest moved on, and then expires it. The store says
// which versions exist; losing a save of the ledger only gives them longer.
type expirer struct {
	store *store.Store
	wake  chan struct{}
	clock func() uptime
	// tagged reports whether a tag keeps a version here.
	tagged func(version uint64) bool
	// awaitsRecovery reports whether this may be the last copy of an acknowledged version.
	awaitsRecovery func(version uint64) bool
	// told is the version that /latest names, or 0. It trails the newest until the witnesses have heard of that.
	told func() uint64
	// expiries counts the versions expired since the process began.
	expiries atomic.Uint64

	saving sync.Mutex
	pages  *ledgerPages

	mu sync.Mutex
	retentionState
	lastTold uint64 // at the last advance
}

type retentionState struct {
	Ledger retention.Ledger `json:"ledger"`
	// UnservedFrom, unless 0, says that no version this high has been served,
	// because only runs with --once have added any since.
	UnservedFrom uint64 `json:"unserved_from,omitempty"`
	// CountedTo is when a run with --once last advanced the ledger, or zero if the mirror
	// has served since. The time between such runs is no outage, so the next one counts it.
	CountedTo uptime `json:"counted_to,omitzero"`
}

func openExpirer(s *store.Store) (*expirer, error) {
	pages, state, err := loadLedger(s)
	if err != nil {
		return nil, err
	}
	k := &expirer{store: s, wake: make(chan struct{}, 1), clock: readUptime, pages: pages, retentionState: state}
	k.tagged = func(uint64) bool { return false }
	k.awaitsRecovery = k.tagged
	k.told = func() uint64 { return 0 }
	held := s.VersionNumbers()
	k.Ledger.Terms = slices.DeleteFunc(k.Ledger.Terms, func(t retention.Term) bool {
		_, found := slices.BinarySearch(held, t.Version)
		return !found
	})
	known := k.Ledger.Versions()
	for _, version := range held {
		if _, found := slices.BinarySearch(known, version); found {
			continue
		}
		root, release, err := s.Acquire(version)
		if err != nil {
			return nil, err
		}
		release()
		k.Ledger.Add(version, root.Retention)
	}
	return k, nil
}

func (k *expirer) save() error {
	k.saving.Lock()
	defer k.saving.Unlock()
	k.mu.Lock()
	state := k.retentionState
	state.Ledger.Terms = slices.Clone(state.Ledger.Terms)
	k.mu.Unlock()
	return k.pages.save(state)
}

func (k *expirer) wakeUp() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

// switched starts the retention of the version before root.
func (k *expirer) switched(root trust.SignedRoot) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.Ledger.Add(root.Version, root.Retention)
	if len(k.Ledger.Terms) == 2 {
		k.wakeUp() // with one version there was no time to count
	}
}

// addTagged takes an old version that has been fetched for a tag.
func (k *expirer) addTagged(root trust.SignedRoot) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.Ledger.AddTagOnly(root.Version, root.Retention)
	k.wakeUp()
}

func (k *expirer) isTagOnly(version uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.Ledger.IsTagOnly(version)
}

func (k *expirer) hold(version uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.Ledger.Hold(version) {
		k.wakeUp()
	}
}

// run counts time and expires what is due, until ctx ends.
func (k *expirer) run(ctx context.Context, h *health) {
	for ctx.Err() == nil {
		start := time.Now()
		every, counting := k.tickInterval()
		var tick <-chan time.Time
		if counting {
			tick = time.After(every)
		}
		select {
		case <-tick:
		case <-k.wake:
		case <-ctx.Done():
		}
		h.report(cleanUp, k.advance(retention.Counted(time.Since(start), every)))
	}
}

// tickInterval returns how often to count time, and whether any version's is running.
func (k *expirer) tickInterval() (every time.Duration, counting bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	period := retention.Forever
	for _, term := range k.Ledger.Terms {
		period = min(period, term.Period)
	}
	return retention.TickEvery(period), len(k.Ledger.Terms) > 1
}

func (k *expirer) advance(elapsed time.Duration) error {
	k.mu.Lock()
	told := k.told()
	k.Ledger.RestartBetween(cmp.Or(k.lastTold, told), told) // /latest may have named any of them since
	k.Ledger.Advance(elapsed)
	k.Ledger.Restart(told)
	k.lastTold = told
	k.Ledger.Spare(k.tagged)
	due := k.Ledger.Due()
	k.mu.Unlock()
	due = slices.DeleteFunc(due, k.awaitsRecovery)
	if err := k.store.Expire(due...); err != nil {
		return err
	}
	for _, version := range due {
		k.forget(version)
	}
	return k.save()
}

// forget follows the removal of a version from the store.
func (k *expirer) forget(version uint64) {
	k.expiries.Add(1)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.Ledger.Remove(version)
}

// beginServing notes, before any reader is answered, that every version is owed its retention.
func (k *expirer) beginServing() error {
	if k.UnservedFrom == 0 {
		return nil
	}
	k.UnservedFrom = 0
	k.CountedTo = uptime{}
	return k.save()
}

// beginUnserved notes that the versions to come will be served by nobody, and counts the
// time since the last run that served nothing.
func (k *expirer) beginUnserved() error {
	now := k.clock()
	k.Ledger.Advance(now.since(k.CountedTo))
	k.CountedTo = now
	if k.UnservedFrom != 0 {
		return nil
	}
	newest, _ := k.store.Newest()
	k.UnservedFrom = newest.Version + 1
	return k.save()
}

// advanceUnserved is advance for a run with --once.
func (k *expirer) advanceUnserved(elapsed time.Duration) error {
	k.CountedTo = k.clock()
	return k.advance(elapsed)
}

// dropUnserved deletes the superseded versions that no reader can have seen.
func (k *expirer) dropUnserved() error {
	newest, _ := k.store.Newest()
	for _, version := range k.Ledger.Versions() {
		if k.UnservedFrom <= version && version < newest.Version && !k.tagged(version) && !k.awaitsRecovery(version) {
			if err := k.store.Drop(version); err != nil {
				return err
			}
			k.forget(version)
		}
	}
	return nil
}

// wasCutOff reports whether a rotation has retired a version's key below it, as one on an old
// disk does. The next recovery saves such a version, or gives it up.
func (m *Mirror) wasCutOff(version uint64) bool {
	root, release, err := m.store.Acquire(version)
	if err != nil {
		return false
	}
	release()
	keys := m.board.Chain()
	_, err = keys.OpenRoot(root.Note)
	return errors.Is(err, trust.ErrRetiredKey) && trust.Epoch(version) == keys.Latest().Epoch()
}
