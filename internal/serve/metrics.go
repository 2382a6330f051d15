package serve

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/pages"
)

// metrics counts what the HTTP reader does. docs/reference/monitoring.md lists them all.
type metrics struct {
	requests *prometheus.CounterVec
	delay    *prometheus.HistogramVec
	cutOff   prometheus.Counter
	handler  http.Handler
	logFault rate.Sometimes // keeps a damaged, popular file from flooding the log
}

func newMetrics(registry *prometheus.Registry, status *statusHandler) *metrics {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), stateCollector{status})
	auto := promauto.With(registry)
	return &metrics{
		requests: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "slipway_http_requests_total", Help: "Requests answered.",
		}, []string{"route", "code"}),
		delay: auto.NewHistogramVec(prometheus.HistogramOpts{
			Name: "slipway_http_first_byte_seconds", Help: "Time from a request to the start of its response.",
			Buckets: []float64{.001, .005, .02, .05, .25, 1, 5},
		}, []string{"route"}),
		cutOff: auto.NewCounter(prometheus.CounterOpts{
			Name: "slipway_http_cut_off_total", Help: "Responses left unfinished, because the client left or the store failed.",
		}),
		handler:  promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}),
		logFault: rate.Sometimes{Interval: 10 * time.Second},
	}
}

func (m *metrics) observe(route string, w *reply, cutOff bool) {
	m.requests.WithLabelValues(route, strconv.Itoa(w.status)).Inc()
	m.delay.WithLabelValues(route).Observe(w.delay.Seconds())
	if cutOff {
		m.cutOff.Inc()
	}
}

func (m *metrics) scrape(w *reply, r *http.Request, _ string) error {
	m.handler.ServeHTTP(w, r)
	return nil
}

// stateCollector reads the server's state afresh for each scrape, from the same
// sources as /status and the page, so that the three agree.
type stateCollector struct{ *statusHandler }

// Describe names nothing, since which metrics there are depends on the state.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (s stateCollector) Collect(ch chan<- prometheus.Metric) {
	out := samples(ch)
	st, _ := s.status(s.stopping)
	out.add("version", "The newest version on offer, or 0.", float64(st.Version))
	out.add("newest_known_version", "The newest version heard of.", float64(st.NewestKnown))
	out.add("lag_seconds", "How long a newer version than the one on offer has been known.", st.LagSeconds)
	out.add("problems", "Problems that /status lists.", float64(len(st.Problems)))
	if !st.HeartbeatAt.IsZero() {
		out.add("heartbeat_age_seconds", "Age of the origin's newest heartbeat.", time.Since(st.HeartbeatAt).Seconds())
	}
	progress := st.Progress
	if progress == nil {
		progress = new(wire.Progress)
	}
	out.add("sync_fetched_bytes_total", "Bytes downloaded.", float64(st.FetchedBytes))
	out.add("sync_left_bytes", "Bytes that the version being fetched still lacks.", float64(progress.BytesLeft))
	out.add("sync_cannot_keep_up", "1 if the tree changes faster than the link carries.", flag(progress.CannotKeepUp))
	out.add("sync_disk_full", "1 if syncing has stopped for want of room.", flag(st.DiskFull))
	stats := s.store.Stats()
	out.add("store_objects", "Objects stored.", float64(stats.Objects))
	out.add("store_live_bytes", "Bytes of the objects, as stored.", float64(stats.LiveBytes))
	out.add("store_disk_bytes", "Bytes on disk, with the index and what awaits compaction.", float64(stats.DiskBytes))
	out.add("store_versions", "Versions retained.", float64(st.Retained))
	out.add("store_damaged_objects", "Objects that failed a check and await repair.", float64(st.Damaged))
	out.add("http_sent_bytes_total", "Bytes sent, headers included.", float64(st.SentBytes))
	out.add("http_connections", "Open connections.", float64(s.port.Open()))
	out.add("http_turned_away_total", "Requests refused or cut off at the limit on connections.", float64(s.port.TurnedAway()))
	out.add("link_full", "1 if the uplink is full, and readers are being slowed.", flag(st.LinkFull))
	for _, m := range st.Members {
		if m.Address == st.Name {
			out.add("origin_leading", "1 if this node leads.", flag(m.Leader))
		}
		out.add("origin_member_healthy", "1 if the member counts towards a quorum.", flag(m.Healthy), "member", m.Address)
		out.add("origin_member_leader", "1 if the member leads.", flag(m.Leader), "member", m.Address)
	}
	if s.fleet != nil {
		s.collectFleet(out)
	}
}

func (s stateCollector) collectFleet(out samples) {
	view, err := s.fleet.get()
	if err != nil || !view.Settled {
		return // no figure is better than a low one
	}
	counts, caches, releases := map[fleet.State]int{}, map[fleet.State]int{}, map[string]int{}
	for _, m := range view.Mirrors {
		counts[fleet.StateOf(m)]++
		out.add("fleet_mirror_lag_seconds", "Age of the oldest recent version that the mirror lacks.", m.Lag.Seconds(), "mirror", m.Name)
	}
	for _, c := range view.Caches {
		caches[c.State]++
	}
	for _, m := range view.Everyone() {
		if m.Alive {
			releases[m.Release]++
		}
	}
	for _, state := range fleet.States {
		if state != fleet.Never {
			out.add("fleet_mirrors", "Mirrors that have checked in.", float64(counts[state]), "state", string(state))
			out.add("fleet_caches", "Caches that have checked in.", float64(caches[state]), "state", string(state))
		}
	}
	out.add("fleet_absent", "Keys whose mirror or cache never came, or has long been silent.", float64(len(view.Absent)))
	for release, n := range releases {
		out.add("fleet_releases", "Running mirrors and caches, by the release that they claim.", float64(n), "release", release)
	}
	// The newest version may still be spreading, which would flatter it.
	if n := len(view.Spreads); n > 1 && view.Spreads[n-2].Reached > 0 {
		spread := view.Spreads[n-2]
		for share, took := range map[string]time.Duration{"half": spread.Median, "most": spread.P90, "all": spread.Slowest} {
			out.add("fleet_spread_seconds", "Time for the last version but one to get to half, 90% and all of the mirrors that have it.", took.Seconds(), "reached", share)
		}
	}
}

type samples chan<- prometheus.Metric

// add sends a gauge, or a counter if its name says so. label is empty, or a
// label's name and value.
func (out samples) add(name, help string, value float64, label ...string) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	labels := prometheus.Labels{}
	if len(label) > 0 {
		labels[label[0]] = pages.Visible(label[1])
	}
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("slipway_"+name, help, nil, labels), kind, value)
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
