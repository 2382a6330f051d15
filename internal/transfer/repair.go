package transfer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// The pause after a failed attempt doubles from firstRepairRetry to lastRepairRetry.
	firstRepairRetry = 250 * time.Millisecond
	lastRepairRetry  = 15 * time.Second
	// damageRecheck is how long new damage may wait while attempts are under way.
	damageRecheck = time.Second
	// maxRepairs bounds the attempts at once. One that silent sources keep
	// waiting ends well within that many rechecks.
	maxRepairs = 128
)

// A Source gives objects as [fetch.Pool.Stream] does.
type Source interface {
	Stream(ctx context.Context, b fetch.Batch, each func(object.Object) error) error
}

// Repair fetches again each object that the store finds damaged, and logs that,
// until ctx ends. Every origin node and mirror runs it. New damage gets an attempt of its own, so that it neither
// waits for an earlier one nor interrupts it.
func Repair(ctx context.Context, s *store.Store, p Source, log *slog.Logger) {
	var unlisted sync.WaitGroup
	defer unlisted.Wait()
	unlisted.Go(func() {
		delay.Every(ctx, lastRepairRetry, func() { _ = Restore(ctx, s, p) }) // the files give 451 meanwhile
	})
	unlisted.Go(func() {
		for delay.For(ctx, lastRepairRetry) {
			_ = repairUnlisted(ctx, s, p, log) // the attempts below report the same trouble
		}
	})

	inProgress := map[object.ID]bool{} // the objects of the attempts under way
	attempts := 0
	ended := make(chan []object.ID)
	var failures atomic.Int32 // since the store last had no damage
	for ctx.Err() == nil {
		ids, changed := s.Damaged()
		if len(ids) == 0 {
			failures.Store(0)
		}
		ids = slices.DeleteFunc(ids, func(id object.ID) bool { return inProgress[id] })
		if len(ids) > 0 && attempts < maxRepairs {
			for _, id := range ids {
				inProgress[id] = true
			}
			attempts++
			go func() {
				repairAndPause(ctx, s, p, ids, log, &failures)
				ended <- ids
			}()
		}
		// While attempts run, look for new damage on a timer and not at every change,
		// so that a failing disk's many objects are gathered into few attempts.
		var recheck <-chan time.Time
		if attempts > 0 {
			changed = nil
			recheck = time.After(damageRecheck)
		}
		select {
		case tried := <-ended:
			attempts--
			for _, id := range tried {
				delete(inProgress, id)
			}
		case <-changed:
		case <-recheck:
		case <-ctx.Done():
		}
	}
	for range attempts {
		<-ended
	}
}

// repairAndPause returns when the objects may be tried again.
func repairAndPause(ctx context.Context, s *store.Store, p Source, ids []object.ID, log *slog.Logger, failures *atomic.Int32) {
	pause := firstRepairRetry
	if err := RepairOnce(ctx, s, p, ids, log); err != nil && ctx.Err() == nil {
		n := failures.Add(1)
		if n == 1 {
			log.Warn("damaged objects can't be fetched yet; reads of them fail until they are", "error", err)
		}
		pause = min(pause<<min(n, 16), lastRepairRetry)
		_ = s.Reread(ctx, ids) // what it can't read stays listed
	}
	delay.For(ctx, pause)
}

// RepairAll fetches again all that the store knows to be damaged or lost, in the refs' order of
// priority. A lost node hides what else was lost beneath it, so that takes many rounds. If the
// sources don't give everything, it takes the rest and returns a [*fetch.IncompleteError].
func RepairAll(ctx context.Context, s *store.Store, p Source, log *slog.Logger) error {
	_ = Restore(ctx, s, p) // the versions are whole without those files
	left := repairUnlisted(ctx, s, p, log)
	if isFatal(left) {
		return left
	}
	for {
		if err := s.Recheck(ctx); err != nil {
			return err
		}
		ids, _ := s.Damaged()
		if len(ids) == 0 {
			return left
		}
		repaired, err := repair(ctx, s, p, ids, log)
		if isFatal(err) {
			return err
		}
		if repaired == 0 {
			return lessRefused(left, err)
		}
	}
}

// repairUnlisted tries every unreadable object once, if they are more than the store lists.
// Otherwise those that nobody has could keep the rest off the list.
func repairUnlisted(ctx context.Context, s *store.Store, p Source, log *slog.Logger) (left error) {
	if !s.Unlisted() {
		return nil
	}
	for after := (object.ID{}); ; {
		ids, err := s.FlaggedAfter(after)
		if err == nil && len(ids) == 0 {
			return left
		}
		if err == nil {
			err = RepairOnce(ctx, s, p, ids, log)
		}
		if isFatal(err) {
			return err
		}
		left = lessRefused(left, err)
		after = ids[len(ids)-1]
	}
}

// isFatal reports whether a repair failed for any reason but that the sources didn't give something.
func isFatal(err error) bool {
	_, incomplete := errors.AsType[*fetch.IncompleteError](err)
	return err != nil && !incomplete
}

// lessRefused returns the failure that fewer sources answered for. Either may be nil.
func lessRefused(a, b error) error {
	first, both := errors.AsType[*fetch.IncompleteError](a)
	if second, ok := errors.AsType[*fetch.IncompleteError](b); both && ok && second.Refusals < first.Refusals {
		return b
	}
	return cmp.Or(a, b)
}

// RepairOnce makes one attempt to replace the given damaged objects, durably.
func RepairOnce(ctx context.Context, s *store.Store, p Source, ids []object.ID, log *slog.Logger) error {
	_, err := repair(ctx, s, p, ids, log)
	return err
}

func repair(ctx context.Context, s *store.Store, p Source, ids []object.ID, log *slog.Logger) (repaired int, err error) {
	// Without its size a large object looks late at once, and a slow link carries it many times.
	items := make([]fetch.Item, len(ids))
	for i, id := range ids {
		items[i] = fetch.Item{ID: id, Size: s.DamagedSize(id)}
	}
	err = p.Stream(ctx, fetch.Batch{Items: items, Urgent: true}, func(o object.Object) error {
		if err := s.Mend(o); err != nil {
			return err
		}
		repaired++
		return nil
	})
	if repaired > 0 {
		if err := s.Sync(); err != nil {
			return repaired, err
		}
		log.Warn("replaced damaged objects; check this disk", "objects", repaired)
	}
	return repaired, err
}
