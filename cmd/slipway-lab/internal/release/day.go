// Package release plays a release day on a running repository that holds a stand-in tree. Builders add
// to a stage, which spreads while fixes go past it, and lands with a new index.
// It neither starts nor breaks servers, and plays no clients.
package release

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
)

// A full day's counts.
const (
	FullMirrors  = 600
	FullBuilders = 400
	FullFiles    = 10_000
	FullSessions = 800_000 // an hour
)

// Options sizes a day.
type Options struct {
	Builders int
	Files    int           // in the release
	Warmup   int           // fixes that go first and aren't counted
	Interval time.Duration // from one fix being due to the next
	Embargo  time.Duration // the least time from the builders' start until the stage is spread
	Patience time.Duration // how long it may take to spread
	After    int           // fixes that follow the release
	Drain    time.Duration // how long after the last of them a mirror may still serve it
}

// Day is one run.
type Day struct {
	Options
	Record *lag.Record

	publisher *lag.Slipway
	origins   []string // URLs
	progress  io.Writer
	files     []standin.File // of the release
	builds    []build
	spread    *spread
	ripe      chan struct{} // closed once the stage may land
	beginning chan struct{} // wakes whoever awaits a publish

	hashesRefused int // during the embargo
	audited       int // files
}

// NewDay plans a day that starts from the publisher's head, which holds the given tree.
func NewDay(o Options, publisher *lag.Slipway, tree standin.State, mirrors []roster.Mirror, origins []string, progress io.Writer) *Day {
	publisher.Stage = "release-" + rand.Text()[:8]
	release := tree.NextRelease(o.Files)
	// The record begins with the warm-up and the first fix. The rest depends on how the stage spreads.
	schedule := lag.Schedule{Kind: standin.Small, Count: 1, Warmup: o.Warmup}
	return &Day{
		Options: o, Record: lag.NewRecord(schedule, tree, mirrors), publisher: publisher, origins: origins, progress: progress,
		files: release.Payload, spread: newSpread(mirrors, release.Size()), ripe: make(chan struct{}), beginning: make(chan struct{}),
	}
}

// ThirdDone is closed once the fast mirrors have a third of the stage, on average.
func (d *Day) ThirdDone() <-chan struct{} { return d.spread.thirdDone }

// AwaitPublish returns as the next publish begins, or false once ctx has ended.
func (d *Day) AwaitPublish(ctx context.Context) bool {
	select {
	case <-d.beginning:
		return true
	case <-ctx.Done():
		return false
	}
}

// Run plays the day, and then reads the whole release back. When it fails, [Day.Report] has what was measured until then.
func (d *Day) Run(ctx context.Context, system lag.System, sideshows ...lag.Sideshow) error {
	if err := d.prepareBuilds(ctx); err != nil {
		return err
	}
	d.Record.Begin(time.Now().Add(time.Second)) // in which the first publish is prepared
	var release lag.Publish
	err := d.Record.Conduct(ctx, system, append(sideshows, d.stage), func(ctx context.Context) (err error) {
		release, err = d.publishAll(ctx)
		return err
	})
	if err != nil {
		return err
	}
	return d.audit(ctx, release)
}

// stage is the sideshow that builds the stage and spreads it. It follows the stage until that lands.
func (d *Day) stage(ctx context.Context, r *lag.Record) error {
	if !delay.For(ctx, time.Until(r.Began())) {
		return nil
	}
	revision, err := d.build(ctx)
	if err != nil {
		return err
	}
	d.say("%d builders have added to the stage", len(d.builds))
	if err := d.checkEmbargo(ctx); err != nil {
		return err
	}
	delay.For(ctx, time.Until(r.Began().Add(d.Embargo)))
	d.spread.began = time.Now()
	if _, _, err := d.publisher.Publisher.Insist(ctx, "stage", "spread", d.publisher.Stage); err != nil {
		return err
	}
	d.say("the stage is spreading")
	return d.followSpread(ctx, revision)
}

// publishAll publishes fixes until the stage is ripe, then the release and the last fixes.
func (d *Day) publishAll(ctx context.Context) (release lag.Publish, _ error) {
	r := d.Record
	for n := range r.Publishes {
		if err := d.publisher.Prepare(ctx, r.Publishes[n]); err != nil {
			return release, err
		}
		if err := d.publish(ctx, r.Publishes[n]); err != nil {
			return release, err
		}
	}
	ripe := d.ripe
	for fix, left := 1, d.After; ripe != nil || left > 0; {
		change := d.head().Next([]standin.Kind{standin.Small, standin.Routine}[fix%2])
		if err := d.prepare(ctx, change); err != nil {
			return release, err
		}
		due := r.Began().Add(time.Duration(fix) * d.Interval)
		var err error
		select {
		case <-ripe: // the fix is made again, on top of the release
			ripe = nil
			release, err = d.land(ctx)
		case <-time.After(time.Until(due)):
			err = d.publish(ctx, r.Add(change, due))
			fix++
			if ripe == nil {
				left--
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return release, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, d.Drain)
	defer cancel()
	r.AwaitMirrors(ctx, len(r.Publishes), false)
	return release, nil
}

// land publishes the release, which is due once its index is on the publisher's disk.
func (d *Day) land(ctx context.Context) (lag.Publish, error) {
	change := d.head().NextRelease(d.Files)
	if err := d.prepare(ctx, change); err != nil {
		return lag.Publish{}, err
	}
	p := d.Record.Add(change, time.Now())
	err := d.publish(ctx, p)
	return d.Record.Publishes[p.Number], err
}

func (d *Day) head() standin.State { return d.Record.Publishes[len(d.Record.Publishes)-1].After }

// prepare readies a change as the next publish.
func (d *Day) prepare(ctx context.Context, change standin.Change) error {
	return d.publisher.Prepare(ctx, lag.Publish{Number: len(d.Record.Publishes), Change: change})
}

func (d *Day) publish(ctx context.Context, p lag.Publish) error {
	delay.For(ctx, time.Until(p.Due))
	select {
	case d.beginning <- struct{}{}:
	default:
	}
	if err := d.Record.Publish(ctx, d.publisher, p.Number); err != nil {
		return err
	}
	d.say("version %d (%s) was acknowledged in %.2f s", d.publisher.Head, p.Kind, time.Since(p.Due).Seconds())
	return nil
}

// say prints a line of progress, timed from the builders' start.
func (d *Day) say(format string, args ...any) {
	fmt.Fprintf(d.progress, "%6.1f s: %s\n", time.Since(d.Record.Began()).Seconds(), fmt.Sprintf(format, args...))
}
