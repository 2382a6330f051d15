package mirror

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// placement is a mirror's place in the fleet. It is saved, so that a restart of
// every mirror at once sends none but the holders to the origin.
type placement struct {
	Sources []string    `json:"sources,omitempty"`
	Plan    *fleet.Plan `json:"plan,omitempty"`
	Site    site        `json:"site,omitzero"`

	advised bool // since the mirror started
}

// applyPlacement follows the origin's advice.
func (m *Mirror) applyPlacement(advice fleet.Advice) {
	f := m.fleet
	next := placement{Sources: advice.Spares, advised: true}
	f.mu.Lock()
	if len(next.Sources) == 0 {
		next.Sources = f.place.Sources
	}
	next.Plan = cmp.Or(advice.Plan, f.place.Plan)
	next.Site = m.sources.locate(f.place.Site)
	moved := next.Site != f.place.Site || next.Plan != f.place.Plan || !slices.Equal(next.Sources, f.place.Sources)
	f.place = next
	f.mu.Unlock()
	if moved {
		m.sources.advise(next.Sources, next.Plan)
		f.markAdvised()
		_ = saveMeta(m.store, placementKey, next) // the origin repeats its advice
	}
}

// timing returns a context in which a check-in measures the distance to the origin.
func (f *membership) timing(ctx context.Context) context.Context {
	return withRoundTrips(ctx, f.roundTrips.add)
}

// describeLink adds to a report what the mirror has seen of its link and its
// peers. The caller holds the membership's lock.
func (m *Mirror) describeLink(report *fleet.Report) {
	f := m.fleet
	report.Link = fleet.Link{Down: m.sources.pool.Rate(), Up: m.server.CurrentUploadLimit(), Sent: m.server.TakePeak()}
	plan := cmp.Or(f.place.Plan, &fleet.Plan{})
	report.PlanSum, report.Sources = plan.Sum(), plan.Sources()
	site := m.sources.locate(f.place.Site)
	report.Site, report.OriginRTT = site.Node, cmp.Or(site.RoundTrip, f.roundTrips.least())
	report.Received = map[string]uint64{}
	report.Waited = map[string]time.Duration{}
	report.Sending = map[string]time.Duration{}
	reported := map[string]fetch.SourceStats{}
	for _, stat := range m.sources.pool.Stats() {
		url := stat.Source.String()
		before := f.reported[url]
		reported[url] = stat
		if now, then := stat.Verified-stat.Staged, before.Verified-before.Staged; now > then {
			report.Received[url] = now - then
		}
		if stat.Waited > before.Waited {
			report.Waited[url] = stat.Waited - before.Waited
			report.Sending[url] = stat.Sending - before.Sending
		}
		if stat.PassedOver > before.PassedOver || (stat.Lied && !before.Lied) {
			report.PassedOver = append(report.PassedOver, url)
		}
	}
	f.reported = reported
}
