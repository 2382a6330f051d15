package plan

import (
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/trust"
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
	if p.IDsUnknown > 0 {
		first.IDsFrom = (trust.Epoch(p.Content.Version) + 1) * trust.EpochSize
	}
	first.Recoveries = slices.Clone(d.log.Recoveries)
	// What was turned down here must not come back with the same checkpoint later.
	first.Stolen = d.Stolen || len(d.DropOrders) > 0
	for _, w := range d.witnesses() {
		if w.believed {
			first.Recoveries = append(first.Recoveries, w.Recoveries...)
		} else if d.keyIsSound(w.Account) && w.After(d.log.Position) && len(d.KeepOrders) == 0 {
			first.Stolen = true
		}
	}
}
