package lag

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
	"github.com/harborline/slipway/internal/base/delay"
)

// Watched is a [System] on real machines, each of which runs a watcher.
type Watched struct {
	Publisher
	mirrors []*watch.Remote // parallel to the roster
	origins []*watch.Remote
	names   []string // of the mirrors, then the origin's nodes
}

// Connect compares clocks with the watchers of the mirrors and of the origin's nodes.
// One that doesn't answer is named on progress, and the run goes on.
func Connect(ctx context.Context, p Publisher, mirrors []roster.Mirror, origins []string, progress io.Writer) (*Watched, error) {
	w := &Watched{Publisher: p}
	for _, m := range mirrors {
		w.names = append(w.names, m.URL)
	}
	w.names = append(w.names, origins...)
	var remotes []*watch.Remote
	for _, url := range w.names {
		remote, err := watch.NewRemote(url)
		if err != nil {
			return nil, err
		}
		remotes = append(remotes, remote)
	}
	w.mirrors = remotes[:len(mirrors)]
	w.origins = remotes[len(mirrors):]

	var farthest time.Duration
	answered := 0
	for i, err := range w.each(func(_ int, remote *watch.Remote) error { return remote.Connect(ctx) }) {
		if err != nil {
			fmt.Fprintf(progress, "no watcher for %s: %v\n", w.names[i], err)
			continue
		}
		answered++
		farthest = max(farthest, remotes[i].Offset().Abs())
	}
	if answered == 0 {
		return nil, fmt.Errorf("none of %d watchers answered: run \"slipway-lab watch\" on each host", len(remotes))
	}
	fmt.Fprintf(progress, "%d of %d watchers answered; their clocks are up to %v from this one\n", answered, len(remotes), farthest.Round(time.Millisecond))
	return w, nil
}

// each calls do for every watcher at once. Its errors are parallel to names.
func (w *Watched) each(do func(i int, remote *watch.Remote) error) []error {
	errs := make([]error, len(w.names))
	var asking sync.WaitGroup
	for i, remote := range slices.Concat(w.mirrors, w.origins) {
		asking.Go(func() { errs[i] = do(i, remote) })
	}
	asking.Wait()
	return errs
}

// Follow copies a watcher's events into the record. An event carries its own
// time, so the way from the mirror's host adds nothing to the lag.
func (w *Watched) Follow(ctx context.Context, r *Record, mirror int) error {
	for ctx.Err() == nil {
		events, err := w.mirrors[mirror].Events(ctx)
		if err != nil {
			delay.For(ctx, time.Second)
		}
		for _, e := range events {
			r.noteEvent(ctx, mirror, e)
		}
	}
	return nil
}

func (r *Record) noteEvent(ctx context.Context, mirror int, e watch.Event) {
	name := r.Mirrors[mirror].Name
	if e.Wrong != "" {
		r.Wrong(name + ": " + e.Wrong)
		return
	}
	if r.noteSwitch(mirror, e) {
		return
	}
	for n := range r.known() {
		// A mirror may have a version before its publisher hears the number.
		if r.known()[n].Kind == standin.Storm || r.known()[n].After != e.Tree || !r.Origin.Await(ctx, n+1) {
			continue
		}
		if version := r.known()[n].Version; version != e.Version {
			r.Wrong(fmt.Sprintf("%s gave version %d's files as version %d", name, version, e.Version))
			return
		}
		r.Served[mirror].Reach(n+1, e.At)
	}
}

// Collect ends the connections, and returns what each host used for the counted publishes.
// With survivors, a mirror's lag is reported apart for as long as it was dead or frozen.
func (w *Watched) Collect(ctx context.Context, r *Record, survivors bool) *Hosts {
	counted := r.Counted()
	if len(counted) == 0 {
		return nil
	}
	delay.For(ctx, time.Second) // for every watcher's next reading
	usages := make([]watch.Usage, len(w.names))
	errs := w.each(func(i int, remote *watch.Remote) (err error) {
		defer remote.Close()
		usages[i], err = remote.Usage(ctx, counted[0].Due)
		if err != nil {
			usages[i].Outages = []watch.Span{{From: remote.Heard, To: time.Now()}}
		}
		return err
	})

	hosts := &Hosts{Publishes: len(counted)}
	for _, p := range counted {
		hosts.Payload += p.Size()
	}
	for i, usage := range usages {
		host := Host{Mirror: roster.Mirror{Name: w.names[i]}, Origin: true, Silent: errs[i] != nil, Usage: usage}
		if i < len(r.Mirrors) {
			host.Mirror = r.Mirrors[i]
			host.Origin = false
		}
		hosts.All = append(hosts.All, host)
		if survivors && !host.Origin {
			for _, outage := range usage.Outages {
				r.Outage(i, outage.From, outage.To)
			}
		}
	}
	return hosts
}
