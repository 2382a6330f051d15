package mirror

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// remindEvery bounds how long a witness that has restarted is without the watermark.
	remindEvery   = 30 * time.Second
	reportTimeout = 10 * time.Second
	// tellingTakes is how long readers of /latest wait for the witnesses to hear of a version. It allows for a detour.
	tellingTakes = detourAfter + 2*time.Second
)

// A reporter brings watermarks to one witness, under one name of the disk.
type reporter struct {
	*witnesses
	witness *wire.Client
	names   []string
	// messenger passed on the last watermark, if that didn't arrive directly. It is asked at once for the next.
	messenger *wire.Client
	delivered wire.Watermark
}

func (w *witnesses) reporterTo(witness *wire.Client) *reporter {
	return &reporter{witnesses: w, witness: witness, names: w.ids()}
}

// run keeps the witness informed until ctx ends.
func (r *reporter) run(ctx context.Context) {
	isOrigin := r.sources.isOrigin(r.witness.String())
	every, standsBy := peerReportEvery, peerStandsBy
	if isOrigin {
		every, standsBy = burstEnds, originStandsBy
	}
	allowance := rate.NewLimiter(rate.Every(every), burstReports)
	firstRetry := backoff{longest: burstEnds, last: detourAfter / 2} // a dead node costs each mirror several requests a try
	retry := firstRetry
	var report wire.Watermark
	for ctx.Err() == nil {
		version, raised := r.watermark()
		if version != report.Version {
			needed := r.awaitTurn(ctx, allowance, standsBy)
			version, raised = r.watermark()
			// An origin node can't hear of each version from every mirror, so it is told once that they are rising.
			report = wire.Watermark{Version: version, Rising: needed && isOrigin}
		}
		err := r.send(ctx, report)
		if err == nil {
			retry = firstRetry
		}
		switch {
		case isNoWitness(err):
			delay.For(ctx, jitter(remindEvery))
		case err != nil:
			awaitOrTimeout(ctx, raised, retry.next())
		case report.Rising:
			report = wire.Watermark{Version: r.awaitRest(ctx, version)}
		default:
			awaitOrTimeout(ctx, raised, jitter(remindEvery))
		}
	}
}

// send gives the witness a report, and notes what it then knows.
func (r *reporter) send(ctx context.Context, report wire.Watermark) (err error) {
	if !r.maySend(report) {
		return nil
	}
	url, began := r.witness.String(), time.Now()
	r.mu.Lock()
	r.exchanges[url] = exchange{began, r.exchanges[url].took}
	r.mu.Unlock()
	if report == r.delivered { // a witness that misses a reminder merely knows nothing
		err = r.tell(ctx, report)
	} else {
		err = r.deliver(ctx, report)
	}
	if err == nil {
		r.delivered = report
	}
	answered := err == nil || isNoWitness(err) && r.sources.isOrigin(url) // a peer that is no witness is replaced
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.saved.ID != r.names[0] || (err != nil && context.Cause(ctx) == context.Canceled) { //nolint:errorlint // a deadline is the witness's failure
		return err
	}
	r.exchanges[url] = exchange{took: time.Since(began)}
	if _, failing := r.failingSince[url]; answered {
		delete(r.failingSince, url)
	} else if !failing {
		r.failingSince[url] = time.Now()
	}
	switch {
	case isNoWitness(err), err == nil && report.Rising:
		r.knows[url] = anyVersion
	case err == nil:
		r.knows[url] = report.Version
	}
	r.release()
	return err
}

// maySend reports whether a report is still true. A final one ends the witness's leave to offer any version.
func (r *reporter) maySend(report wire.Watermark) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if report.Rising {
		return true
	}
	if report.Version < r.floor.told.Load() && report.Version < r.version {
		return false
	}
	url := r.witness.String()
	r.knows[url] = min(r.knows[url], report.Version)
	return true
}

func (r *reporter) tell(ctx context.Context, report wire.Watermark) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	highest, err := r.witness.ReportWatermark(ctx, r.names, report)
	if version, _ := r.watermark(); err == nil && highest.Version > version {
		own, _ := r.witness.ReportWatermark(ctx, r.names[:1], wire.Watermark{}) // or the next report asks again
		r.noteHeard(r.names[0], own.Version)
	}
	return err
}

// noteHeard has the disk renamed if a server has heard more under its name than this mirror has said.
func (w *witnesses) noteHeard(id string, version uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if version > w.version && w.saved.ID == id && time.Since(w.renamedAt) > renameEvery {
		w.shared, w.renamedAt = true, time.Now()
		w.wake()
	}
}

// awaitOrTimeout reports whether event came within that time, and before ctx ended.
func awaitOrTimeout(ctx context.Context, event <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-event:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}
