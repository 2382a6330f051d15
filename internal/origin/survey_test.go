package origin_test

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// vouchForOldMajority starts two nodes on disks that lack version 2, which a mirror has.
func vouchForOldMajority(t *testing.T, c *cluster, mirrorTakes time.Duration) []*testcluster.Node {
	freeze := listMirror(t, c, c.Publish(files{"f": "one"}), mirrorTakes)
	time.Sleep(time.Minute) // for the list to be saved
	current, old := c.Nodes[2], c.Nodes[:2]
	restores := []func(){backUp(t, old[0]), backUp(t, old[1])}
	old[0].AwaitVersion(c.Publish(files{"f": "two"}))
	freeze()
	current.Stop()
	for i, n := range old {
		restores[i]()
		n.Reboot()
	}
	for _, n := range old {
		n.Start()
		check(t, c.Admin.Vouch(t.Context(), n.Address))
	}
	return old
}

// To the two nodes this is a power cut that the third has not come back from.
func TestAMajorityOnOldDisksAsksItsMirrorsBeforeItSigns(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		old := vouchForOldMajority(t, c, 0)
		wantNoPublish(t, c)
		awaitProblem(t, old[0], "shown a signed version 2")
	})
}

func TestASilentMirrorCostsABareMajorityLittle(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		freeze := listMirror(t, c, c.Publish(files{"f": "one"}), time.Minute)
		time.Sleep(time.Minute)
		freeze()
		for _, n := range c.Nodes {
			n.Stop()
		}
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		c.Leader()
		began := time.Now()
		c.Publish(files{"f": "two"})
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("the first publish took %v", took)
		}
	})
}

func TestALeaderThatMissesAMemberSoonHearsADistantMirror(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		old := vouchForOldMajority(t, c, 2*time.Second)
		time.Sleep(10 * time.Second)
		wantNoPublish(t, c)
		awaitProblem(t, old[0], "shown a signed version 2")
	})
}
