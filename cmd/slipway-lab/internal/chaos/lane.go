package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/rig"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/workload"
	"github.com/harborline/slipway/internal/base/delay"
)

// A lane is a series of faults that runs beside the others.
//
// A lane waits for the system to get over a fault before it goes on, for longer
// than the judge allows. So a stall shows in the record, and costs time only
// when there is one.
type lane struct {
	*run
	*rand.Rand
	ctx context.Context
}

func (r *run) lane(ctx context.Context, name string) *lane {
	return &lane{r, workload.Choices(r.Seed, "faults of "+name), ctx}
}

func pick[T any](l *lane, from []T) T { return from[l.IntN(len(from))] }

func (l *lane) oneIn(n int) bool { return l.IntN(n) == 0 }

// sleep waits for a random time, up to the longest.
func (l *lane) sleep(longest time.Duration) {
	delay.For(l.ctx, time.Duration(l.Int64N(int64(longest))))
}

// next waits for a random time, and reports whether the run is still on.
func (l *lane) next(longest time.Duration) bool {
	return delay.For(l.ctx, min(time.Duration(l.Int64N(int64(longest))), l.Length-l.recorder.Now())) && l.recorder.Now() < l.Length
}

func (l *lane) await(patience time.Duration, done func() bool) bool {
	for deadline := l.recorder.Now() + patience; !done(); {
		if l.recorder.Now() > deadline || !delay.For(l.ctx, 20*time.Millisecond) {
			return false
		}
	}
	return true
}

func (l *lane) awaitPublishing() {
	since := l.recorder.Now()
	l.await(2*judge.PublishLimit, func() bool { return l.load.Resumed(since) })
}

// awaitCatchUp reports whether the nodes came to offer all that is acknowledged now.
func (l *lane) awaitCatchUp(nodes ...*node) bool {
	ctx, cancel := context.WithTimeout(l.ctx, settle)
	defer cancel()
	version := l.load.Acked()
	for _, n := range nodes {
		if n.Await(ctx, version) != nil {
			return false
		}
	}
	return true
}

func (l *lane) breakMirror(n *node) {
	for fragile := l.oneIn(2); l.next(2 * time.Second); l.awaitCatchUp(n) {
		if fragile && l.oneIn(4) {
			l.damage(n)
			continue
		}
		heal := l.strike(n, pick(l, anyFault))
		l.sleep(pick(l, []time.Duration{time.Second / 4, time.Second, time.Second, 2 * retention}))
		heal()
	}
}

// jumpClocks sets one server's wall clock after another, by minutes or days either way.
func (l *lane) jumpClocks() {
	for l.next(2 * time.Second) {
		n := pick(l, l.nodes)
		offset := pick(l, []time.Duration{0, 10 * time.Minute, 72 * time.Hour, 72 * time.Hour})
		if l.oneIn(2) {
			offset = -offset
		}
		l.check(n, rig.SetClock(n.clock(), offset))
		now := l.recorder.Now()
		l.recorder.Fault(history.Fault{Span: history.Span{Start: now, End: now}, Kind: history.Jump, Server: n.URL, Detail: offset.String()})
	}
}

// rotateKeys replaces the online key about once a run, whatever else is going on.
func (l *lane) rotateKeys() {
	for l.next(3 * l.Length / 2) {
		start := l.recorder.Now()
		l.administer("rotate")
		l.recorder.Fault(history.Fault{Span: history.Span{Start: start, End: l.recorder.Now()}, Kind: history.Rotate})
	}
}

// administer runs an admin's command, which has to see its own way through any election.
func (l *lane) administer(args ...string) bool {
	_, err := l.cluster.Run(l.ctx, args...)
	if err != nil && l.ctx.Err() == nil {
		l.recorder.Incident("%v", err)
	}
	return err == nil
}
