package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// checkTakedowns holds refusals to the orders that were given, and servers to those orders.
func (t *trial) checkTakedowns() {
	orders := map[string]history.Takedown{}
	for _, order := range t.Takedowns {
		orders[order.Digest] = order
	}
	type subject struct{ server, digest string }
	// refusals has when each server was last known to refuse some bytes.
	refusals := map[subject]history.Span{}
	for _, r := range t.Reads {
		if v := t.versions.get(r.Version); v != nil && r.Outcome == history.TakenDown {
			digest := v.files[r.Refused]
			if order, given := orders[digest]; !given || order.Start > r.End {
				t.fail(r.End, Takedowns, "%s was refused %q of version %d with no order: %s", reader(r), r.Refused, r.Version, r.Error)
			} else if order.Restored != 0 && r.Version >= order.Restored {
				t.fail(r.End, Takedowns, "%s was refused %q of version %d, though %d restored it: %s", reader(r), r.Refused, r.Version, order.Restored, r.Error)
			}
			refusals[subject{reader(r), digest}] = r.Span
		}
		for path, digest := range r.Files {
			order, given := orders[digest]
			lifted := order.Lifted != 0 && order.Lifted <= r.End
			if !given || lifted || (r.Server == "" && !r.Mount) {
				continue
			}
			refusal, refused := refusals[subject{reader(r), digest}]
			switch {
			case refused && refusal.End < r.Start && !t.forgot(r, sighting{Span: refusal}):
				t.fail(r.End, Takedowns, "%s gave %s, having refused it at %.3f s", reader(r), path, refusal.End.Seconds())
			case r.Mount:
				if t.madeAfter(r.Version, order.End) {
					t.fail(r.End, Takedowns, "%s gave %s in version %d, which is newer than the order", r.Client, path, r.Version)
				}
			case slices.Contains(order.Complied, r.Server) && order.End < r.Start && !t.forgot(r, sighting{Span: order.Span}):
				t.fail(r.End, Takedowns, "%s gave %s, though it was said to have complied by %.3f s", r.Server, path, order.End.Seconds())
			case t.FaultsKnown && order.End < r.Start:
				fit := without(merge(t.calms()), t.hindrances(r.Server))
				t.checkWait(history.Span{Start: order.End, End: r.Start}, fit, CatchUpLimit, fmt.Sprintf("%s went on giving %s", r.Server, path))
			}
		}
	}
}

// madeAfter reports whether a version is known to have been made after a time. Whoever has
// been given it has heard of the orders until then.
func (t *trial) madeAfter(version uint64, at time.Duration) bool {
	retried := map[string]bool{} // a retry is answered with the number of its first attempt
	return slices.ContainsFunc(t.Publishes, func(p history.Publish) bool {
		first := !retried[p.Change]
		retried[p.Change] = true
		return first && p.Outcome == history.OK && p.Start > at && p.Version < version
	})
}

// overtaken reports whether a response was cut off while its file was being taken down.
func (t *trial) overtaken(r history.Read) bool {
	v := t.versions.get(r.Version)
	return r.Outcome == history.CutOff && v != nil && slices.ContainsFunc(t.Takedowns, func(order history.Takedown) bool {
		return order.Digest == v.files[r.Refused] && order.Start <= r.End
	})
}
