package origin

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

var (
	// refusalReasons are the kinds of [control.Failure] that have a label of their own.
	refusalReasons = []string{"conflict", "denied", "mass-delete", "taken-down", "usage", "expired"}
	// retriedFailures are those after which a publisher tries again by itself.
	retriedFailures = []string{"retry", "incomplete", "head-moved", "forgotten"}
)

// publishMetrics count what became of the publishes that this node answered as the leader. Anyone
// may read them, so they name no publisher, path or stage. docs/reference/monitoring.md lists them.
type publishMetrics struct {
	service  *publishService
	accepted *prometheus.CounterVec
	refused  *prometheus.CounterVec
}

func newPublishMetrics(service *publishService, registry *prometheus.Registry) *publishMetrics {
	auto := promauto.With(registry)
	m := &publishMetrics{
		service:  service,
		accepted: auto.NewCounterVec(prometheus.CounterOpts{Name: "slipway_origin_publishes_total", Help: "Publishes accepted as the leader."}, []string{"made"}),
		refused:  auto.NewCounterVec(prometheus.CounterOpts{Name: "slipway_origin_refusals_total", Help: "Publishes refused as the leader."}, []string{"reason"}),
	}
	// A series must be there at 0 for its first rise to show.
	for _, made := range []string{"version", "revision", "nothing"} {
		m.accepted.WithLabelValues(made)
	}
	for _, reason := range append(refusalReasons, "no-room", "other") {
		m.refused.WithLabelValues(reason)
	}
	gauge := func(name, help string, read func(*state.State) float64) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "slipway_origin_" + name, Help: help}, func() float64 { return view(service.replica, read) })
	}
	gauge("last_publish_age_seconds", "Time since the head was published, or 0 if there is none.", headAge)
	gauge("stages", "Stages that are open.", func(s *state.State) float64 { return float64(len(s.Stages().Open)) })
	gauge("stages_spreading", "Stages that mirrors may fetch.", func(s *state.State) float64 { return float64(len(s.Stages().Spreading())) })
	gauge("oldest_staged_seconds", "Age of the oldest staged change, or 0 if there is none.", oldestStagedAge)
	return m
}

func headAge(s *state.State) float64 {
	head := s.Head()
	if head.Version == 0 {
		return 0
	}
	return max(0, time.Since(time.Unix(s.Checkpoint().PublishedAt(head.Root), 0)).Seconds())
}

func oldestStagedAge(s *state.State) (seconds float64) {
	for _, stage := range s.Stages().Open {
		seconds = max(seconds, time.Since(stage.Revisions[0].Time).Seconds())
	}
	return seconds
}

// begin counts the keys that get no further than [publishService.begin].
func (m *publishMetrics) begin(ctx context.Context, from control.Caller, opening control.Opening) (control.Ticket, error) {
	ticket, err := m.service.begin(ctx, from, opening)
	if errors.Is(err, control.ErrDenied) {
		m.countRefusal(err)
	}
	return ticket, err
}

// publish counts the outcome of [publishService.publish].
func (m *publishMetrics) publish(ctx context.Context, from control.Caller, request control.Request, body io.Reader) (control.Outcome, error) {
	outcome, err := m.service.publish(ctx, from, request, body)
	switch {
	case request.DryRun, err != nil && ctx.Err() != nil:
	case err != nil:
		m.countRefusal(err)
	case !outcome.Made || outcome.Repeated:
		m.accepted.WithLabelValues("nothing").Inc()
	case outcome.Staged != nil:
		m.accepted.WithLabelValues("revision").Inc()
	default:
		m.accepted.WithLabelValues("version").Inc()
	}
	return outcome, err
}

func (m *publishMetrics) countRefusal(err error) {
	switch failure, _ := control.Describe(err); {
	case errors.Is(err, store.ErrFull):
		m.refused.WithLabelValues("no-room").Inc()
	case slices.Contains(refusalReasons, failure.Kind):
		m.refused.WithLabelValues(failure.Kind).Inc()
	case !slices.Contains(retriedFailures, failure.Kind):
		m.refused.WithLabelValues("other").Inc()
	}
}
