package origin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func copying(version uint64, c control.Copy) *control.Intent {
	list := control.NewCopyWriter()
	testrepo.Must(0, list.Add(c))
	return &control.Intent{Copies: &control.Copies{Version: version, List: testrepo.Must(list.Finish())}}
}

func TestACopyOutlastsItsSourcesExpiry(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: time.Second}, func(t *testing.T, c *cluster) {
		c.Publish(files{"source": "only here"})
		client := c.Client(c.AdminKey)
		request := control.Request{ID: testrepo.Must(client.Begin(t.Context())).ID, Intent: copying(1, control.Copy{Source: "source", Dest: "z"})}
		outcome, err := client.Publish(t.Context(), request, func(yield func(manifest.Change, error) bool) {
			for i := range 3000 { // enough for the origin to start
				yield(manifest.Change{Path: fmt.Sprintf("%0200d", i), New: manifest.Entry{Kind: manifest.Dir}}, nil)
			}
			time.Sleep(time.Second)
			c.Publish(nil, "source")
			time.Sleep(4 * time.Second)
			for _, node := range c.Nodes {
				awaitStatus(t, node.URL+"/v/1/source", http.StatusGone)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, node := range c.Nodes {
			awaitStatus(t, fmt.Sprintf("%s/v/%d/z", node.URL, outcome.Version), http.StatusOK)
		}
	})
}
