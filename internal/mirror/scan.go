package mirror

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/retention"
	"github.com/harborline/slipway/internal/transfer"
)

const (
	// Scans may take 1/scanShare of a transfer's time.
	scanShare = 20
	// scanEntry is ample time to scan one entry. Time beyond that was spent waiting for
	// manifests, which the sync needs anyway, so it doesn't count.
	scanEntry = 10 * time.Microsecond
)

// A scan walks a version in the background, to count the bytes that the store lacks.
type scan struct {
	root  trust.SignedRoot
	began time.Time
	// fetched is the job's count, and expiries the expirer's, when it began.
	fetched, expiries uint64

	worked atomic.Int64 // the time from its start until it last got further
	stop   func()
	over   chan struct{}
	found  *retention.Backlog // once it is over, unless it failed
}

// beginScan starts a scan, which within is given to run.
func (f *follower) beginScan(ctx context.Context, t *syncJob, root trust.SignedRoot, within func(func() error) error) *scan {
	s := &scan{root: root, began: time.Now(), fetched: t.fetched.Load(), expiries: f.expirer.expiries.Load(), over: make(chan struct{})}
	ctx, s.stop = context.WithCancel(ctx)
	go func() {
		defer close(s.over)
		var backlog *retention.Backlog
		err := within(func() (err error) {
			backlog, err = f.backlogOf(ctx, root, func() { s.worked.Store(int64(time.Since(s.began))) })
			return err
		})
		if ctx.Err() == nil {
			s.worked.Store(int64(time.Since(s.began)))
		}
		if err == nil {
			s.found = backlog
		}
	}()
	return s
}

func (s *scan) isOver() bool {
	select {
	case <-s.over:
		return true
	default:
		return false
	}
}

// idle is how long the scan has got no further.
func (s *scan) idle() time.Duration { return time.Since(s.began) - time.Duration(s.worked.Load()) }

// endScan stops the job's scan, if it has one, and returns what that found, or nil.
// It puts off the next in proportion to the work done.
func (job *syncJob) endScan() *retention.Backlog {
	s := job.scan
	if s == nil {
		return nil
	}
	s.stop()
	<-s.over
	job.scan = nil
	job.nextScan = time.Now().Add(scanShare * min(time.Duration(s.worked.Load()), time.Duration(s.root.Count)*scanEntry))
	return s.found
}

// backlogOf finds what the store lacks of a version. It calls advanced as it gets further.
func (m *Mirror) backlogOf(ctx context.Context, root trust.SignedRoot, advanced func()) (*retention.Backlog, error) {
	backlog := retention.NewBacklog(root.Stamp)
	return backlog, transfer.ScanMissing(ctx, m.store, m.sources.pool, root.Root, func(blob manifest.Ref) {
		backlog.Add(blob.Stamp, blob.Size)
		advanced()
	})
}
