package redirector

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/pool"
	"github.com/harborline/slipway/internal/serve"
)

// tryVisitFor is below what package managers wait.
const tryVisitFor = 4 * time.Second

// The statusHandler says how the redirector is. It wraps the cache's [serve.Node], so that /metrics counts the same problems.
type statusHandler struct {
	serve.Node
	server  *serve.Server
	offer   *offer
	mirrors *pool.Pool
	group   *peers.Group
	history *history
}

// report is the JSON of /status.
type report struct {
	Role        string `json:"role"`
	Version     uint64 `json:"version"`
	NewestKnown uint64 `json:"newest_known"`
	// Mirrors counts the live ones that have Version or a later one, and Behind the other live ones.
	Mirrors  int      `json:"mirrors"`
	Behind   int      `json:"mirrors_behind"`
	Caches   int      `json:"caches"` // that can take readers
	Healthy  bool     `json:"healthy"`
	Problems []string `json:"problems,omitempty"`
}

// Status is for [serve.Node].
func (s *statusHandler) Status() wire.Status {
	status := s.Node.Status()
	status.Role, status.Problems = "redirector", s.report(context.Background()).Problems
	return status
}

func (s *statusHandler) report(ctx context.Context) report {
	current := s.offer.current.Load()
	r := report{Role: "redirector", Version: current.Version, NewestKnown: current.Version}
	live, _ := s.mirrors.Survey()
	for _, h := range live {
		r.NewestKnown = max(r.NewestKnown, h.Root.Version)
		switch {
		case h.Weight == 0:
		case h.Root.Version >= r.Version:
			r.Mirrors++
		default:
			r.Behind++
		}
	}
	absent, noIndex := s.group.Health()
	if noIndex == nil {
		noIndex = s.tryVisit(ctx)
	}
	r.Healthy = noIndex == nil
	var failedCaches []string
	r.Caches, failedCaches = s.mirrors.Caches()
	r.Problems = slices.Concat(s.Node.Status().Problems, absent, s.server.HostProblems(), s.mirrors.Problems(), failedCaches)
	if noIndex != nil {
		r.Problems = append(r.Problems, "No index can be given: "+noIndex.Error())
	}
	if problem := s.offer.problem.Load(); problem != nil {
		r.Problems = append(r.Problems, *problem)
	}
	if s.history.isLate() {
		r.Problems = append(r.Problems, "Some retained versions have yet to be read, so a deleted package may get 503")
	}
	for _, name := range current.hidden {
		r.Problems = append(r.Problems, fmt.Sprintf("The tree's %q is hidden by the redirector's own URL, and can be read only under /v/VERSION/", name))
	}
	return r
}

// tryVisit does what a new visit would before it reads its first index, but takes no version.
func (s *statusHandler) tryVisit(ctx context.Context) error {
	if s.offer.version() == 0 {
		return errNoVersion
	}
	ctx, cancel := context.WithTimeout(ctx, tryVisitFor)
	defer cancel()
	version, err := s.group.Newest(ctx)
	if err != nil {
		return err
	}
	version = max(version, s.offer.version())
	if live, _ := s.mirrors.Survey(); !s.offer.hasIndexes(version, live) {
		return fmt.Errorf("no server that answers has version %d", version)
	}
	root, err := s.offer.root(ctx, version)
	if err == nil {
		_, err = s.server.Find(ctx, root, "healthz") // any name needs the top folder
	}
	return err
}

// status answers /status and /healthz.
func (s *statusHandler) status(x serve.Exchange, _ string) error {
	r, w := s.report(x.Context()), x.Reply()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set(wire.HeaderProtocol, wire.Protocol)
	if !r.Healthy {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	return json.NewEncoder(w).Encode(r)
}
