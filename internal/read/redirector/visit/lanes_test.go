package visit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/filename"
)

// A laneClient asks for its entry points in any order, a few at a time, as dnf 5 and micromamba do.
type laneClient struct {
	Visit
	random    *rand.Rand
	name      string
	roundTrip time.Duration
	now       time.Time
	// changedIn has the last version to change each repository.
	changedIn []uint64
	newest    uint64
}

func (c *laneClient) request(repository int, suffix string) Request {
	path := fmt.Sprint(repository, "/", c.name, suffix)
	return Request{Path: path}.From("GET", "", filename.KindOf(path), false)
}

func (c *laneClient) offer() Offer {
	return Offer{c.newest, func(path string, older, newer uint64) bool {
		var repository int
		_, _ = fmt.Sscanf(path, "%d/", &repository)
		return older < c.changedIn[repository] && c.changedIn[repository] <= newer
	}}
}

// fetch counts the repositories that come in their newest form, and returns the versions that the answers name.
func (c *laneClient) fetch(repositories []int) (fresh int, named map[uint64]bool) {
	type lane struct {
		next       time.Time
		repository int
		heldUntil  time.Time
		heldAt     uint64
	}
	named = map[uint64]bool{}
	lanes := make([]*lane, min(c.request(0, "").width(), len(repositories)))
	for i := range lanes {
		lanes[i] = &lane{next: c.now.Add(time.Duration(i) * time.Millisecond)}
	}
	for len(lanes) > 0 {
		slices.SortStableFunc(lanes, func(a, b *lane) int { return a.next.Compare(b.next) })
		l := lanes[0]
		c.now = l.next
		switch {
		case l.heldAt == 0 && len(repositories) == 0:
			lanes = lanes[1:]
			continue
		case l.heldAt == 0:
			l.repository, repositories = repositories[0], repositories[1:]
			if c.Visit = c.Ask(c.request(l.repository, ""), c.offer(), c.now); c.Holds(c.request(l.repository, "")) {
				l.heldAt, l.heldUntil = c.Version, c.now.Add(Moment)
				continue
			}
		case c.Version == l.heldAt && c.now.Before(l.heldUntil):
			l.next = c.now.Add(10 * time.Millisecond)
			continue
		default:
			c.Visit, l.heldAt = c.Take(c.request(l.repository, ""), c.now), 0
		}
		if named[c.Named(c.request(l.repository, "").Path, c.offer())] = true; c.Version >= c.changedIn[l.repository] {
			fresh++
		}
		l.next = c.now.Add(c.roundTrip + time.Duration(c.random.Int64N(int64(c.roundTrip/4))))
	}
	return fresh, named
}

func TestAParallelClientOfManyRepositoriesGetsTheNewestInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, name := range []string{"repodata/repomd.xml", "repodata.json"} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond, 350 * time.Millisecond} {
			for _, count := range []int{4, 6, 12, 30} {
				c := &laneClient{random: random, name: name, roundTrip: roundTrip, now: time.Unix(1e9, 0), changedIn: make([]uint64, count), newest: 1}
				var stale, renamed int
				for range 100 {
					fresh, named := c.fetch(random.Perm(count))
					if fresh < count {
						stale++
					}
					if len(named) > 1 {
						renamed++
					}
					c.now = c.now.Add(Pause + second)
					c.newest++
					for _, repository := range random.Perm(count)[:1+random.IntN(count)] {
						c.changedIn[repository] = c.newest
					}
				}
				if stale > 0 || renamed > 1 { // see TestKnownAParallelClientsAnswersNameOneVersionFromItsFirstMove
					t.Errorf("%d of %s at %v: of 100 commands, %d are stale and %d name two versions", count, name, roundTrip, stale, renamed)
				}
			}
		}
	}
}

func TestADnfThatFetchesManyAgainAfterAPromptKeepsItsVersion(t *testing.T) {
	c := &laneClient{
		random: rand.New(rand.NewPCG(7, 8)), name: "repodata/repomd.xml", roundTrip: time.Millisecond, now: time.Unix(1e9, 0),
		changedIn: []uint64{2, 2, 2, 2, 2, 2}, newest: 1,
	}
	signed := []int{0, 1, 2, 3, 4}
	c.fetch(append(signed, 5))
	for _, repository := range signed {
		c.Visit = c.Ask(c.request(repository, ".asc"), c.offer(), c.now)
	}
	c.newest, c.now = 2, c.now.Add(2*Pause)
	if fresh, _ := c.fetch(signed); fresh > 0 {
		t.Errorf("%d come from the new version, beside one from the old", fresh)
	}
}
