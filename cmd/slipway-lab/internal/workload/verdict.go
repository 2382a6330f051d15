package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// A verdict is how a command that makes no version ended.
type verdict struct {
	span     history.Span // of all its runs
	outcome  history.Outcome
	output   string
	failure  string
	outlived bool
}

// decided reports whether running the command again would change nothing.
func (v verdict) decided() bool {
	return slices.Contains([]history.Outcome{history.OK, history.Conflict, history.NotFound, history.Expired, history.Corrupt, history.TakenDown}, v.outcome)
}

// try runs a command once.
func (a *actor) try(ctx context.Context, stdin []byte, args ...string) (v verdict) {
	cmd := command(a.cli, args...)
	cmd.Stdin = newPipe(stdin, 0)
	v.span.Start = a.Recorder.Now()
	output, err := cmd.Output(ctx)
	v.span.End = a.Recorder.Now()
	v.output = output
	v.outcome, v.failure = commandOutcome(ctx, err)
	return v
}

// retry runs a command until it is decided.
func (a *actor) retry(ctx context.Context, args ...string) verdict {
	return a.untilDecided(ctx, func() verdict { return a.try(ctx, nil, args...) })
}

// persist is retry for a command that prints a number, which is its acknowledgement. Some runs are killed.
func (a *actor) persist(ctx context.Context, stdin []byte, args ...string) verdict {
	return a.untilDecided(ctx, func() verdict {
		run, cancel := a.mortal(ctx, a.IntN(killOneIn) == 0)
		defer cancel()
		v := a.try(run, stdin, args...)
		if a.needsID(ctx, v.failure) {
			args = slices.Concat(args, []string{"--id", a.newChange()})
		}
		if earlier, found := outlived(v.failure); found {
			v.outcome, v.outlived, v.output = history.OK, true, fmt.Sprint(earlier.revision)
		}
		if v.outcome == history.Killed && number(v.output) != 0 {
			v.outcome = history.OK
		}
		return v
	})
}

func (a *actor) untilDecided(ctx context.Context, run func() verdict) verdict {
	start := a.Recorder.Now()
	var failure string // the last, since a run that the workload's end kills has none
	for {
		v := run()
		v.span.Start = start
		if v.decided() {
			return v
		}
		failure = cmp.Or(v.failure, failure)
		if !a.rest(ctx, 100*time.Millisecond) {
			v.failure = failure
			return v
		}
	}
}

// mortal returns the context of a command that, with kill, ends at a random moment in its usual length.
func (a *actor) mortal(ctx context.Context, kill bool) (context.Context, context.CancelFunc) {
	if !kill {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Duration(a.Int64N(int64(killWithin+a.pipeTakes))))
}
