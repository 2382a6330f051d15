package origin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/origin/succession"
)

const (
	// clockCall asks a member what its clock shows.
	clockCall control.Call[control.None, time.Time] = "/v1/peer/clock"
	// clockTolerance is how far the leader's clock may be from the others' and still be believed.
	clockTolerance = time.Minute
	// readingLife is the age by which a reading is replaced.
	readingLife = 5 * time.Second
)

// A clock gives the time for stamps. Stamps never fall, so one from the future
// would put all later ones there too. No single machine's word is enough for that.
type clock struct {
	own        func() time.Time
	succession *succession.Succession

	mu     sync.Mutex
	others map[*control.Client]reading
}

// A reading is what another machine's clock showed at a moment. It is carried forward
// on the monotonic clock, which setting this machine's time doesn't move.
type reading struct{ showed, at time.Time }

func (r reading) now() time.Time { return r.showed.Add(time.Since(r.at)) }

// serve answers a clockCall.
func (c *clock) serve(context.Context, control.Caller, control.None) (time.Time, error) {
	return c.own(), nil
}

// run keeps the readings fresh until ctx ends. Followers do so too, so that a new leader need not wait for any.
func (c *clock) run(ctx context.Context) {
	delay.Every(ctx, time.Second, func() { c.readOthers(ctx, readingLife-2*time.Second) })
}

// readOthers returns once a majority of the members have been read within maxAge, or have failed to answer.
func (c *clock) readOthers(ctx context.Context, maxAge time.Duration) {
	needed := c.succession.Members.Majority() - 1
	fresh := slices.DeleteFunc(c.readings(), func(r reading) bool { return time.Since(r.at) >= maxAge })
	if len(fresh) >= needed {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, succession.ReviewTimeout) // a later answer still counts
	defer cancel()
	c.succession.Poll(ctx, readingLife, needed, func(ctx context.Context, member *control.Client) bool {
		showed, err := clockCall.Do(ctx, member, control.None{})
		if err != nil {
			return false
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.others[member] = reading{showed, time.Now()}
		return true
	})
}

// isUnchecked reports whether there are other voters, and none has been read.
func (c *clock) isUnchecked() bool {
	return c.succession.Members.Majority() > 1 && len(c.readings()) == 0
}

func (c *clock) readings() []reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Values(c.others))
}

// now returns this machine's time, unless that is far from the median of the members'. Those
// that have not been read count as early, since a stamp that is too early does no lasting harm.
// The caller's clock, if it gave one, counts only where no member's does.
func (c *clock) now(caller reading) time.Time {
	readings := c.readings()
	if len(readings) == 0 && !caller.showed.IsZero() {
		readings = append(readings, caller)
	}
	own := c.own().Round(0)
	times := []time.Time{own}
	for _, r := range readings {
		times = append(times, r.now())
	}
	slices.SortFunc(times, time.Time.Compare)
	median := (len(times) - 1) / 2
	reachedByMajority := max(0, len(times)-c.succession.Members.Majority())
	if agreed := times[min(median, reachedByMajority)]; agreed.Sub(own).Abs() > clockTolerance {
		return agreed
	}
	return own
}
