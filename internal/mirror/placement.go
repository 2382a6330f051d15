package mirror

import (
	"slices"

	"github.com/harborline/slipway/internal/fleet"
)

// placement is a mirror's place in the fleet. It is saved, so that a restart of
// every mirror at once sends none but the seeds to the origin.
type placement struct {
	Sources []string    `json:"sources,omitempty"`
	Share   fleet.Share `json:"share,omitzero"`

	advised bool // since the mirror started
}

// takePlace follows the origin's advice.
func (m *Mirror) takePlace(advice fleet.Advice) {
	f := m.fleet
	next := placement{Sources: advice.Sources, Share: advice.Share, advised: true}
	if !next.Share.Empty() {
		next.Sources = slices.Insert(next.Sources, 0, m.sources.origins()[0].String())
	}
	f.mu.Lock()
	if len(next.Sources) == 0 {
		next.Sources = f.place.Sources
	}
	moved := next.Share != f.place.Share || !slices.Equal(next.Sources, f.place.Sources)
	f.place = next
	f.mu.Unlock()
	if moved {
		m.sources.advise(next.Sources)
		f.settle()
		_ = saveMeta(m.store, placementKey, next) // the origin repeats its advice
	}
}
