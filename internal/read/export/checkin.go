package export

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/release"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

const (
	checkInTimeout = 5 * time.Second
	// retryCheckIn is the wait after one that fails.
	retryCheckIn = 3 * time.Second
)

// A reporter checks in as a cache with no address does, so that a takedown's report counts the export.
type reporter struct {
	origin  *control.Client
	started time.Time
	// erased is the serial of the orders that every tree and the adopted folder have obeyed.
	erased  atomic.Uint64
	version atomic.Uint64
	news    chan struct{}
}

// newReporter returns nil if the export has no key.
func newReporter(o Options) (*reporter, error) {
	if o.Key == "" {
		return nil, nil
	}
	key, err := credential.Load(o.Key)
	if err != nil {
		return nil, err
	}
	if key.Role != credential.Mirror {
		return nil, fail.As(fail.ErrUsage, `--report-key is that of %s %q: give one from "slipway grant export"`, key.Role, key.Name)
	}
	origin, err := control.Open(o.Session.Repo, o.Key, checkInTimeout)
	return &reporter{origin: origin, started: time.Now(), news: make(chan struct{}, 1)}, err
}

// noteProgress gives the reporter what is in service, and the orders that have been obeyed in full.
func (e *Export) noteProgress() {
	r := e.reporter
	if r == nil {
		return
	}
	r.version.Store(e.state.Served.Version)
	if serial := e.state.Orders.Serial; !e.needsSweep() && !e.isAdopting() && r.erased.Swap(serial) != serial {
		select {
		case r.news <- struct{}{}:
		default:
		}
	}
}

// isAdopting reports whether an rsync copy is still in service, with whatever it has.
func (e *Export) isAdopting() bool {
	if e.opts.Adopt == "" {
		return false
	}
	path, err := realPath(e.opts.Adopt)
	return err != nil || !isExportsTree(path)
}

func (r *reporter) checkIn(ctx context.Context, leaving bool) (fleet.Advice, error) {
	return control.CheckInCache.Do(ctx, r.origin, fleet.Report{
		Protocol: fleet.Protocol, Release: release.Version, Running: time.Since(r.started),
		Version: r.version.Load(), Erased: r.erased.Load(), Leaving: leaving,
	})
}

// keepCheckingIn returns when ctx ends.
func (e *Export) keepCheckingIn(ctx context.Context) {
	for failed := false; ctx.Err() == nil; {
		advice, err := e.reporter.checkIn(ctx, false)
		wait := max(advice.Next, time.Second) * 4 / 5
		if err != nil {
			wait = retryCheckIn
		}
		if err != nil && !failed && ctx.Err() == nil {
			e.warnUnreported(err)
		}
		failed = err != nil
		select {
		case <-time.After(wait):
		case <-e.reporter.news:
		case <-ctx.Done():
		}
	}
}

// checkOut is the last check-in of a run.
func (e *Export) checkOut() {
	if e.reporter == nil {
		return
	}
	defer e.reporter.origin.Close()
	if _, err := e.reporter.checkIn(context.Background(), true); err != nil {
		e.warnUnreported(err)
	}
}

func (e *Export) warnUnreported(err error) {
	e.logger.Warn("can't check in, so a takedown's report may call this export out of touch", "cause", err)
}
