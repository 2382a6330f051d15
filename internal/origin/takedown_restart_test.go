package origin_test

import (
	"net/http"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestARestartedNodeGivesNoObjectBeforeItHasAskedForOrders(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"bad": "backdoor"})
		node := follower(c)
		node.AwaitVersion(version)
		node.Stop()
		takeDownBad(t, c)
		node.Start()
		if status, body := get(node.URL + "/objects/" + object.Sum([]byte("backdoor")).String()); status != http.StatusUnavailableForLegalReasons {
			t.Errorf("got %d %q", status, body)
		}
	})
}
