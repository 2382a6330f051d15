// Package silence times a read out by how long no server has sent a byte, so that a slow
// transfer never fails and a stalled one always does.
package silence

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// ErrTimedOut is the cause with which a wait ends when its clock runs out.
var ErrTimedOut = errors.New("timed out")

// tick is how often a wait looks at its clock. A gap of more than two is time in which this process didn't run.
const tick = 500 * time.Millisecond

// Transport notes when any server last sent part of an answer. A refusal is none.
type Transport struct {
	http.RoundTripper
	at atomic.Pointer[time.Time]
}

// NewTransport wraps base.
func NewTransport(base http.RoundTripper) *Transport {
	t := &Transport{RoundTripper: base}
	t.at.Store(new(time.Time))
	return t
}

// RoundTrip implements [http.RoundTripper].
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		response.Body = &notedBody{response.Body, t.progressOf(request), refusalBytes(request)}
	}
	return response, nil
}

// progressOf returns what to call when part of a request's answer comes. Whoever follows
// versions asks for news all the time, so that counts only for the read that asked.
func (t *Transport) progressOf(request *http.Request) func() {
	if !strings.HasSuffix(request.URL.Path, wire.PathHead) && !strings.HasSuffix(request.URL.Path, wire.PathWatch) {
		return func() { t.at.Store(new(time.Now())) }
	}
	return func() {
		if own := Of(request.Context()); own != nil {
			own.Pause()
			own.Resume()
		}
	}
}

// refusalBytes bounds the length of a reply in which a server says that it lacks all the objects asked for.
func refusalBytes(request *http.Request) int {
	switch path := request.URL.Path; {
	case strings.HasSuffix(path, wire.PathObjects):
		return int(request.ContentLength) / len(object.ID{}) * object.MaxHeaderSize
	case strings.Contains(path, wire.PathParts):
		return object.MaxHeaderSize
	}
	return 0
}

type notedBody struct {
	io.ReadCloser
	progress func()
	// unproven is how many more bytes may come before the reply is known to be more than a refusal.
	unproven int
}

func (b *notedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.unproven -= n; n > 0 && b.unproven < 0 {
		b.progress()
	}
	return n, err
}

// Clock is the one clock of a read: how long it has waited with no byte from anyone.
// It travels in the context, so the read's lookups, fetches and searches for a server all
// draw on it. It stands still while none of those waits, while it is paused, and while the process is suspended.
type Clock struct {
	Limit time.Duration
	last  *Transport

	mu      sync.Mutex
	waiting int
	paused  int
	length  time.Duration // as of updated
	updated time.Time
}

type clockKey struct{}

// NewClock returns a clock that runs out once nothing has come through the transport for so long.
func (t *Transport) NewClock(limit time.Duration) *Clock { return &Clock{Limit: limit, last: t} }

// Attach returns a context that carries the clock.
func (c *Clock) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, clockKey{}, c)
}

// Of returns a read's clock, or nil for work in the background.
func Of(ctx context.Context) *Clock {
	c, _ := ctx.Value(clockKey{}).(*Clock)
	return c
}

// update counts the time since the last call, then adds to the numbers of waits and
// pauses, and returns how long the read has left.
func (c *Clock) update(waits, pauses int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if last := *c.last.at.Load(); !last.Before(c.updated) {
		c.length = 0
		c.updated = last
	}
	if c.paused > 0 {
		c.length = 0
	} else if c.waiting > 0 {
		c.length += min(now.Sub(c.updated), 2*tick)
	}
	c.updated = now
	c.waiting += waits
	c.paused += pauses
	return c.Limit - c.length
}

// HasRunOut reports whether the read has waited for its limit. Work with no clock never has.
func (c *Clock) HasRunOut() bool { return c != nil && c.update(0, 0) <= 0 }

// Pause is for when the read has something to hand on, which may block. The clock
// starts again from zero.
func (c *Clock) Pause() { c.update(0, +1) }

// Resume ends a pause.
func (c *Clock) Resume() { c.update(0, -1) }

// Wait runs the clock until done. The context ends with errTimedOut if the clock runs out.
func (c *Clock) Wait(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	left := c.update(+1, 0)
	go func() {
		for ; left > 0; left = c.update(0, 0) {
			if !delay.For(ctx, min(left, tick)) {
				return
			}
		}
		cancel(ErrTimedOut)
	}()
	return ctx, func() {
		cancel(nil)
		c.update(-1, 0)
	}
}
