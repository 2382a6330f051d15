package origin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestOneWrongClockMovesNoStamp(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for _, d := range []struct {
		nodes int
		wrong func(*cluster) *testcluster.Node
		by    time.Duration
	}{
		{1, (*cluster).Leader, year},
		{3, (*cluster).Leader, year},
		{3, (*cluster).Leader, -year},
		{3, follower, year},
		{3, follower, -year},
	} {
		t.Run(fmt.Sprint(d.nodes, " nodes, ", d.by), func(t *testing.T) {
			simulate(t, d.nodes, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "one"})
				d.wrong(c).ClockError.Store(int64(d.by))
				time.Sleep(20 * time.Second)
				version := c.Publish(files{"f": "two"})
				stamp := lastModified(t, fmt.Sprintf("%s/v/%d/f", c.Leader().URL, version))
				if off := time.Since(stamp); off.Abs() > 5*time.Second {
					t.Errorf("the stamp is off by %v", -off)
				}
			})
		})
	}
}

func TestABurstOfVersionsKeepsStampsNearTheClock(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		const burst = 20
		for i := range burst {
			c.Publish(files{fmt.Sprint(i): "new"})
		}
		if ahead := time.Until(lastModified(t, fmt.Sprintf("%s/v/%d/%d", c.Nodes[0].URL, burst, burst-1))); ahead > 5*time.Second {
			t.Errorf("a new file's time is %v ahead", ahead)
		}
	})
}

func lastModified(t *testing.T, url string) time.Time {
	response, err := http.Head(url)
	check(t, err)
	defer response.Body.Close()
	return testrepo.Must(http.ParseTime(response.Header.Get("Last-Modified")))
}

func TestTwoWrongClocksOfFiveMoveNoStampWhileTwoNodesAreDown(t *testing.T) {
	simulate(t, 5, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		leader := c.Leader()
		rest := otherNodes(c, leader)
		for _, n := range rest[:2] {
			n.ClockError.Store(int64(365 * 24 * time.Hour))
		}
		rest[3].Stop()
		leader.Stop()
		version := c.Publish(files{"f": "two"})
		stamp := lastModified(t, fmt.Sprintf("%s/v/%d/f", c.Leader().URL, version))
		if off := time.Since(stamp); off.Abs() > 5*time.Second {
			t.Errorf("the stamp is off by %v", -off)
		}
	})
}
