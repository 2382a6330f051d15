package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// describeFirstCheckpoint gives the recovered origin what its checkpoints must pass on to a next recovery.
func (d *decision) describeFirstCheckpoint() {
	p := &d.plan
	first := &p.Checkpoint
	for _, number := range slices.Sorted(maps.Keys(d.ancestors)) {
		if v := (version{Number: number, Root: d.ancestors[number]}); number <= p.Rekey.Last && d.graph.has(v) {
			first.Versions = append(first.Versions, v)
		}
	}
	first.LacksFrom, first.Pruned = last(first.Versions).Number+1, p.Pruned
	if p.IDsUnknown > 0 {
		first.IDsFrom = (trust.Epoch(p.Content.Version) + 1) * trust.EpochSize
	}
	first.WantsMissed = !d.Stolen && p.Forked == 0 && (d.UpTo == 0 || d.onlyHeardOfLater())
	first.Recoveries = slices.Clone(d.log.Recoveries)
	// What was turned down here must not come back with the same checkpoint later.
	doubted := d.Stolen || len(d.DropOrders) > 0
	dates := map[uint64]checkpoint.Date{}
	d.noteDates(dates, d.log.Contents)
	for _, w := range d.witnesses() {
		if w.believed {
			first.Recoveries = append(first.Recoveries, w.Recoveries...)
			d.noteDates(dates, w.Contents)
		} else if d.keyIsSound(w.Account) && w.After(d.log.Position) && len(d.KeepOrders) == 0 {
			doubted = true
		}
	}
	for _, number := range slices.Sorted(maps.Keys(dates)) {
		first.Dates = append(first.Dates, dates[number])
	}
	first.Reverted = d.mergeReverted()
	if !doubted {
		first.HeedsFrom = d.firstHeeded(first.Recoveries)
	}
}

// mergeReverted returns what the kept versions are known to have reverted, for the stages that are older than those.
// Versions of which it has neither a tree nor a believed checkpoint may have reverted anything.
func (d *decision) mergeReverted() (all []checkpoint.Reverted) {
	var listed uint64
	for _, w := range d.witnessesAndLog() {
		descent := d.descentFrom(w.Versions)
		if w.believed {
			listed = max(listed, descent.Through)
		}
		for _, r := range w.Reverted {
			if w.believed && descent.Of(r.Version) != state.Dropped {
				all = append(all, r)
			}
		}
	}
	for _, root := range d.plan.Adopted {
		if root.Version > listed+1 {
			all = append(all, checkpoint.Reverted{Version: root.Version, Path: checkpoint.AnyPath})
		}
		listed = max(listed, root.Version)
	}
	slices.SortFunc(all, func(a, b checkpoint.Reverted) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Path, b.Path))
	})
	return slices.Compact(all)
}

// noteDates adds a checkpoint's dates of the new head's ancestors. A later date is a correction.
func (d *decision) noteDates(dates map[uint64]checkpoint.Date, from checkpoint.Contents) {
	isAncestor := map[uint64]bool{}
	for _, v := range from.Versions {
		isAncestor[v.Number] = d.ancestors[v.Number] == v.Root
	}
	own := map[uint64]checkpoint.Date{}
	for _, root := range d.plan.Kept {
		if trust.Epoch(root.Version) == trust.Epoch(last(from.Versions).Number) { // release 0.6.0 left these implicit
			own[root.Version] = checkpoint.Date{Version: root.Version, Unix: root.Stamp}
		}
	}
	for _, date := range from.Dates {
		own[date.Version] = date
	}
	for _, date := range own {
		if isAncestor[date.Version] && date.Unix > dates[date.Version].Unix {
			dates[date.Version] = date
		}
	}
}

// firstHeeded returns the first key list whose late checkpoints are to count. A recovery that follows
// another, as when that was interrupted, goes on waiting for what the other was waiting for.
func (d *decision) firstHeeded(earlier []checkpoint.Recovery) uint64 {
	if !IsRecovery(d.chain.Latest(), d.believeFrom) {
		return d.believeFrom
	}
	for _, r := range earlier {
		if r.Epoch == d.epochOf(d.believeFrom) && r.HeedsFrom > 0 && state.InLateWindow(r.Stamp, d.Now) {
			return r.HeedsFrom
		}
	}
	return d.believeFrom
}

// onlyHeardOfLater reports whether there are versions above --up-to, and none is to be had.
// The admin then gave them up for want of a copy, which a mirror that was missed may have.
func (d *decision) onlyHeardOfLater() bool {
	offers := func(s Server) bool { return s.Whole > d.UpTo }
	backsUp := func(a Account) bool { return a.Unmirrored != nil && last(a.Versions).Number > d.UpTo }
	return d.plan.Seen > d.UpTo && last(d.own).Version <= d.UpTo &&
		!slices.ContainsFunc(d.Servers, offers) && !slices.ContainsFunc(d.Accounts, backsUp)
}
