package plan

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/origin/state"
)

const (
	// clockTolerance is how far sound clocks may differ.
	clockTolerance = time.Minute
	// maxStampLead is how far ahead the stamps of versions that are given up are believed,
	// in seconds. Quick publishes add one each, but a thief may have signed any.
	maxStampLead = 3600
)

// chooseTime dates the new version after all that a reader may have seen. A stamp from the
// future would put all later ones there, so no server's clock can move it forward.
func (d *decision) chooseTime() {
	p := &d.plan
	clocks := []time.Duration{0}
	for _, server := range d.Servers {
		if server.Clock != nil {
			clocks = append(clocks, *server.Clock)
		}
	}
	slices.Sort(clocks)
	if median := clocks[(len(clocks)-1)/2]; median.Abs() > clockTolerance {
		p.ServersAhead = median
	}
	roots := slices.Concat(d.log.Roots, d.signed, rootsOf(d.sighted))
	ahead := max(0, -p.ServersAhead)
	for _, root := range roots {
		if age := d.Now.Sub(time.Unix(root.Stamp, 0)); age >= 0 { // nor back before a version
			ahead = min(ahead, age)
		}
	}
	p.Time = d.Now.Add(-ahead).UTC().Truncate(time.Second)

	p.Stamp = state.NextStamp(p.Content.Root, p.Time.Unix()+1) // a lost version may be of this very second
	limit := p.Stamp + maxStampLead
	for _, root := range roots {
		if root.Stamp < limit {
			p.Stamp = max(p.Stamp, root.Stamp+1)
		}
	}
	for _, order := range p.Takedowns { // or what is published next would count as erased
		p.Stamp = max(p.Stamp, order.Stamp+1)
	}
}
