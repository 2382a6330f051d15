package lag

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
)

// Schedule says what is published when.
type Schedule struct {
	Kind     standin.Kind // a large change has a small one due right behind it
	Count    int
	Interval time.Duration
	Settle   time.Duration // a pause before the first publish
	// Warmup is how many routine publishes go first and aren't counted. They
	// come at the standard interval.
	Warmup int
	// Drain is how long after the last publish a mirror may still serve it.
	Drain time.Duration
	// AwaitSlow makes the run wait for the slow classes too, within Drain.
	AwaitSlow bool
	Storm     Storm
}

// StandardInterval is the time between publishes in the headline measurement.
const StandardInterval = 6 * time.Second

// Plan returns the publishes, due at offsets from the zero time.
func (s Schedule) Plan(state standin.State) (publishes []Publish) {
	var due time.Time
	add := func(kind standin.Kind) {
		change := state.Next(kind)
		publishes = append(publishes, Publish{Number: len(publishes), Change: change, Due: due})
		state = change.After
	}
	for range s.Warmup {
		add(standin.Routine)
		due = due.Add(StandardInterval)
	}
	if s.Warmup > 0 { // a long gap comes before the first counted publish too
		due = due.Add(max(s.Interval-StandardInterval, 0))
	}
	if s.Storm.Publishers > 0 {
		return append(publishes, Publish{Number: len(publishes), Change: standin.Change{Kind: standin.Storm, After: state}, Due: due})
	}
	for range s.Count {
		add(s.Kind)
		if s.Kind == standin.Large {
			add(standin.Small)
		}
		due = due.Add(s.Interval)
	}
	return publishes
}

// A Publisher makes changes.
type Publisher interface {
	// Prepare puts a change's files on the publisher's disk, ahead of time.
	Prepare(ctx context.Context, p Publish) error
	// Publish returns once the change is acknowledged. Calls come one at a time, except in a storm,
	// whose publishes are not prepared, and have their publisher's number.
	Publish(ctx context.Context, p Publish) (version uint64, err error)
}

// A System is a way to get changes onto mirrors.
type System interface {
	Publisher
	// Follow keeps one mirror's progress in the record until ctx ends.
	Follow(ctx context.Context, r *Record, mirror int) error
}

// A Sideshow runs beside the schedule from its start, until ctx ends.
type Sideshow func(ctx context.Context, r *Record) error

// Run publishes on schedule and follows every mirror, with a line of progress
// for each publish. When it fails, the record holds what was measured until then.
func (r *Record) Run(ctx context.Context, system System, progress io.Writer, sideshows ...Sideshow) error {
	const ahead = 2 // publishes that are prepared before their turn
	planned := r.Publishes
	if r.Schedule.Storm.Publishers > 0 {
		planned = planned[:r.Schedule.Warmup]
	}
	for _, p := range planned[:min(ahead, len(planned))] {
		if err := system.Prepare(ctx, p); err != nil {
			return err
		}
	}
	r.Begin(time.Now().Add(r.Schedule.Settle))

	prepared := new(Progress)
	prepared.Reach(ahead, time.Now())
	prepare := func(ctx context.Context, _ *Record) error {
		for n := ahead; n < len(planned) && r.Origin.Await(ctx, n-ahead+1); n++ {
			if err := system.Prepare(ctx, planned[n]); err != nil {
				return err
			}
			prepared.Reach(n+1, time.Now())
		}
		return nil
	}
	described := new(Progress)
	describe := func(ctx context.Context, _ *Record) error {
		for n := 0; n < len(planned) && r.AwaitMirrors(ctx, n+1, false); n++ {
			fmt.Fprintln(progress, r.describe(n))
			described.Reach(n+1, time.Now())
		}
		return nil
	}
	return r.Conduct(ctx, system, append(sideshows, prepare, describe), func(ctx context.Context) error {
		for n := range planned {
			if !delay.For(ctx, time.Until(r.Publishes[n].Due)) || !prepared.Await(ctx, n+1) {
				return nil
			}
			if err := r.Publish(ctx, system, n); err != nil {
				return err
			}
		}
		if r.Schedule.Storm.Publishers > 0 && delay.For(ctx, time.Until(r.Began())) {
			if err := r.storm(ctx, system); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, r.Schedule.Drain)
		defer cancel()
		described.Await(ctx, len(planned))
		r.AwaitMirrors(ctx, len(r.Publishes), r.Schedule.AwaitSlow)
		return nil
	})
}

// Begin makes the planned publishes due from a time on.
func (r *Record) Begin(start time.Time) {
	for i := range r.Publishes {
		r.Publishes[i].Due = start.Add(r.Publishes[i].Due.Sub(time.Time{}))
	}
}

// Publish makes the publish of a number, which has been prepared, and notes its acknowledgement.
func (r *Record) Publish(ctx context.Context, publisher Publisher, n int) error {
	version, err := publisher.Publish(ctx, r.Publishes[n])
	if err != nil {
		return fmt.Errorf("publish %d: %w", n, err)
	}
	r.Publishes[n].Version = version
	r.Origin.Reach(n+1, time.Now())
	return nil
}

// AwaitMirrors reports whether the fast mirrors, or all, reached count publishes before ctx ended.
func (r *Record) AwaitMirrors(ctx context.Context, count int, slowToo bool) bool {
	for i, m := range r.Mirrors {
		if (slowToo || m.Fast()) && !r.Served[i].Await(ctx, count) {
			return false
		}
	}
	return r.Origin.Await(ctx, count)
}

// describe returns a line about a publish that the fast mirrors have all reached.
func (r *Record) describe(n int) string {
	p := r.known()[n]
	var lags []sample.Seconds
	for i := range r.Mirrors {
		if s := r.sample(n, i); s.Headline() {
			lags = append(lags, s.Lag)
		}
	}
	label := fmt.Sprint("publish ", n-r.Schedule.Warmup+1)
	if n < r.Schedule.Warmup {
		label = "warm-up"
	}
	return fmt.Sprintf("%s (%s): acknowledged %v; fast mirrors %v", label, p.Kind, r.Origin.lag(n, p.Due), sample.Summarize(lags))
}
