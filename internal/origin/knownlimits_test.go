package origin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testbug"
)

func TestNodesLeftBehindAcknowledgeNothingThoughNobodyCanTellThem(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"f": "one"}))
		_, err := recoveryOf(c, c.Nodes[0]).Run(t.Context())
		check(t, err)
		c.Nodes[1].Start()
		c.Nodes[2].Start()
		var fault error
		if outcome, err := (change{Files: files{"g": "lost"}}).Send(t.Context(), c.Client(c.AdminKey)); err == nil {
			fault = fmt.Errorf("they acknowledged version %d", outcome.Version)
		}
		testbug.Known(t, "022-left-behind-nodes", fault)
	})
}

func TestAFileThatOnlyALostVersionReplacedGetsALaterTime(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "kept"})
		restore := backUp(t, node)
		c.Publish(files{"f": "lost"})
		time.Sleep(time.Minute)
		fetchedAt := time.Now()
		restore()
		done, err := recoveryOf(c, node).Run(t.Context())
		check(t, err)
		node.Start()
		node.AwaitVersion(done.Version)
		var fault error
		if statusSince(t, fmt.Sprintf("%s/v/%d/f", node.URL, done.Version), fetchedAt) == http.StatusNotModified {
			fault = fmt.Errorf("a client with the lost file is told that it is that of version %d", done.Version)
		}
		testbug.Known(t, "044-recover-leaves-stock-index", fault)
	})
}
