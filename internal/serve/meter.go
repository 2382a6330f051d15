package serve

import (
	"time"

	"github.com/harborline/slipway/internal/units"
)

// meter reads an uplink's counters.
type meter struct{ *uplink }

func (m meter) read(time.Time) (total uint64, last units.Rate) {
	return m.public(), units.Rate(m.lastRate.Load())
}
