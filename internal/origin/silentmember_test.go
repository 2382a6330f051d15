package origin_test

import (
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestARestartedNodeTakesOrdersFromOneMemberWhileAnotherIsSilent(t *testing.T) {
	for silent := range 2 { // whichever it would ask first
		t.Run(strconv.Itoa(silent), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				version := c.Publish(files{"bad": "backdoor"})
				node := follower(c)
				node.AwaitVersion(version)
				node.Reboot()
				takeDownBad(t, c)
				path := "/objects/" + object.Sum([]byte("backdoor")).String()
				at := slices.Index(c.Nodes, node)
				others := slices.Delete(slices.Clone(c.Nodes), at, at+1)
				for _, other := range others {
					awaitStatus(t, other.URL+path, http.StatusUnavailableForLegalReasons)
				}
				c.Isolate(others[silent])
				node.Start()
				if status, body := get(node.URL + path); status != http.StatusUnavailableForLegalReasons {
					t.Errorf("got %d %q", status, body)
				}
			})
		})
	}
}
