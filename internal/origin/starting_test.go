package origin_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestANodeThatIsSlowToOpenItsDiskSaysThatItIsStarting(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		want := files{"f": "one"}
		version, n := c.Publish(want), c.Nodes[0]
		n.AwaitVersion(version)
		n.Stop()
		diskOf(n).onWrite(func() error {
			diskOf(n).mend()
			time.Sleep(45 * time.Second)
			return nil
		})
		n.Start()
		began := time.Now()
		for range 3 {
			response, err := http.Get(n.URL + "/healthz")
			check(t, err)
			response.Body.Close()
			reason := response.Header.Get(wire.HeaderReason)
			if waited := time.Since(began); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(reason, "starting") || waited > 6*time.Second {
				t.Fatalf("after %v it gave %d: %s", waited, response.StatusCode, reason)
			}
		}
		time.Sleep(50 * time.Second)
		if status, body := get(n.URL + "/v/1/f"); body != "one" { // on the connection that the first server was waiting for
			t.Fatalf("it then gave %d: %s", status, body)
		}
	})
}
