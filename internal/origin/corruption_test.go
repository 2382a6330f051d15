package origin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestARebootedNodeFindsAndMendsItsRot(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		content := noise(1, 1000)
		version := c.Publish(files{"f": content})
		c.Nodes[0].AwaitVersion(version) // the other two can acknowledge without it
		for _, n := range c.Nodes[1:] {
			n.AwaitVersion(version)
			n.Stop()
			rot(t, n, content)
		}
		time.Sleep(80 * time.Second)
		c.Nodes[1].Start()
		c.Nodes[2].Start()
		time.Sleep(5 * time.Second)
		c.Nodes[0].Stop()
		if _, body := get(c.Nodes[1].URL + "/v/1/f"); body != content {
			t.Error("two nodes count as sound, and neither has the file")
		}
	})
}

// Between scrubs, nothing tells the operator that only one sound copy is left.
func TestNodesWithRottenCopiesDoNotAllCountAsSound(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		content := noise(1, 1000)
		version := c.Publish(files{"f": content})
		c.Nodes[0].AwaitVersion(version) // the other two can acknowledge without it
		for _, n := range c.Nodes[1:] {
			n.AwaitVersion(version)
			n.Stop() // which empties its cache
			n.Start()
			n.AwaitVersion(version)
		}
		time.Sleep(time.Second) // a node that is starting may read the file, and mend it
		rot(t, c.Nodes[1], content)
		rot(t, c.Nodes[2], content)
		c.Nodes[0].Stop()
		var fault error
		if _, body := get(c.Nodes[1].URL + "/v/1/f"); body != content {
			fault = errors.New("two nodes count as sound, and neither has the file")
		}
		testbug.Known(t, "limit-rotten-nodes", fault)
	})
}
