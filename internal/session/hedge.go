package session

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// hedgeDelay is how long one wave of servers has before the next is asked too.
	hedgeDelay = time.Second
	// askTimeout bounds a small request, however steadily it trickles.
	askTimeout = 8 * time.Second
)

var errSilent = fail.As(fail.ErrUnavailable, "no answer in time")

type server = *wire.Client

// question is a small request to one server, with the checks of its answer.
type question[T any] func(context.Context, server) (T, error)

type reply[T any] struct {
	from  server
	value T
	err   error
	// latency is how long the server took to begin its answer, once connected. If
	// it never did, this is how long it was waited for.
	latency time.Duration
	// answered says that it began one, even if only to refuse.
	answered bool
}

// hedge puts a question to waves of servers until an answer is enough. A wave is
// asked all at once, when the wave before has failed or has had hedgeDelay. After
// the answer that is enough, those already asked have up to linger more.
//
// Every server asked has a reply in the result, in order of arrival.
func hedge[T any](ctx context.Context, waves [][]server, ask question[T], enough func(T) bool, linger time.Duration) []reply[T] {
	if clock := silenceOf(ctx); clock != nil {
		var done func()
		ctx, done = clock.wait(ctx)
		defer done()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var replies []reply[T]
	arrived := make(chan reply[T])
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	pending := 0
	satisfied := false
	askNextWave := func() {
		for _, c := range waves[0] {
			pending++
			go func() { arrived <- askOne(ctx, c, ask) }()
		}
		waves = waves[1:]
		timer.Reset(hedgeDelay)
	}
	for {
		for pending == 0 && !satisfied && len(waves) > 0 {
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
			if !satisfied && r.err == nil && enough(r.value) {
				satisfied = true
				timer.Reset(linger)
			}
		}
	}
}

// anyAnswer is the enough of a question that every server answers alike.
func anyAnswer[T any](T) bool { return true }

func askOne[T any](ctx context.Context, c server, ask question[T]) reply[T] {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	start := time.Now()
	var connected, firstByte atomic.Pointer[time.Time]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { connected.CompareAndSwap(nil, new(time.Now())) },
		GotFirstResponseByte: func() { firstByte.CompareAndSwap(nil, new(time.Now())) },
	})
	r := reply[T]{from: c}
	r.value, r.err = ask(ctx, c)
	r.latency = time.Since(start)
	r.answered = r.err == nil || lacksVersion(r.err) || (firstByte.Load() != nil && ctx.Err() == nil)
	if r.answered && connected.Load() != nil && firstByte.Load() != nil {
		r.latency = firstByte.Load().Sub(*connected.Load())
	}
	if r.err != nil && ctx.Err() != nil {
		r.err = errSilent
	}
	return r
}

// first returns the first good answer, and who gave it.
func first[T any](ctx context.Context, waves [][]server, ask question[T]) (value T, from server, err error) {
	replies := hedge(ctx, waves, ask, anyAnswer, 0)
	if i := slices.IndexFunc(replies, func(r reply[T]) bool { return r.err == nil }); i >= 0 {
		return replies[i].value, replies[i].from, nil
	}
	return value, nil, refused(ctx, replies)
}

// refusals is what each server said when none gave a good answer. It Is
// fail.ErrCorrupt if one failed verification, and otherwise fail.ErrUnavailable.
type refusals []reply[struct{}]

func refused[T any](ctx context.Context, replies []reply[T]) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var all refusals
	for _, r := range replies {
		all = append(all, reply[struct{}]{from: r.from, err: r.err})
	}
	return all
}

func (all refusals) Error() string {
	const shown = 4
	var lines []string
	for _, r := range all[max(0, len(all)-shown):] { // the origin comes last
		line := r.err.Error()
		if !strings.HasPrefix(line, r.from.String()) {
			line = r.from.String() + ": " + line
		}
		lines = append(lines, line)
	}
	if len(all) > shown {
		lines = append(lines, fmt.Sprintf("and %d more", len(all)-shown))
	}
	return strings.Join(lines, "; ")
}

func (all refusals) Unwrap() error {
	if slices.ContainsFunc(all, func(r reply[struct{}]) bool { return errors.Is(r.err, fail.ErrCorrupt) }) {
		return fail.ErrCorrupt
	}
	return fail.ErrUnavailable
}

// lacksVersion reports whether err is a server's honest word that it doesn't hold a version.
func lacksVersion(err error) bool {
	return errors.Is(err, wire.ErrNotHeld) || errors.Is(err, fail.ErrExpired)
}
