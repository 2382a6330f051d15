package visit

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A step is a request, after a silence.
type step struct {
	after time.Duration
	Request
}

func entry(after time.Duration, id uint32) step {
	return step{after, Request{Entry: id, Ordered: true, PackageManager: true}}
}

func list(after time.Duration) step { return entry(after, 0) }

func repomd(after time.Duration, id uint32) step {
	return step{after, Request{Entry: id, Doubles: true, Ordered: true, PackageManager: true}}
}

const moment = 20 * time.Millisecond

// A rechecker's "A B C A" can't be told from the start of its next update, so it is promised nothing unless it pauses between them.
const (
	rechecker     = "a tool that checks all repositories, and then fetches one"
	slowRechecker = rechecker + " after 100 s of another's lists"
)

// updates make one command's requests, as each tool sends them.
var updates = map[string]func(*rand.Rand) []step{
	"apt": func(*rand.Rand) []step {
		return []step{entry(0, 1), entry(moment, 2), list(5 * time.Second), list(moment)}
	},
	"dnf": func(r *rand.Rand) (steps []step) {
		for id := range uint32(3) {
			steps = append(steps, repomd(time.Duration(r.IntN(2)*int(id))*10*time.Second, id+1))
			if r.IntN(2) == 0 {
				steps = append(steps, repomd(moment, id+1), list(moment))
			}
		}
		return steps
	},
	rechecker: func(r *rand.Rand) []step {
		return []step{repomd(0, 1), repomd(moment, 2), repomd(moment, 3), repomd(moment, r.Uint32N(3)+1), list(moment)}
	},
	slowRechecker: func(r *rand.Rand) []step {
		steps := []step{repomd(0, 1), repomd(moment, 2), repomd(moment, 3)}
		for range 100 {
			steps = append(steps, list(time.Second))
		}
		return append(steps, repomd(moment, r.Uint32N(3)+1), list(moment))
	},
	"micromamba": func(r *rand.Rand) (steps []step) {
		for _, id := range r.Perm(3) {
			steps = append(steps, step{moment, Request{Entry: uint32(id + 1), PackageManager: true}})
		}
		return steps
	},
}

// A version comes each second.
func newestAt(now time.Time) uint64 { return uint64(now.Unix()) }

func TestALoneClientsUpdateHasOneVersionThatIsNeverVeryStale(t *testing.T) {
	for tool, update := range updates {
		for _, gap := range []time.Duration{time.Millisecond, time.Second, 4 * time.Second, 40 * time.Second, time.Hour} {
			if (tool == rechecker || tool == slowRechecker) && gap < Pause {
				continue
			}
			random, now := rand.New(rand.NewPCG(1, 1)), time.Unix(1000, 0)
			var v Visit
			for n := range 2000 {
				now = now.Add(gap)
				var version uint64
				for i, s := range update(random) {
					now = now.Add(s.after)
					v = v.Next(s.Request, newestAt(now), now)
					if i == 0 {
						version = v.Version
						if stale := time.Duration(newestAt(now)-version) * time.Second; stale > 2*Patience {
							t.Fatalf("%s every %v: update %d is %v stale", tool, gap, n, stale)
						}
					}
					if v.Version != version {
						t.Fatalf("%s every %v: request %d of update %d has another version", tool, gap, i, n)
					}
				}
			}
		}
	}
}

func TestAnUpdateAfterAPauseGetsTheNewestVersion(t *testing.T) {
	now := time.Unix(1000, 0)
	v := Visit{}.Next(entry(0, 1).Request, 1, now).Next(entry(0, 2).Request, 1, now)
	for after, want := range map[time.Duration]uint64{Pause - 1: 1, Pause: 2} {
		if got := v.Next(entry(0, 1).Request, 2, now.Add(after)).Version; got != want {
			t.Errorf("after %v it gets version %d", after, got)
		}
	}
}

func TestACommandThatAddsARepositoryIsNotSplit(t *testing.T) {
	now := time.Unix(1000, 0)
	v := Visit{}.Next(repomd(0, 2).Request, 1, now)
	for _, between := range []time.Duration{20 * time.Second, time.Minute} {
		first := v.Next(repomd(0, 1).Request, 2, now.Add(between))
		if second := first.Next(repomd(0, 2).Request, 2, now.Add(between+10*time.Second)); second.Version != first.Version {
			t.Errorf("after %v it gets versions %d and %d", between, first.Version, second.Version)
		}
	}
}

func TestABusyAddressIsStaleForAMinuteAtMost(t *testing.T) {
	var v Visit
	for now := time.Unix(1000, 0); now.Unix() < 2000; now = now.Add(time.Millisecond) {
		v = v.Next(entry(0, uint32(now.UnixMilli()%3+1)).Request, newestAt(now), now)
		if stale := time.Duration(newestAt(now)-v.Version) * time.Second; stale > Patience+time.Second {
			t.Fatalf("it is %v stale", stale)
		}
	}
}

func TestAfterUpdatesHaveOverlappedTheNextOneIsNotSplit(t *testing.T) {
	now := time.Unix(1000, 0)
	var v Visit
	for _, id := range []uint32{1, 2, 3, 1, 2, 1, 3, 2, 3} {
		v = v.Next(entry(0, id).Request, 1, now)
	}
	if got := v.Next(entry(0, 1).Request, 2, now.Add(Pause)).Version; got != 2 {
		t.Errorf("it begins with version %d", got)
	}
}

func TestARetryAfterALostAnswerContinuesTheUpdate(t *testing.T) {
	now := time.Unix(1000, 0)
	v := Visit{}.Next(entry(0, 1).Request, 1, now).Next(entry(0, 2).Request, 1, now)
	if got := v.Next(entry(0, 2).Request, 2, now.Add(time.Minute)).Version; got != 1 {
		t.Errorf("it gets version %d", got)
	}
}

// After a stall between two entry points, as at a frozen redirector, a round may begin at the second.
func TestUpdatesAfterAStalledOneAreNotSplit(t *testing.T) {
	for name, stalled := range map[string][]step{
		"alone":          {entry(0, 1), entry(40*time.Second, 2)},
		"beside another": {entry(0, 1), entry(time.Second, 1), entry(moment, 2), entry(moment, 3), entry(20*time.Second, 2)},
	} {
		for _, gap := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second} {
			now := time.Unix(1000, 0)
			var v Visit
			ask := func(s step) uint64 {
				now = now.Add(s.after)
				v = v.Next(s.Request, newestAt(now), now)
				return v.Version
			}
			for _, s := range append(stalled, entry(moment, 3)) {
				ask(s)
			}
			for n := range 300 {
				first, second, third := ask(entry(gap, 1)), ask(entry(moment, 2)), ask(entry(moment, 3))
				if first != second || first != third || newestAt(now)-first > 120 {
					t.Errorf("%s, every %v: update %d has versions %d, %d and %d of %d", name, gap, n, first, second, third, newestAt(now))
					break
				}
			}
		}
	}
}
