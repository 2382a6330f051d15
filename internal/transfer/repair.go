package transfer

import (
	"context"
	"log/slog"
	"time"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

const (
	firstRepairRetry = 250 * time.Millisecond
	lastRepairRetry  = 15 * time.Second
)

// Repair fetches again each object that the store finds damaged, and says so,
// until ctx ends.
func Repair(ctx context.Context, s *store.Store, p *fetch.Pool, log *slog.Logger) {
	pause := firstRepairRetry
	for ctx.Err() == nil {
		ids, changed := s.Damaged()
		if len(ids) > 0 {
			err := Mend(ctx, s, p, ids, log)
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
