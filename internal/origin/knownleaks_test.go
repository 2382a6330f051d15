package origin_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownANodeThatIsCutOffWhileItRunsGivesNoTakenDownFile(t *testing.T) {
	var fault error
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"bad": "backdoor"})
		node := follower(c)
		node.AwaitVersion(version)
		heal := c.Isolate(node)
		defer heal()
		takeDownBad(t, c)
		time.Sleep(time.Minute)
		if status, _ := get(node.URL + "/v/1/bad"); status == http.StatusOK {
			fault = errors.New("it gives the file")
		}
	})
	testbug.Known(t, "new-empty-peer-hides-takedown", fault)
}
