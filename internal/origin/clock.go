package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/succession"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// clockCall asks a member what its clock shows.
	clockCall control.Call[control.None, time.Time] = "/v1/peer/clock"
	// clockTolerance is how far two clocks may differ and still agree.
	clockTolerance = time.Second
	// callerTolerance is that for a publisher's, whose request may have been long on the way.
	callerTolerance = time.Minute
	// readingLife is the age by which a reading is replaced.
	readingLife = 5 * time.Second
)

// A clock gives the time for stamps. Stamps never fall, so one from the future
// would put all later ones there too. No single machine's word is enough for that.
type clock struct {
	own        func() time.Time
	succession *succession.Succession
	headStamp  func() int64

	mu     sync.Mutex
	others map[*control.Client]reading
	// borne is the latest time that more than the members' word speaks for: the head's stamp, or a publisher's clock.
	borne reading
	// hasHeard says that a publisher's clock is in that. The head alone may be long past.
	hasHeard bool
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
	delay.Every(ctx, time.Second, func() {
		c.hear(reading{})
		c.read(ctx, readingLife-2*time.Second, len(c.otherVoters()))
	})
}

// readOthers returns once a majority of the members have been read within maxAge, or have failed to answer.
func (c *clock) readOthers(ctx context.Context, maxAge time.Duration) {
	c.read(ctx, maxAge, c.succession.Members.Majority()-1)
}

func (c *clock) read(ctx context.Context, maxAge time.Duration, needed int) {
	fresh := slices.DeleteFunc(c.readings(), func(r reading) bool { return time.Since(r.at) >= maxAge })
	if len(fresh) >= needed {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, succession.ReviewTimeout) // a later answer still counts
	defer cancel()
	c.succession.Poll(ctx, readingLife, needed, func(ctx context.Context, member *control.Client) bool {
		asked := time.Now()
		showed, err := clockCall.Do(ctx, member, control.None{})
		if err != nil {
			return false
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		took := time.Since(asked)
		if last := c.others[member]; took < clockTolerance || time.Since(last.at) > time.Minute { // a slow answer says little
			c.others[member] = reading{showed, asked.Add(took / 2)}
		}
		return true
	})
}

// isUnchecked reports whether there are other voters, and none has been read.
func (c *clock) isUnchecked() bool {
	return c.succession.Members.Majority() > 1 && len(c.readings()) == 0
}

func (c *clock) otherVoters() (voters []*control.Client) {
	members := c.succession.Members
	for _, m := range members.Status().Members {
		if m.Voter && m.ID != members.Self {
			voters = append(voters, c.succession.Peers.Control(m.Member))
		}
	}
	return voters
}

func (c *clock) readings() (readings []reading) {
	voters := c.otherVoters()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, voter := range voters {
		if r, read := c.others[voter]; read {
			readings = append(readings, r)
		}
	}
	return readings
}

// hear takes in the head's stamp and a caller's clock, if it gave one. It returns the time that is borne out, which is zero until some caller has.
func (c *clock) hear(caller reading) reading {
	witnesses := []reading{caller}
	if earliest, _ := c.span(); !caller.showed.IsZero() && caller.now().After(earliest) {
		witnesses[0] = reading{earliest, time.Now()}
	}
	if stamp := c.headStamp(); stamp > 0 {
		witnesses = append(witnesses, reading{time.Unix(stamp, 0), time.Now()})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, witness := range witnesses {
		if !witness.showed.IsZero() && (c.borne.showed.IsZero() || witness.now().After(c.borne.now())) {
			c.borne = witness
		}
	}
	if c.hasHeard = c.hasHeard || !caller.showed.IsZero(); !c.hasHeard {
		return reading{}
	}
	return c.borne
}

// now returns the earliest that the time may be, since a stamp that is too early does no lasting harm. For a caller that
// gave its clock, that is no later than the time that is borne out: the members may all be ahead, as when they share a bad time server.
func (c *clock) now(caller reading) time.Time {
	earliest, _ := c.span()
	if caller.showed.IsZero() || earliest.Sub(caller.now()) <= callerTolerance {
		return earliest
	}
	if borne := c.hear(caller).now(); earliest.Sub(borne) > callerTolerance {
		return borne
	}
	return earliest
}

// span returns the time that a majority's clocks have reached and, unless a majority agree, how much later it may be.
func (c *clock) span() (earliest time.Time, slack time.Duration) {
	readings := c.readings()
	own := c.own().Round(0)
	times := []time.Time{own}
	for _, r := range readings {
		times = append(times, r.now())
	}
	slices.SortFunc(times, time.Time.Compare)
	majority := min(len(times), max(1, c.succession.Members.Majority()))
	earliest, latest := times[len(times)-majority], times[majority-1]
	if earliest.Sub(own).Abs() <= clockTolerance {
		earliest = own
	}
	if latest.Sub(earliest) <= clockTolerance {
		return earliest, 0
	}
	return earliest, latest.Sub(earliest).Truncate(time.Second) + time.Second
}
