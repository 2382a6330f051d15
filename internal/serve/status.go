package serve

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/release"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/serve/host"
	"github.com/harborline/slipway/internal/serve/pages"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// staleHeartbeat is the age at which the status says that the origin is out of touch.
const staleHeartbeat = 15 * time.Minute

// latestPatience bounds a status's wait for the node, which may have no quorum.
const latestPatience = time.Second

// The statusHandler describes the server to people and monitors. Its pages, JSON and metrics have one source, so they agree.
type statusHandler struct {
	store    Store
	board    *bulletin.Board
	node     Node
	versions *versionGate
	limits   *limits
	port     *conns.Port
	host     atomic.Pointer[host.Listener] // or nil
	urls     *urlLayout
	fleet    *fleetCache // or nil
	settings Settings
	stopping context.Context
}

// status gathers what the node, the board and the store know. It also returns
// the root on offer, which is zero if there is none.
func (s *statusHandler) status(ctx context.Context) (wire.Status, trust.SignedRoot) {
	ctx, cancel := context.WithTimeout(ctx, latestPatience)
	defer cancel()
	st := s.node.Status()
	st.Problems = slices.Clone(st.Problems)
	root, done, err := s.versions.acquireLatest(ctx, false)
	if err == nil {
		done()
		st.Version = root.Version
		st.PublishedAt = time.Unix(root.Stamp, 0).UTC()
	} else if err != errNoVersion { //nolint:errorlint // never wrapped
		st.Problems = append(st.Problems, err.Error())
	}

	board := s.board.State()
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
	kept := s.store.Kept()
	st.Oldest = kept.Oldest
	st.Retained = kept.Count
	st.Freeing = kept.Freeing
	stats := s.store.Stats()
	st.Damaged = stats.Damaged
	st.ScrubbedAt = stats.ScrubbedAt
	st.DiskBytes = uint64(stats.DiskBytes)
	if stats.Full && !st.DiskFull { // otherwise the node has said so
		st.DiskFull = true
		st.Problems = append(st.Problems, "The disk is full, or the disk limit is reached. The versions that are held are still served.")
	}
	st.SentBytes = s.port.Link.Sent()
	if s.port.Link.Full() {
		st.LinkFull = true
		st.Problems = append(st.Problems, linkIsFull)
	}
	if problem := s.port.Problem(); problem != "" {
		st.Problems = append(st.Problems, problem)
	}
	st.Problems = plainProblems(append(st.Problems, s.host.Load().Problems()...))
	return st, root
}

func (s *statusHandler) statusJSON(w *reply, r *http.Request, _ string) error {
	st, _ := s.status(r.Context())
	return w.sendJSON(r, st)
}

var errNoFleet = refusal{http.StatusNotFound, "only an origin node knows the fleet"}

func (s *statusHandler) fleetJSON(w *reply, r *http.Request, _ string) error {
	if s.fleet == nil {
		return errNoFleet
	}
	body, err := s.fleet.asJSON()
	if err != nil {
		return unavailable{err}
	}
	defer s.limits.fleets.hold(body, w)()
	w.speakProtocol()
	return w.sendText(r, jsonType, body)
}

func (s *statusHandler) cacheList(w *reply, r *http.Request, _ string) error {
	if s.fleet == nil {
		return errNoFleet
	}
	view, err := s.fleet.get()
	if err == nil && view.CacheList == nil {
		err = errors.New("the leader is new, and has yet to list the caches")
	}
	if err != nil {
		return unavailable{err}
	}
	w.speakProtocol()
	return w.sendText(r, plainText, view.CacheList)
}

// fleetCache keeps strangers' page loads from becoming work for the leader. Only an origin node has one.
type fleetCache struct {
	ask      func(context.Context) (fleet.View, error)
	stopping context.Context

	mu   sync.Mutex
	at   time.Time
	view fleet.View
	err  error
	body []byte // view as JSON, once that has been asked for
}

// get returns a recent view of the fleet, which callers must not change.
func (c *fleetCache) get() (fleet.View, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refresh()
	return c.view, c.err
}

// asJSON is get for replies, which share one body.
func (c *fleetCache) asJSON() ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refresh(); c.err != nil || c.body != nil {
		return c.body, c.err
	}
	view := c.view
	view.CacheList = nil
	body, err := json.Marshal(view)
	if err != nil {
		return nil, err
	}
	c.body = append(body, '\n')
	return c.body, nil
}

// refresh needs mu.
func (c *fleetCache) refresh() {
	if time.Since(c.at) > time.Second {
		ctx, cancel := context.WithTimeout(c.stopping, latestPatience)
		defer cancel()
		c.view, c.err = c.ask(ctx)
		c.at, c.body = time.Now(), nil
	}
}

// healthz fails whenever /latest does, so that a load balancer uses its other servers.
func (s *statusHandler) healthz(w *reply, r *http.Request, _ string) error {
	_, release, err := s.versions.acquireForStockClient(r.Context())
	if err != nil {
		return err
	}
	release()
	return w.send(plainText, []byte("ok\n"))
}
