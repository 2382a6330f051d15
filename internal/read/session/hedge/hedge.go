// Package hedge puts a small request to ever more servers until one answers, so that no
// silent server holds it up for long. Every server that was asked is accounted for.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/silence"
)

const (
	// Delay is how long one wave of servers has before the next is asked too.
	Delay = time.Second
	// Timeout bounds a small request, however steadily it trickles.
	Timeout = 8 * time.Second
)

// ErrSilent is the reply of a server that was given up on.
var ErrSilent = fail.As(fail.ErrUnavailable, "no answer in time")

// Question is a small request to one server, with the checks of its answer.
type Question[T any] func(context.Context, *wire.Client) (T, error)

// A Reply is what came of asking one server.
type Reply[T any] struct {
	From  *wire.Client
	Value T
	Err   error
	// Latency is how long the server took to begin its answer, once connected. If
	// it never did, this is how long it was waited for.
	Latency time.Duration
	// Answered says that it began one, even if only to refuse.
	Answered bool
}

// Ask puts a question to waves of servers until an answer is enough. A wave is
// asked all at once, when the wave before has failed or has had [Delay]. After
// the answer that is enough, those already asked have up to linger more.
//
// Every server asked has a reply in the result, in order of arrival.
func Ask[T any](ctx context.Context, waves [][]*wire.Client, ask Question[T], enough func(T) bool, linger time.Duration) []Reply[T] {
	if clock := silence.Of(ctx); clock != nil {
		var done func()
		ctx, done = clock.Wait(ctx)
		defer done()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var replies []Reply[T]
	arrived := make(chan Reply[T])
	timer := time.NewTimer(Delay)
	defer timer.Stop()
	pending := 0
	satisfied := false
	var latest []*wire.Client // those of the last wave that have yet to fail
	askNextWave := func() {
		latest = slices.Clone(waves[0])
		for _, c := range waves[0] {
			pending++
			go func() { arrived <- askOne(ctx, c, ask) }()
		}
		waves = waves[1:]
		timer.Reset(Delay)
	}
	for {
		for (pending == 0 || len(latest) == 0) && !satisfied && len(waves) > 0 {
			askNextWave()
		}
		if pending == 0 {
			return replies
		}
		select {
		case <-timer.C:
			if satisfied {
				cancel()
			} else if len(waves) > 0 {
				askNextWave()
			}
		case r := <-arrived:
			pending--
			replies = append(replies, r)
			if r.Err != nil {
				latest = slices.DeleteFunc(latest, func(c *wire.Client) bool { return c == r.From })
			}
			if !satisfied && r.Err == nil && enough(r.Value) {
				satisfied = true
				timer.Reset(linger)
			}
		}
	}
}

// AnyAnswer is the enough of a question that every server answers alike.
func AnyAnswer[T any](T) bool { return true }

func askOne[T any](ctx context.Context, c *wire.Client, ask Question[T]) Reply[T] {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	start := time.Now()
	var connected, firstByte atomic.Pointer[time.Time]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { connected.CompareAndSwap(nil, new(time.Now())) },
		GotFirstResponseByte: func() { firstByte.CompareAndSwap(nil, new(time.Now())) },
	})
	r := Reply[T]{From: c}
	r.Value, r.Err = ask(ctx, c)
	r.Latency = time.Since(start)
	r.Answered = r.Err == nil || LacksVersion(r.Err) || (firstByte.Load() != nil && ctx.Err() == nil)
	if r.Answered && connected.Load() != nil && firstByte.Load() != nil {
		r.Latency = firstByte.Load().Sub(*connected.Load())
	}
	if r.Err != nil && ctx.Err() != nil {
		r.Err = ErrSilent
	}
	return r
}

// First returns the first good answer, and who gave it.
func First[T any](ctx context.Context, waves [][]*wire.Client, ask Question[T]) (value T, from *wire.Client, err error) {
	replies := Ask(ctx, waves, ask, AnyAnswer, 0)
	if i := slices.IndexFunc(replies, func(r Reply[T]) bool { return r.Err == nil }); i >= 0 {
		return replies[i].Value, replies[i].From, nil
	}
	return value, nil, Refused(ctx, replies)
}

// Refusals is what each server said when none gave a good answer. It Is
// fail.ErrCorrupt if one failed verification, and otherwise fail.ErrUnavailable.
type Refusals []Reply[struct{}]

// Refused returns the replies as [Refusals], or the context's error if it has ended.
func Refused[T any](ctx context.Context, replies []Reply[T]) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var all Refusals
	for _, r := range replies {
		all = append(all, Reply[struct{}]{From: r.From, Err: r.Err})
	}
	return all
}

func (all Refusals) Error() string {
	const shown = 4
	var lines []string
	for _, r := range all[max(0, len(all)-shown):] { // the origin comes last
		line := r.Err.Error()
		if !strings.HasPrefix(line, r.From.String()) {
			line = r.From.String() + ": " + line
		}
		lines = append(lines, line)
	}
	if len(all) > shown {
		lines = append(lines, fmt.Sprintf("and %d more", len(all)-shown))
	}
	return strings.Join(lines, "; ")
}

func (all Refusals) Unwrap() error {
	if slices.ContainsFunc(all, func(r Reply[struct{}]) bool { return errors.Is(r.Err, fail.ErrCorrupt) }) {
		return fail.ErrCorrupt
	}
	return fail.ErrUnavailable
}

// LacksVersion reports whether err is a server's honest word that it doesn't hold a version.
func LacksVersion(err error) bool {
	return errors.Is(err, wire.ErrNotHeld) || errors.Is(err, fail.ErrExpired)
}

// Waves cuts servers into waves that start at the given size and then triple.
func Waves(servers []*wire.Client, size int) (waves [][]*wire.Client) {
	for ; len(servers) > 0; size *= 3 {
		n := min(size, len(servers))
		waves = append(waves, servers[:n])
		servers = servers[n:]
	}
	return waves
}
