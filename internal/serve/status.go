package serve

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/release"
	"github.com/harborline/slipway/internal/serve/pages"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// staleHeartbeat is the age at which the status says that the origin is out of touch.
const staleHeartbeat = 15 * time.Minute

// latestPatience bounds a status's wait for the node, which may have no quorum.
const latestPatience = time.Second

// status gathers what the node, the board and the store know. It also returns
// the root on offer, which is zero if there is none.
func (s *Server) status(ctx context.Context) (wire.Status, trust.SignedRoot) {
	ctx, cancel := context.WithTimeout(ctx, latestPatience)
	defer cancel()
	st := s.Node.Status()
	st.Problems = slices.Clone(st.Problems)
	root, done, err := s.acquireLatest(ctx, false)
	if err == nil {
		done()
		st.Version = root.Version
		st.PublishedAt = time.Unix(root.Stamp, 0).UTC()
	} else if err != errNoVersion { //nolint:errorlint // never wrapped
		st.Problems = append(st.Problems, err.Error())
	}

	board := s.Board.State()
	st.Release = release.Version
	st.Repository = board.Chain.Repository()
	st.NewestKnown = max(st.NewestKnown, st.Version, board.Newest.Version, board.Heartbeat.Version)
	if st.NewestKnown > st.Version && !board.BehindSince.IsZero() {
		st.LagSeconds = time.Since(board.BehindSince).Seconds()
	}
	st.HeartbeatAt = board.Heartbeat.Time
	if !st.HeartbeatAt.IsZero() && time.Since(st.HeartbeatAt) > staleHeartbeat {
		st.Problems = append(st.Problems, fmt.Sprintf("The origin was last heard from %s ago, so there may be newer versions.", pages.Span(time.Since(st.HeartbeatAt))))
	}
	kept := s.Store.Kept()
	st.Oldest = kept.Oldest
	st.Retained = kept.Count
	st.Freeing = kept.Freeing
	stats := s.Store.Stats()
	st.Damaged = stats.Damaged
	st.ScrubbedAt = stats.ScrubbedAt
	st.DiskBytes = uint64(stats.DiskBytes)
	if stats.Full && !st.DiskFull { // otherwise the node has said so
		st.DiskFull = true
		st.Problems = append(st.Problems, "The disk is full, or the disk limit is reached. The versions that are held are still served.")
	}
	st.SentBytes = s.Sent()
	if problem := s.LinkProblem(); problem != "" {
		st.LinkFull = true
		st.Problems = append(st.Problems, problem)
	}
	if problem := s.port.Problem(); problem != "" {
		st.Problems = append(st.Problems, problem)
	}
	st.Problems = plainProblems(st.Problems)
	return st, root
}

// Sent counts the bytes sent since the server was made, headers included.
func (s *Server) Sent() uint64 { return s.port.Link.Sent() }

// LinkProblem says that the server's link is full, or is empty if it isn't.
func (s *Server) LinkProblem() string {
	if !s.port.Link.Full() {
		return ""
	}
	return "the link is full, so readers are being slowed to let new versions through"
}

func (s *Server) statusJSON(w *reply, r *http.Request, _ string) error {
	st, _ := s.status(r.Context())
	return s.sendJSON(w, r, st)
}

func (s *Server) fleetJSON(w *reply, r *http.Request, _ string) error {
	if s.Fleet == nil {
		return refusal{http.StatusNotFound, "only an origin node knows the fleet"}
	}
	release, err := s.limits.acquirePage(r.Context())
	if err != nil {
		return err
	}
	defer release()
	view, err := s.fleetView()
	if err != nil {
		return unavailable{err}
	}
	return s.sendJSON(w, r, view)
}

func (s *Server) sendJSON(w *reply, r *http.Request, v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	w.speakProtocol()
	return s.sendText(w, r, jsonType, append(body, '\n'))
}

// fleetCache keeps strangers' page loads from becoming work for the leader.
type fleetCache struct {
	mu   sync.Mutex
	at   time.Time
	view fleet.View
	err  error
}

// fleetView returns a recent view of the fleet, which callers must not change.
func (s *Server) fleetView() (fleet.View, error) {
	c := &s.fleet
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) > time.Second {
		ctx, cancel := context.WithTimeout(s.stopping, latestPatience)
		defer cancel()
		c.view, c.err = s.Fleet(ctx)
		c.at = time.Now()
	}
	return c.view, c.err
}
