package session

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/delay"
)

// However short its timeout, a read waits leastSilence for its only server. Given several it waits
// failoverTime, in which it gets past frozen mirrors to the origin.
const (
	leastSilence = time.Second
	failoverTime = 6 * time.Second
)

var errTimedOut = errors.New("timed out")

// lastByte is a transport that notes when any server last sent part of an answer. A refusal is none.
type lastByte struct {
	http.RoundTripper
	at atomic.Pointer[time.Time]
}

func newLastByte(base http.RoundTripper) *lastByte {
	l := &lastByte{RoundTripper: base}
	l.at.Store(new(time.Time))
	return l
}

func (l *lastByte) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		response.Body = notedBody{response.Body, l}
	}
	return response, nil
}

type notedBody struct {
	io.ReadCloser
	last *lastByte
}

func (b notedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.last.at.Store(new(time.Now()))
	}
	return n, err
}

// silence is the one clock of a read: how long it has waited with no byte from anyone.
// It travels in the context, so the read's lookups, fetches and searches for a server all
// draw on it. It stands still while none of those waits, and while it is paused.
type silence struct {
	limit time.Duration
	last  *lastByte

	mu      sync.Mutex
	waiting int
	paused  int
	length  time.Duration // as of updated
	updated time.Time
}

type silenceKey struct{}

func (r *Reader) newSilence() *silence { return &silence{limit: r.silenceLimit(), last: r.lastByte} }

func (r *Reader) silenceLimit() time.Duration {
	if len(r.opts.Mirrors) == 1 {
		return max(r.opts.Timeout, leastSilence)
	}
	return max(r.opts.Timeout, failoverTime)
}

// timed gives a read its clock, unless it is part of one that has one.
func (r *Reader) timed(ctx context.Context) context.Context {
	if silenceOf(ctx) != nil {
		return ctx
	}
	return r.newSilence().attach(ctx)
}

func (s *silence) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, silenceKey{}, s)
}

// silenceOf returns a read's clock, or nil for work in the background.
func silenceOf(ctx context.Context) *silence {
	s, _ := ctx.Value(silenceKey{}).(*silence)
	return s
}

// update counts the time since the last call, then adds to the numbers of waits and
// pauses, and returns how long the read has left.
func (s *silence) update(waits, pauses int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if last := *s.last.at.Load(); !last.Before(s.updated) {
		s.length = 0
		s.updated = last
	}
	if s.paused > 0 {
		s.length = 0
	} else if s.waiting > 0 {
		s.length += now.Sub(s.updated)
	}
	s.updated = now
	s.waiting += waits
	s.paused += pauses
	return s.limit - s.length
}

// pause is for when the read has something to hand on, which may block. The clock
// starts again from zero.
func (s *silence) pause()  { s.update(0, +1) }
func (s *silence) resume() { s.update(0, -1) }

// wait runs the clock until done. The context ends with errTimedOut if the clock runs out.
func (s *silence) wait(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	left := s.update(+1, 0)
	go func() {
		for ; left > 0; left = s.update(0, 0) {
			if !delay.For(ctx, left) {
				return
			}
		}
		cancel(errTimedOut)
	}()
	return ctx, func() {
		cancel(nil)
		s.update(-1, 0)
	}
}
