package simulate

import (
	"fmt"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/units"
)

// Report is the outcome of a run.
type Report struct {
	Mirrors, Publishes int
	// Depths counts the fast mirrors one hop from the origin, two hops, and so on.
	Depths []int
	// Lag is over the mirrors on links of 100 Mbit/s or more.
	Lag sample.Spread
	// Each is the p99 of each publish.
	Each []sample.Seconds
	// Joining lasts until those have all measured their links.
	Joining, Publishing Phase
}

// Phase is what a stretch of simulated time cost the origin.
type Phase struct {
	Length                                 time.Duration
	CheckIns, Probes                       int
	ContentBytes, CheckInBytes, WatchBytes units.Bytes // sent
	RegisterCPU, LongestCall               time.Duration
}

func (r *Report) summarize(changes []*change) {
	var lags []sample.Seconds
	for _, c := range changes {
		lags = append(lags, c.lags...)
		r.Each = append(r.Each, sample.Summarize(c.lags).P99)
	}
	r.Publishes, r.Lag = len(changes), sample.Summarize(lags)
}

// Copies is all that the origin sent for each publish, over the change's size.
func (r Report) Copies() float64 {
	p := r.Publishing
	return float64(p.ContentBytes+p.CheckInBytes+p.WatchBytes) / payload / float64(r.Publishes)
}

func (r Report) String() string {
	p, each := r.Publishing, units.Bytes(r.Publishes)
	return fmt.Sprintf(`%d mirrors, simulated; the fast ones had measured their links after %v
depth %d; fast mirrors at each: %v
lag on 100 Mbit/s or more: %v
p99 of each publish: %.1f
origin sent %.2f copies of each change: %v of content, %v for check-ins, %v for watches
register while joining: %v
register while publishing: %v
`, r.Mirrors, r.Joining.Length.Round(time.Second), len(r.Depths), r.Depths, r.Lag, r.Each,
		r.Copies(), p.ContentBytes/each, p.CheckInBytes/each, p.WatchBytes/each, r.Joining, p)
}

func (p Phase) String() string {
	seconds := p.Length.Seconds()
	return fmt.Sprintf("%d probes; %.0f check-ins and %.2f ms of CPU a second; longest call %.2f ms",
		p.Probes, float64(p.CheckIns)/seconds, 1e3*p.RegisterCPU.Seconds()/seconds, 1e3*p.LongestCall.Seconds())
}
