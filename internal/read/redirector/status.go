package redirector

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/pool"
	"github.com/harborline/slipway/internal/serve"
)

// The statusHandler says how the redirector is. It wraps the cache's [serve.Node], so that /metrics counts the same problems.
type statusHandler struct {
	serve.Node
	server  *serve.Server
	offer   *offer
	mirrors *pool.Pool
	group   *peers.Group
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
	status.Role, status.Problems = "redirector", s.report().Problems
	return status
}

func (s *statusHandler) report() report {
	current := s.offer.current.Load()
	r := report{Role: "redirector", Version: current.Version, NewestKnown: current.Version}
	live, _ := s.mirrors.Survey()
	readable := false
	for _, h := range live {
		r.NewestKnown = max(r.NewestKnown, h.Root.Version)
		readable = readable || h.Root.Version >= r.Version
		switch {
		case h.Weight == 0:
		case h.Root.Version >= r.Version:
			r.Mirrors++
		default:
			r.Behind++
		}
	}
	absent, noIndex := s.group.Health()
	r.Healthy = r.Version != 0 && readable && noIndex == nil
	var failedCaches []string
	r.Caches, failedCaches = s.mirrors.Caches()
	r.Problems = slices.Concat(s.Node.Status().Problems, absent, s.server.HostProblems(), s.mirrors.Problems(), failedCaches)
	if noIndex != nil {
		r.Problems = append(r.Problems, "No index can be given: "+noIndex.Error())
	}
	if problem := s.offer.problem.Load(); problem != nil {
		r.Problems = append(r.Problems, *problem)
	}
	for _, name := range current.hidden {
		r.Problems = append(r.Problems, fmt.Sprintf("The tree's %q is hidden by the redirector's own URL, and can be read only under /v/VERSION/", name))
	}
	return r
}

// status answers /status and /healthz.
func (s *statusHandler) status(x serve.Exchange, _ string) error {
	r, w := s.report(), x.Reply()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set(wire.HeaderProtocol, wire.Protocol)
	if !r.Healthy {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	return json.NewEncoder(w).Encode(r)
}
