package transfer

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

const (
	firstRepairRetry = 250 * time.Millisecond
	lastRepairRetry  = 15 * time.Second
	// damageRecheck is how long an attempt may keep later damage waiting.
	damageRecheck = time.Second
)

// Repair fetches again each object that the store finds damaged, and says so,
// until ctx ends.
func Repair(ctx context.Context, s *store.Store, p *fetch.Pool, log *slog.Logger) {
	pause := firstRepairRetry
	for ctx.Err() == nil {
		ids, changed := s.Damaged()
		if len(ids) > 0 {
			attempt, stop := untilMoreDamage(ctx, s, ids)
			err := Mend(attempt, s, p, ids, log)
			overtaken := attempt.Err() != nil
			if stop(); overtaken {
				continue
			}
			if err != nil && pause == firstRepairRetry && ctx.Err() == nil {
				log.Warn("damaged objects can't be fetched yet; reads of them fail until they are", "error", err)
			}
			if err != nil {
				changed, pause = nil, min(2*pause, lastRepairRetry)
			} else {
				pause = firstRepairRetry
			}
		}
		var retry <-chan time.Time
		if len(ids) > 0 {
			retry = time.After(pause)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// untilMoreDamage returns a context that ends once objects other than known are
// damaged. One that only a silent peer holds must not hold up their repair.
func untilMoreDamage(ctx context.Context, s *store.Store, known []object.ID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		isKnown := make(map[object.ID]bool, len(known))
		for _, id := range known {
			isKnown[id] = true
		}
		for delay.For(ctx, damageRecheck) {
			if ids, _ := s.Damaged(); slices.ContainsFunc(ids, func(id object.ID) bool { return !isKnown[id] }) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// Mend makes one attempt to replace the given damaged objects, durably.
func Mend(ctx context.Context, s *store.Store, p *fetch.Pool, ids []object.ID, log *slog.Logger) error {
	mended := 0
	err := p.Fetch(ctx, ids, func(o object.Object) error {
		if err := s.Put(o); err != nil {
			return err
		}
		mended++
		return nil
	})
	if mended > 0 {
		if err := s.Sync(); err != nil {
			return err
		}
		log.Warn("replaced damaged objects; check this disk", "objects", mended)
	}
	return err
}
