package plan

import (
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// mergeDeclarations keeps the rules for paths that any believed witness has, and the stages' open names.
// Where two differ, the later one counts, even if its versions are given up: readers may have seen them.
func (d *decision) mergeDeclarations() {
	believed := slices.DeleteFunc(append([]witness{{d.log.Account, true}}, d.witnesses()...), func(w witness) bool { return !w.believed })
	slices.SortStableFunc(believed, func(a, b witness) int {
		switch {
		case a.After(b.Position):
			return 1
		case b.After(a.Position):
			return -1
		}
		return 0
	})
	rules := &d.plan.Checkpoint.Paths
	tombstones := map[checkpoint.PathHash]checkpoint.Tombstone{}
	dates := map[checkpoint.PathHash]checkpoint.SuiteDate{}
	for _, w := range believed {
		for _, pattern := range w.Paths.Immutable {
			if !slices.Contains(rules.Immutable, pattern) {
				rules.Immutable = append(rules.Immutable, pattern)
			}
		}
		for _, t := range w.Paths.Tombstones {
			tombstones[t.Path] = t
		}
		for _, s := range w.Paths.SuiteDates {
			dates[s.Folder] = s
		}
		if w.Unmirrored != nil {
			d.plan.Unmirrored.Stages.OpenNames = w.Unmirrored.Stages.OpenNames
		}
	}
	rules.Tombstones, rules.SuiteDates = byPathHash(tombstones), byPathHash(dates)
}

func (d *decision) listGivenUp() {
	p := &d.plan
	roots := d.own
	if !d.Stolen {
		roots = inOrder(slices.Concat(d.own, d.signed, rootsOf(d.sighted)))
	}
	for _, root := range roots {
		if root.Version > p.Content.Version {
			p.GivenUp = append(p.GivenUp, root)
		}
	}
	for _, export := range p.Exports {
		p.GivenUp = append(p.GivenUp, export.Head)
	}
}

// mergeWarrants keeps the warrants of the orders that the plan has weighed, so that one which it drops stays dropped.
// One whose order it has renumbered or renewed keeps that as it was signed.
func (d *decision) mergeWarrants() {
	kept, standing := map[object.ID]bool{}, map[object.ID]bool{}
	for _, order := range d.plan.Takedowns {
		standing[checkpoint.OrderSubject(order)] = !order.Lifted
	}
	for _, w := range append([]witness{{d.log.Account, true}}, d.witnesses()...) {
		weighed, files := map[object.ID]trust.Order{}, map[object.ID]bool{}
		for _, order := range w.orders() {
			weighed[checkpoint.OrderSubject(order)], files[order.File] = order, true
		}
		for _, warrant := range w.Warrants {
			order, isWeighed := weighed[warrant.Subject]
			if isWeighed && !order.Lifted && !standing[warrant.Subject] {
				warrant.Order = &order
			}
			if (w.believed || isWeighed || (warrant.Order != nil && files[warrant.Order.File])) && !kept[warrant.Subject] {
				kept[warrant.Subject] = true
				d.plan.Checkpoint.Warrants = append(d.plan.Checkpoint.Warrants, warrant)
			}
		}
	}
}

func byPathHash[T any](records map[checkpoint.PathHash]T) (sorted []T) {
	for _, path := range slices.SortedFunc(maps.Keys(records), func(a, b checkpoint.PathHash) int { return slices.Compare(a[:], b[:]) }) {
		sorted = append(sorted, records[path])
	}
	return sorted
}
