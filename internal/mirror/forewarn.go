package mirror

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

// The witnesses' answers queue behind the last shreds of a push, so they are told shortly before it ends. A mirror
// that loses power in between withholds /latest until it has that version, as after a power cut during the commit.
// So they are told early only of a version that is all but here. See journal/witnesses-in-a-burst.md.
const (
	// A push is looked at every forewarnEvery, and is about to end if forewarnLooks more like the last would do.
	forewarnEvery = 50 * time.Millisecond
	forewarnLooks = 3
	// forewarnWithin is longer than any push that isn't in trouble.
	forewarnWithin = 5 * time.Second
)

// forewarn raises the watermark to a job's target if its push is about to complete it, until stop is called.
func (f *follower) forewarn(ctx context.Context, job *syncJob) (stop func()) {
	if f.fleet == nil || f.version() == 0 { // so it isn't pushed to
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, forewarnWithin)
	var watching sync.WaitGroup
	watching.Go(func() {
		if b := f.awaitEndOfPush(ctx, job); b != nil && f.completes(ctx, job, b) {
			f.raiseWatermark(job.target.Version)
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// awaitEndOfPush returns the target's bundle once it has nearly come, or nil if ctx ends first.
func (f *follower) awaitEndOfPush(ctx context.Context, job *syncJob) *feed.Bundle {
	for lacked := 0; delay.For(ctx, forewarnEvery); {
		b := f.hub.Keyed(job.target.Version)
		if b == nil {
			continue
		}
		lacks := b.Shreds.Lacking()
		if lacks <= forewarnLooks*(lacked-lacks) && job.prefetched.Load() {
			return b
		}
		lacked = lacks
	}
	return nil
}

// completes reports whether the store has room for a bundle, and lacks little else of the target.
// A bundle leaves out what is past its size, a stage's files, and patched ones.
func (f *follower) completes(ctx context.Context, job *syncJob, b *feed.Bundle) bool {
	most := b.Size + b.Size/8
	if f.store.Room() < int64(2*most) {
		return false
	}
	ctx, tooMuch := context.WithCancel(ctx)
	defer tooMuch()
	var lacking uint64
	err := transfer.ScanMissing(ctx, f.store, f.sources.pool, job.target.Root, func(blob manifest.Ref) {
		if lacking += blob.Size; lacking > most {
			tooMuch()
		}
	})
	return err == nil && lacking+job.fetched.Load() <= most
}
