package visit

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

var commands = flag.Int("commands", 2000, "how many commands each tool runs in each life of the model")

const second, minute = time.Second, time.Minute

// lives each say how many commands in 10,000 may be mixed, and how stale one may be.
var lives = []struct {
	life
	mixed   int
	stalest time.Duration
}{
	{life{name: "polls", leastRest: 4 * second, mostRest: 100 * second, publishes: 5 * minute, plain: true}, 0, 6 * minute},
	{life{name: "polls and reads slowly", leastRest: 4 * second, mostRest: 100 * second, publishes: 5 * minute, plain: true, slow: 1}, 0, MaxStale / 2},
	{life{name: "never rests", leastRest: second / 10, mostRest: 2 * second, publishes: 5 * second, whole: true, plain: true, proxied: true}, 0, 4 * minute},
	{hard(life{name: "errors and prompts"}), 0, MaxStale},
	// See TestKnownACommandThatLooksLikeAPollIsMixed.
	{hard(life{name: "and stalls", stalls: 0.2}), 5, MaxStale},
	{hard(life{name: "and stalls by a proxy", stalls: 0.2, proxied: true}), 20, MaxStale},
	{hard(life{name: "and other repositories", others: 0.5}), 15, MaxStale},
	{hard(life{name: "all that by a proxy", stalls: 0.2, others: 0.5, proxied: true}), 25, MaxStale},

	{life{name: "shared, every 10 s", arrivals: 10 * second, publishes: 5 * minute, plain: true}, 10, 3 * minute},
	{life{name: "shared, every 10 s, slowly", arrivals: 10 * second, publishes: 5 * minute, plain: true, slow: 1}, 150, MaxStale / 2},
	{life{name: "shared, every second", arrivals: second, publishes: 5 * minute, plain: true}, 50, 3 * minute},
	{life{name: "shared, every second, by a proxy", arrivals: second, publishes: 5 * minute, plain: true, proxied: true}, 50, 3 * minute},
}

// hard gives a life any rest at all, a version every 10 s, and every recorded error.
func hard(l life) life {
	l.leastRest, l.mostRest, l.publishes, l.slow = second/10, 10*minute, 10*second, 0.3
	return l
}

func TestRecordedCommandsAreWholeAndFresh(t *testing.T) {
	tools := loadTools(t)
	for _, l := range lives {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			for _, tool := range tools {
				o := run(tool, l.life, &current{}, *commands)
				report := t.Logf
				if o.mixed*10_000 > l.mixed*o.commands || o.stalest > l.stalest || l.name == "polls" && tool.width == 1 && o.renamed > 0 {
					report = t.Errorf
				}
				report("%s: %d of %d mixed, %d named twice, and %d stale, by %v at most", tool.name, o.mixed, o.commands, o.renamed, o.stale, o.stalest.Round(second))
			}
		})
	}
}

// A client asks one visit for things. Each version changes every file but "same".
type client struct {
	*testing.T
	Visit
	now      time.Time
	newest   uint64
	overlaps bool
}

func newClient(t *testing.T, overlaps bool) *client {
	return &client{T: t, now: time.Unix(1e9, 0), newest: 1, overlaps: overlaps}
}

func (c *client) offer() Offer {
	return Offer{c.newest, func(path string, _, _ uint64) bool { return path != "same/entry" }}
}

func (c *client) ask(after time.Duration, r Request) uint64 {
	c.now = c.now.Add(after)
	if c.Visit = c.Ask(r, c.offer(), c.now); c.Holds(r) {
		c.now = c.now.Add(Moment)
		c.Visit = c.Take(r, c.now)
	}
	return c.Version
}

func (c *client) entry(after time.Duration, repository string) uint64 {
	return c.ask(after, Request{Path: repository + "/entry", Role: Entry, Overlaps: c.overlaps})
}

func (c *client) want(want, got uint64) {
	if c.Helper(); got != want {
		c.Errorf("it gets version %d; want %d", got, want)
	}
}

func TestAVisitMovesWhenNobodyCanTell(t *testing.T) {
	c := newClient(t, true)
	c.entry(0, "same")
	c.newest++
	c.want(2, c.entry(Moment, "same"))
	c.want(2, c.entry(0, "a"))
	c.newest++
	c.want(2, c.entry(Pause-1, "a")) // another machine may be about to read its lists
	c.want(2, c.ask(Pause, Request{Path: "a/list"}))
	c.want(3, c.entry(Pause, "a"))
}

func TestAPollerThatMissedItsFirstRepositoryOnceHasOneVersion(t *testing.T) {
	c := newClient(t, false)
	c.entry(0, "same")
	c.entry(Moment, "b")
	c.entry(Pause, "b")
	for range 3 {
		c.newest++
		c.entry(Pause, "same")
		named := c.Named("same/entry", c.offer())
		c.want(named, c.entry(Moment, "b"))
	}
}

func TestAnIndexThatChangesWithoutItsEntryPointIsFresh(t *testing.T) {
	c := newClient(t, true)
	c.entry(0, "same")
	c.newest++
	c.want(2, c.ask(second, Request{Path: "same/list"}))
}

// askAtOnce returns the version that the first answer names.
func (c *client) askAtOnce(repositories ...string) (named uint64) {
	c.now = c.now.Add(2 * Pause)
	var held []Request
	for _, repository := range repositories {
		r := Request{Path: repository + "/entry", Role: Entry, Overlaps: true}
		if c.Visit = c.Ask(r, c.offer(), c.now); c.Holds(r) {
			held = append(held, r)
		}
		named = cmp.Or(named, c.Named(r.Path, c.offer()))
	}
	for _, r := range held {
		c.Visit = c.Take(r, c.now)
	}
	return named
}

func TestKnownAParallelClientsAnswersNameOneVersionFromItsFirstMove(t *testing.T) {
	c := newClient(t, true)
	c.askAtOnce("same", "a", "b")
	c.newest++
	var fault error
	if named := c.askAtOnce("same", "a", "b"); named != c.Version {
		fault = fmt.Errorf("it names versions %d and %d", named, c.Version)
	}
	c.newest++
	c.want(3, c.askAtOnce("same", "a", "b"))
	c.want(3, c.Version)
	testbug.Known(t, "parallel-update-names-two-versions", fault)
}

func TestACommandForOtherRepositoriesIsNotSplit(t *testing.T) {
	for _, overlaps := range []bool{false, true} {
		c := newClient(t, overlaps)
		c.entry(0, "b")
		c.want(1, c.entry(5*second, "a"))
		c.newest++
		c.want(1, c.entry(40*second, "b"))
	}
}

func TestAPollerMovesThoughItOnceReadMore(t *testing.T) {
	for _, overlaps := range []bool{false, true} {
		for _, polled := range [][]string{{"a"}, {"b"}, {"b", "c"}, {"a", "c"}} {
			c := newClient(t, overlaps)
			for _, repository := range []string{"a", "b", "c"} {
				c.entry(time.Millisecond, repository)
			}
			c.newest++
			for range loneRounds + 1 {
				first := c.entry(4*second, polled[0])
				for _, repository := range polled[1:] {
					c.want(first, c.entry(time.Millisecond, repository))
				}
			}
			c.want(2, c.Version)
		}
	}
}

// Whether a visit began with "b" alone or with "a b", its requests then alternate. Only their gaps can show which is a command's first.
func TestAPollerWithAPauseInEachCommandIsNotMixed(t *testing.T) {
	for _, row := range []struct {
		outOfStep   bool
		rest, pause time.Duration
		polls       int // for which it may be stale
	}{
		{true, Pause, Moment / 5, 5},
		{true, Pause, 1200 * time.Millisecond, 20},
		{true, Pause, 2 * second, 80},
		{false, Pause, 20 * second, 15},
		{false, Moment, 2 * second, 40},
	} {
		c := newClient(t, true)
		if row.outOfStep {
			c.entry(0, "b")
		}
		for range 3 {
			c.newest++
			for range row.polls {
				c.want(c.entry(row.rest, "a"), c.entry(row.pause, "b"))
			}
			c.want(c.newest, c.Version)
		}
	}
}

func TestManyRequestsAtOnceBeginACommandUnlessTheyAreDnfs(t *testing.T) {
	for name, want := range map[string]uint64{"core.db": 2, "repodata/repomd.xml": 1} {
		c := newClient(t, true)
		for _, count := range []int{6, 5} {
			for i := range count {
				c.Visit = c.Ask(Request{Path: fmt.Sprint(i, "/", name)}.From("GET", "", filename.EntryPoint, false), c.offer(), c.now)
			}
			for i := 0; count == 6 && want == 1 && i < 5; i++ { // dnf asks about the keys of the five
				c.Visit = c.Ask(Request{Path: fmt.Sprint(i, "/", name, ".asc")}, c.offer(), c.now)
			}
			c.newest, c.now = 2, c.now.Add(Pause)
		}
		c.want(want, c.Version)
	}
}

func TestALoopOfDnfsThatTakeLongOverTheirFirstListIsNotMixed(t *testing.T) {
	c := newClient(t, true)
	entry := func(after time.Duration, repository string) uint64 {
		return c.ask(after, Request{Path: repository + "/repomd.xml"}.From("GET", "", filename.EntryPoint, false))
	}
	for range 100 {
		first := entry(Moment, "a")
		c.ask(0, Request{Path: "a/list"})
		c.newest++
		c.want(first, entry(5*second, "b"))
	}
	if c.Version < 50 {
		t.Errorf("it has only version %d", c.Version)
	}
}

func TestAnAnswerThatIsOwedIsNoSilence(t *testing.T) {
	for silence, want := range map[time.Duration]uint64{MaxStale: 1, MaxStale + 1: 2} {
		c := newClient(t, false)
		c.entry(0, "a")
		c.Visit = c.Sending("a/list", c.now)
		c.newest++
		c.want(want, c.entry(silence, "b"))
	}
}

func TestALostVersionFailsASlowCommandButNotEveryLaterOne(t *testing.T) {
	c := newClient(t, true)
	c.entry(0, "a")
	c.Visit = c.Sending("a/list", c.now)
	c.newest++
	try := func(after time.Duration) uint64 {
		c.entry(after, "b")
		c.Visit = c.Lost(Request{Path: "b/entry", Role: Entry}, c.offer(), c.now)
		return c.Version
	}
	c.want(1, try(2*Linger))
	c.want(1, try(Linger-second))
	c.want(2, try(2*second))
}

func TestALookDoesNotKeepAVisit(t *testing.T) {
	c := newClient(t, false)
	c.entry(0, "a")
	c.newest++
	c.want(1, c.ask(Linger, Request{Path: "a/entry", Role: Entry, Looks: true}))
	c.want(2, c.ask(1, Request{Path: "a/entry", Role: Entry, Looks: true}))
}

func TestAVisitThatNeverRepeatsOrRestsIsSmallAndMovesInTheEnd(t *testing.T) {
	for _, path := range []func(time.Time) string{time.Time.String, func(time.Time) string { return "a/list" }} {
		c := newClient(t, false)
		c.entry(0, "a")
		c.newest++
		for range MaxStale / second {
			c.want(1, c.ask(second, Request{Path: path(c.now)}))
		}
		if len(c.Reads) > maxReads+1 {
			t.Errorf("it has %d reads", len(c.Reads))
		}
		c.want(2, c.ask(2*second, Request{Path: path(c.now)}))
	}
}

// The commands are "b", at once "a b", and the second takes 5 s to read a. The same requests are also "b a", and 5 s later "b a".
func TestKnownACommandThatLooksLikeAPollIsMixed(t *testing.T) {
	c := newClient(t, false)
	c.entry(0, "b")
	first := c.entry(Moment/2, "a")
	c.newest++
	var fault error
	if c.entry(5*second, "b") != first {
		fault = errors.New("the second command has two versions")
	}
	testbug.Known(t, "command-that-looks-like-a-poll-is-mixed", fault)
}

// The visit began with "b" alone, so "a b", "a" and a stall look like a round and its rest, but for the gap before that round.
func TestARoundThatFollowedAnotherRequestAtOnceIsNoCommand(t *testing.T) {
	c := newClient(t, false)
	c.entry(0, "b")
	c.entry(Pause, "a")
	c.entry(0, "b")
	first := c.entry(Moment/2, "a")
	c.newest++
	c.want(first, c.entry(5*second, "b"))
}

func TestCondaGetsTheNewestAfterOneRefusal(t *testing.T) {
	for parallel, want := range map[bool]uint64{true: 2, false: 1} {
		c := newClient(t, true)
		ask := func(after time.Duration, repository string) uint64 {
			r := Request{Path: repository + "/entry", Role: Entry, Overlaps: true, Parallel: parallel}
			if c.ask(after, r) < c.newest {
				c.Visit = c.Lost(r, c.offer(), c.now).Sent(r.Path, false, c.now)
			}
			return c.Version
		}
		ask(0, "a")
		ask(0, "b")
		c.newest++
		c.want(1, ask(2*Pause, "c"))
		c.want(1, ask(second, "d"))
		c.want(want, ask(Pause, "b"))
	}
}

func TestTheFirstDownloadIsSyncedAndStandsForTheRest(t *testing.T) {
	c := newClient(t, false)
	c.ask(0, Request{Path: "same/entry", Role: File})
	saved := c.Visit
	c.ask(0, Request{Path: "image", Role: File})
	if !saved.MustOutlast(Visit{}) || c.MustOutlast(saved) {
		t.Error("only the first should wait for the disk")
	}
	c.Visit = saved.Restored()
	c.newest++
	c.want(1, c.ask(second, Request{Path: "image.sig"}))
}

func TestADnfThatWasAtAPromptWhileItsVersionWasLostIsRefused(t *testing.T) {
	c := newClient(t, true)
	ask := func(after time.Duration, repository string) uint64 {
		r := Request{Path: repository + "/repomd.xml"}.From("GET", "", filename.EntryPoint, false)
		if c.ask(after, r) < c.newest {
			c.Visit = c.Lost(r, c.offer(), c.now)
		}
		if c.Version < c.newest {
			c.Visit = c.Sent(r.Path, false, c.now)
		}
		return c.Version
	}
	ask(0, "a")
	ask(0, "b")
	c.ask(0, Request{Path: "a/repomd.xml.asc"})
	c.newest++
	c.want(1, ask(2*Pause, "a"))
	for range 3 {
		c.want(1, ask(Moment/5, "a"))
	}
	c.want(2, ask(2*Pause, "a"))
}
