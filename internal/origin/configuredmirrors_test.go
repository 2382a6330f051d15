package origin_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A simulated origin is on loopback, so the only narrower way to this mirror is the unspecified address.
func TestAMirrorAtAnAddressInTheConfigIsAskedWhereverItIs(t *testing.T) {
	var head atomic.Pointer[string]
	var asked atomic.Bool
	mirror := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(true)
		if r.URL.Path != wire.PathHead {
			http.NotFound(w, r)
			return
		}
		w.Header().Set(wire.HeaderProtocol, wire.Protocol)
		_, _ = io.WriteString(w, *head.Load())
	}))
	mirror.Config.SetKeepAlivesEnabled(false) // an idle socket would stop the simulated clock
	mirror.Start()
	defer mirror.Close()

	testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		node.AwaitVersion(c.Publish(files{"f": "two"}))
		_, newest := get(node.URL + wire.PathHead)
		head.Store(&newest)
		restore()
		node.Reboot()
		settings := testrepo.Must(origin.LoadConfig(node.ConfigFile))
		settings.Repo.Mirrors = []string{strings.Replace(mirror.URL, "127.0.0.1", "0.0.0.0", 1)}
		check(t, settings.Save(node.ConfigFile))

		rehearsal := recoveryOf(c, node)
		rehearsal.DryRun = true
		if _, err := rehearsal.Run(t.Context()); !asked.Load() {
			t.Errorf("recover didn't ask it: %v", err)
		}
		node.Start()
		wantNoPublish(t, c)
		awaitProblem(t, node, "shown a signed version 2")
	})
}
