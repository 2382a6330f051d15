package fleetsim

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/transfer/schedule"
)

// stage is a range of Fleet.objects that no version holds.
type stage struct{ first, end int }

func (s stage) has(index int) bool { return s.first <= index && index < s.end }

// SpreadStage is [Fleet.Spread] for a stage, of which a fleet can have one. Relays send it like anything else.
func (f *Fleet) SpreadStage(bytes int, limit time.Duration) Result {
	begin := func() int {
		first := len(f.objects)
		added := f.upload(bytes)
		f.stage = stage{first, len(f.objects)}
		for _, m := range f.mirrors {
			m.advance()
			m.step()
		}
		return added
	}
	return f.measure(begin, limit, 0, func(m *mirror) time.Duration {
		if m.staged < f.stage.end-f.stage.first {
			return Never
		}
		return m.stagedAt
	})
}

// Restart kills mirror i, and starts it again after a while with its objects and its plan.
func (f *Fleet) Restart(i int, after time.Duration) {
	m := f.mirrors[i]
	m.fault = Dead
	m.checkIns++
	for _, other := range f.mirrors {
		for _, r := range slices.Clone(other.running) {
			if other == m || r.connection.from == &m.host {
				r.end(schedule.Failed)
			}
		}
	}
	f.after(after, func() {
		m.fault = Sound
		m.scheduler = f.newScheduler()
		m.walks = [2]walk{{planned: f.versions[m.whole].objects}}
		m.target = m.whole
		m.started = false
		clear(m.idle)
		m.checkIn()
	})
}
