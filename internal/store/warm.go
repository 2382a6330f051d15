package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
)

const (
	// warmEvery is how many bytes of packs may pass through the system's cache before the index is touched.
	warmEvery = 64 << 20
	// Touching then rests warmRest times as long as it took, and at least a second.
	warmRest = 100
	// warmShare is how many times the store's memory budget may be kept in the system's cache.
	warmShare = 16
)

// An indexWarmer keeps the index in the system's cache. A page of it saves a seek, as does a
// megabyte of a pack, but the system knows only which was used last. So while readers, writers or
// the scrub push packs through the cache, the index is marked as used again and again.
type indexWarmer struct {
	limit   int64 // of the bytes that are kept
	traffic atomic.Int64
	due     chan struct{}
}

// note counts a read or a write of a pack.
func (w *indexWarmer) note(length int) {
	bytes := int64(max(length, disk.Sector))
	if w.traffic.Add(bytes)%warmEvery < bytes {
		signal(w.due)
	}
}

func (w *indexWarmer) run(ctx context.Context, x *index.Index) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.due:
		}
		// Linux protects a page from its second use on. If the second is slow too, the index doesn't fit.
		x.Touch(ctx, w.limit)
		began := time.Now()
		x.Touch(ctx, w.limit)
		delay.For(ctx, max(time.Second, warmRest*time.Since(began)))
	}
}
