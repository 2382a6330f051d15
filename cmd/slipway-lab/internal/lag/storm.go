package lag

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
)

// stormFileSize is that of the file which each publish of a storm adds.
const stormFileSize = 20_000

// Storm is a build farm with no stage: each publisher adds a small file as soon as its last is acknowledged.
// With any publishers, it takes the place of a schedule's counted publishes.
type Storm struct {
	Publishers int
	For        time.Duration
}

// storm runs the storm, whose publishes replace the one that was planned for it. They are known
// only at its end, in the order of their versions, so until then the mirrors' switches are kept.
func (r *Record) storm(ctx context.Context, publisher Publisher) error {
	type acknowledged struct {
		Publish
		at time.Time
	}
	var mu sync.Mutex
	var made []acknowledged
	first := r.Publishes[r.Schedule.Warmup]
	tree := first.After.Tree()
	r.mu.Lock()
	r.switches = make([][]watch.Event, len(r.Mirrors))
	r.mu.Unlock()

	group, ctx := errgroup.WithContext(ctx)
	for who := range r.Schedule.Storm.Publishers {
		group.Go(func() (err error) {
			for n := 0; time.Since(first.Due) < r.Schedule.Storm.For; n++ {
				p := Publish{Number: who, Change: first.Change, Due: time.Now()}
				path := fmt.Sprintf("storm/%d/%d/%d", first.Due.Unix(), who, n)
				p.Payload = []standin.File{tree.Noise(path, stormFileSize, int(p.Due.UnixNano())+who)}
				if p.Version, err = publisher.Publish(ctx, p); err != nil {
					return fmt.Errorf("publish %s: %w", path, err)
				}
				mu.Lock()
				made = append(made, acknowledged{p, time.Now()})
				mu.Unlock()
			}
			return nil
		})
	}
	err := group.Wait()
	if len(made) == 0 {
		return err
	}
	slices.SortFunc(made, func(a, b acknowledged) int { return cmp.Compare(a.Version, b.Version) })
	publishes := slices.Clone(r.Publishes[:first.Number])
	for _, p := range made {
		p.Number = len(publishes)
		publishes = append(publishes, p.Publish)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Publishes, r.stormOver = publishes, true
	for i, p := range made {
		r.Origin.Reach(first.Number+i+1, p.at)
	}
	for mirror := range r.Mirrors {
		r.countSwitches(mirror)
	}
	return err
}

// noteSwitch takes an event if a storm has begun, and reports whether one has.
func (r *Record) noteSwitch(mirror int, e watch.Event) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.switches == nil {
		return false
	}
	r.switches[mirror] = append(r.switches[mirror], e)
	if r.stormOver {
		r.countSwitches(mirror)
	}
	return true
}

// countSwitches moves a mirror's events to its progress. It needs r.mu.
func (r *Record) countSwitches(mirror int) {
	for _, e := range r.switches[mirror] {
		reached, _ := slices.BinarySearchFunc(r.Publishes, e.Version+1, func(p Publish, v uint64) int { return cmp.Compare(p.Version, v) })
		r.Served[mirror].Reach(reached, e.At)
	}
	r.switches[mirror] = nil
}

// StormReport is the pace of a storm, and how its typical publish spread.
type StormReport struct {
	Publishes int     `json:"publishes"`
	PerSecond float64 `json:"per_second"`
	// These are when so many of the headline mirrors had a publish: each the median over the publishes.
	Half   sample.Seconds `json:"half"`
	Ninety sample.Seconds `json:"ninety"`
	Last   sample.Seconds `json:"last"`
}

func (s Storm) report(publishes []PublishLag) *StormReport {
	median := func(of func(PublishLag) sample.Seconds) sample.Seconds {
		var lags []sample.Seconds
		for _, p := range publishes {
			lags = append(lags, of(p))
		}
		return sample.Summarize(lags).P50
	}
	return &StormReport{Publishes: len(publishes), PerSecond: float64(len(publishes)) / s.For.Seconds(),
		Half:   median(func(p PublishLag) sample.Seconds { return p.P50 }),
		Ninety: median(func(p PublishLag) sample.Seconds { return p.P90 }),
		Last:   median(func(p PublishLag) sample.Seconds { return p.Max })}
}

func (r StormReport) String() string {
	return fmt.Sprintf("storm: %d publishes, %.1f a second; the typical one was at half of the fast mirrors in %v, 90%% in %v and the last in %v\n",
		r.Publishes, r.PerSecond, r.Half, r.Ninety, r.Last)
}
