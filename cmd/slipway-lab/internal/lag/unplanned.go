package lag

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// Add appends a publish that the schedule didn't plan. Only the goroutine that publishes may call it.
func (r *Record) Add(change standin.Change, due time.Time) Publish {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := Publish{Number: len(r.Publishes), Change: change, Due: due}
	r.Publishes = append(r.Publishes, p)
	return p
}

// known returns the publishes so far, for a goroutine that runs beside [Record.Add].
func (r *Record) known() []Publish {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Publishes
}

// Began returns when the first counted publish is due.
func (r *Record) Began() time.Time { return r.known()[r.Schedule.Warmup].Due }

// Conduct follows every mirror and runs the sideshows, for as long as publish runs.
func (r *Record) Conduct(ctx context.Context, system System, sideshows []Sideshow, publish func(context.Context) error) error {
	running, finish := context.WithCancel(ctx)
	defer finish()
	group, running := errgroup.WithContext(running)
	for mirror := range r.Mirrors {
		group.Go(func() error { return system.Follow(running, r, mirror) })
	}
	for _, sideshow := range sideshows {
		group.Go(func() error { return sideshow(running, r) })
	}
	group.Go(func() error {
		if err := publish(running); err != nil {
			return err
		}
		finish()
		return nil
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}
