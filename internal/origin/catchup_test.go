package origin_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAFollowersRoundTripsDoNotGrowWithTheEntriesThatItMissed(t *testing.T) {
	for _, missed := range []int{10, 150} {
		t.Run(fmt.Sprint(missed), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				const roundTrip = 150 * time.Millisecond
				far := follower(c)
				far.AwaitVersion(c.Publish(files{"first": "1"}))
				far.Stop()
				var head uint64
				for i := range missed {
					head = c.Publish(files{fmt.Sprintf("pool/main/b%d/pkg%d/recipe", i%4, i): fmt.Sprint(i)})
				}
				far.Delay(roundTrip)
				began := time.Now()
				far.Start()
				far.AwaitVersion(head)
				trips := int(time.Since(began) / roundTrip)
				t.Logf("it took %d round trips", trips)
				if trips > 40 {
					t.Fail()
				}
				wantFiles(t, far, 2, files{"first": "1", "pool/main/b0/pkg0/recipe": "0"})
			})
		})
	}
}

func TestStatusShowsAProvenFollowerThatLags(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		slow := follower(c)
		slow.AwaitVersion(c.Publish(files{"first": "1"}))
		slow.ThrottleAll(100_000)
		head := c.Publish(files{"large": testrepo.Binary(1, 2_000_000)})
		time.Sleep(5 * time.Second)
		for _, asked := range []*testcluster.Node{c.Leader(), slow} {
			members := testrepo.Must(asked.Reader().Status(t.Context())).Members
			m := members[slices.IndexFunc(members, func(m wire.Member) bool { return m.Address == slow.Address })]
			if m.State != "catching up" || m.Version != 1 {
				t.Errorf("%s shows it as %+v", asked.Address, m)
			}
		}
		slow.AwaitVersion(head)
	})
}

func TestAFollowerTakesASnapshotsVersionsTogether(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		const roundTrip = 150 * time.Millisecond
		far := follower(c)
		far.AwaitVersion(c.Publish(files{"first": "1"}))
		far.Stop()
		var head uint64
		for i := range 140 {
			head = c.Publish(files{fmt.Sprintf("pool/main/b%d/pkg%d/recipe", i%4, i): fmt.Sprint(i)})
			if i%70 == 69 {
				time.Sleep(time.Minute) // the record's second segment has the log compacted
			}
		}
		far.Distance(roundTrip / 2)
		began := time.Now()
		far.Start()
		far.AwaitVersion(head)
		trips := int(time.Since(began) / roundTrip)
		t.Logf("it took %d round trips", trips)
		if trips > 40 {
			t.Fail()
		}
	})
}

func TestAFollowerTakesStagesTogetherWithVersions(t *testing.T) {
	for name, pause := range map[string]time.Duration{"entries": 0, "a snapshot": time.Minute} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				const roundTrip = 150 * time.Millisecond
				far := follower(c)
				far.AwaitVersion(c.Publish(files{"first": "1"}))
				far.Stop()
				client := c.Client(c.AdminKey)
				var head uint64
				for i := range 8 {
					stageFiles(t, client, fmt.Sprint("next-", i), files{fmt.Sprintf("pool/main/pkg%d/staged", i): fmt.Sprint("staged ", i)})
					head = c.Publish(files{fmt.Sprintf("pool/main/pkg%d/recipe", i): fmt.Sprint(i)})
					if i >= 6 {
						time.Sleep(pause)
					}
				}
				far.Distance(roundTrip / 2)
				began := time.Now()
				far.Start()
				far.AwaitVersion(head)
				trips := int(time.Since(began) / roundTrip)
				t.Logf("it took %d round trips", trips)
				if trips > 25 {
					t.Fail()
				}
			})
		})
	}
}

// Each level costs a round trip. The simulated network has no slow start, so it takes a deeper tree than a real one does.
func TestAFarFollowerThatIsNeededCatchesUpWithinAPublishsTime(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		leader, behind := c.Leader(), follower(c)
		behind.AwaitVersion(c.Publish(files{"first": "1"}))
		time.Sleep(time.Second) // for all to be proven
		behind.Stop()
		c.Publish(files{strings.Repeat("d/", 30) + "f": "deep"})
		leader.Stop()
		behind.Distance(75 * time.Millisecond)
		behind.Start()
		began := time.Now()
		c.Publish(files{"fix": "urgent"})
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("a publish waited %v", took)
		}
	})
}
