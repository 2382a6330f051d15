package session

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/read/session/silence"
	"github.com/harborline/slipway/internal/store/retention"
)

// hold keeps a session's version from expiring while the session is in use.
//
// It names the version regularly, to the origin and to a mirror, unless the mirror
// shows that it is still the newest. Signed times rest on clocks, so they only
// decide whether the first renewal can wait its turn. A session unused for a
// quarter of the retention stops renewing, and its next read first asks whether
// the version is still there.
type hold struct {
	session *Session
	period  time.Duration
	// doubted is since when only the session's mirror, which is down, could have had the version. Only a renewal uses it.
	doubted time.Time

	mu       sync.Mutex
	timer    *time.Timer
	lapsed   bool          // nothing renews the hold
	renewal  chan struct{} // while one is under way; closed when the version's fate is known
	busy     int
	lastUsed time.Time
	keys     *trust.Chain // under which the root was last checked
	err      error        // closed or expired, for good
}

func (h *hold) start(s *Session, newestAt time.Time) {
	h.session = s
	h.period = s.root.Retention
	h.lastUsed = time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.timer = time.AfterFunc(retention.RenewEvery(h.period), h.tick)
	if !young(newestAt, h.period) {
		h.renew() // at once, or a short command would end before the timer ran
	}
}

// young reports whether a version that was the newest at some time has most of its retention left.
func young(newestAt time.Time, period time.Duration) bool { return time.Since(newestAt) < period/2 }

func (h *hold) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.timer.Stop()
	h.err = fs.ErrClosed
}

// begin marks the session as in use until end, unless it can't be read.
func (h *hold) begin(ctx context.Context) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastUsed = time.Now()
	var unknown error
	if h.lapsed && h.err == nil {
		renewal := h.renew()
		h.mu.Unlock()
		unknown = h.await(ctx, renewal)
		h.mu.Lock()
	}
	h.checkRoot()
	if err := errors.Join(cmp.Or(h.err, unknown), ctx.Err()); err != nil {
		return err
	}
	h.busy++
	return nil
}

// await waits for a renewal, and fails if the read's clock runs out first.
func (h *hold) await(ctx context.Context, renewal <-chan struct{}) error {
	waiting, done := h.session.reader.wait(ctx)
	defer done()
	select {
	case <-renewal:
	case <-waiting.Done():
	}
	if cause := context.Cause(waiting); errors.Is(cause, silence.ErrTimedOut) {
		return fail.As(fail.ErrUnavailable, "ask whether version %d has expired: %w", h.session.root.Version, cause)
	}
	return nil
}

// checkRoot ends the session if a new key list disowns its root. The caller holds mu.
func (h *hold) checkRoot() {
	keys := h.session.reader.state.chain()
	if keys == h.keys {
		return
	}
	h.keys = keys
	root := h.session.root
	_, err := keys.OpenRoot(root.Note)
	if errors.Is(err, trust.ErrAbandoned) || errors.Is(err, trust.ErrRetiredKey) {
		h.err = cmp.Or(h.err, fail.As(fail.ErrExpired, "version %d was given up when the origin was recovered", root.Version))
	}
}

func (h *hold) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.busy--
	h.lastUsed = time.Now()
}

// Hold keeps the version from expiring until Close, however long the session goes unread.
func (s *Session) Hold(ctx context.Context) error { return s.hold.begin(ctx) }

// touch is for a read that may need no server.
func (h *hold) touch(ctx context.Context) error {
	err := h.begin(ctx)
	if err == nil {
		h.end()
	}
	return err
}

func (h *hold) tick() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lapsed = h.busy == 0 && time.Since(h.lastUsed) > h.period/4
	if !h.lapsed && h.err == nil {
		h.renew()
	}
}

// renew starts a renewal unless one is under way. The caller holds mu.
func (h *hold) renew() <-chan struct{} {
	if h.renewal != nil {
		return h.renewal
	}
	renewal := make(chan struct{})
	started := time.Now()
	h.renewal = renewal
	if !h.session.reader.inBackground(func(ctx context.Context) {
		err := h.session.renewHold(ctx)
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.err == nil {
			h.err = err
		}
		if h.err == nil {
			const shortestPause = 10 * time.Millisecond
			h.timer.Reset(max(retention.RenewEvery(h.period)-time.Since(started), shortestPause))
		}
		h.lapsed = false
		h.renewal = nil
		close(renewal)
	}) {
		h.err = fs.ErrClosed
		close(renewal)
	}
	return renewal
}

// renewHold names the version to a mirror and to the origin, which holds it at
// both. The origin is spared if the mirror proves the version still the newest.
// The only error is that the version has expired.
func (s *Session) renewHold(ctx context.Context) error {
	r := s.reader
	version := s.root.Version
	doubted := cmp.Or(s.hold.doubted, time.Now())
	s.hold.doubted = time.Time{}
	probe, cancel := context.WithTimeout(ctx, min(retention.RenewEvery(s.root.Retention)/2, hedge.Delay))
	o, err := r.askHead(probe, s.holder, false)
	cancel()
	if err == nil && o.root.Version == version && young(o.newestAt(), s.root.Retention) {
		return nil
	}

	// Every origin node is told, since one that is cut off answers but can't pass the hold on.
	// No server may delay another's hold, nor the next renewal.
	mirrors := slices.DeleteFunc(slices.Clone(s.servers.Mirrors), s.servers.IsOrigin)
	origins := append(slices.DeleteFunc(slices.Clone(s.servers.Mirrors), func(c *wire.Client) bool { return !s.servers.IsOrigin(c) }), s.servers.Origins...)
	groups := append(slices.Collect(slices.Chunk(origins, 1)), mirrors)
	results := make(chan error, len(groups))
	for _, servers := range groups {
		if !r.inBackground(func(ctx context.Context) {
			_, _, err := hedge.First(ctx, hedge.Waves(servers, 1), r.askRoot(version))
			results <- err
		}) {
			return nil
		}
	}
	var all hedge.Refusals
	for range cap(results) {
		said, ok := errors.AsType[hedge.Refusals](<-results)
		if !ok {
			return nil
		}
		all = append(all, said...)
	}
	// Each server has its own deadline, so the session's mirror may come back with the version.
	// After a whole retention, nothing that this session did still holds it there.
	holderDown := slices.ContainsFunc(all, func(r hedge.Reply[struct{}]) bool {
		return serverset.Same(r.From, s.holder) && !s.servers.IsOrigin(r.From) && !hedge.LacksVersion(r.Err)
	})
	if !s.servers.Expired(all, r.SeemsYoung(version)) {
		return nil
	}
	if holderDown && time.Since(doubted) < s.root.Retention {
		s.hold.doubted = doubted
		return nil
	}
	return errExpired(version)
}

func errExpired(version uint64) error {
	return fail.As(fail.ErrExpired, "version %d has expired", version)
}
