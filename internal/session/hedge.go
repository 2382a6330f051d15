package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
}

// hedge puts a question to waves of servers, each wave at once, until an
// answer is enough. It then gives those already asked up to linger more. Every
// server asked has a reply in the result, in order of arrival.
func hedge[T any](ctx context.Context, waves [][]server, ask question[T], enough func(T) bool, linger time.Duration) []reply[T] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var replies []reply[T]
	arrived := make(chan reply[T])
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	pending, satisfied, due := 0, false, false
	for {
		for ; len(waves) > 0 && !satisfied && (due || pending == 0); waves = waves[1:] {
			for _, c := range waves[0] {
				pending++
				due = false
				go func() { arrived <- askOne(ctx, c, ask) }()
			}
			timer.Reset(hedgeDelay)
		}
		if pending == 0 {
			return replies
		}
		select {
		case <-timer.C:
			if due = true; satisfied {
				cancel()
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

func askOne[T any](ctx context.Context, c server, ask question[T]) reply[T] {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	value, err := ask(ctx, c)
	if err != nil && ctx.Err() != nil {
		err = errSilent
	}
	return reply[T]{c, value, err}
}

// first returns the first good answer, and who gave it.
func first[T any](ctx context.Context, waves [][]server, ask question[T]) (value T, from server, err error) {
	replies := hedge(ctx, waves, ask, func(T) bool { return true }, 0)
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
