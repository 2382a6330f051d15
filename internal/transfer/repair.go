package transfer

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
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

// Repair fetches again each object that the store finds damaged, and logs that,
// until ctx ends. Every origin node and mirror runs it. New damage gets an attempt of its own, so that it neither
// waits for an earlier one nor interrupts it.
func Repair(ctx context.Context, s *store.Store, p *fetch.Pool, log *slog.Logger) {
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
func repairAndPause(ctx context.Context, s *store.Store, p *fetch.Pool, ids []object.ID, log *slog.Logger, failures *atomic.Int32) {
	pause := firstRepairRetry
	if err := RepairOnce(ctx, s, p, ids, log); err != nil && ctx.Err() == nil {
		n := failures.Add(1)
		if n == 1 {
			log.Warn("damaged objects can't be fetched yet; reads of them fail until they are", "error", err)
		}
		pause = min(pause<<min(n, 16), lastRepairRetry)
	}
	delay.For(ctx, pause)
}

// RepairOnce makes one attempt to replace the given damaged objects, durably.
func RepairOnce(ctx context.Context, s *store.Store, p *fetch.Pool, ids []object.ID, log *slog.Logger) error {
	repaired := 0
	err := p.Fetch(ctx, ids, func(o object.Object) error {
		if err := s.Put(o); err != nil {
			return err
		}
		repaired++
		return nil
	})
	if repaired > 0 {
		if err := s.Sync(); err != nil {
			return err
		}
		log.Warn("replaced damaged objects; check this disk", "objects", repaired)
	}
	return err
}
