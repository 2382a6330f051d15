package origin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestHoldersArePushedOnlyWhatTheyCouldNotHave(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		client := c.Client(c.AdminKey)
		spread := stageFiles(t, client, "spread", files{"s": "spread"})
		secret := stageFiles(t, client, "secret", files{"e": "under embargo"})
		testrepo.Must(control.SpreadStage.Do(t.Context(), client, spread))
		pushed := make(chan string, 100)
		for _, n := range c.Nodes {
			go func() {
				whole := wire.Push{Place: "1.1.a", Cell: []string{"1.1.a"}, Streams: 1}
				_ = n.Reader().Pushes(t.Context(), whole, func(part object.Part, _ int) { pushed <- string(part.Data) })
			}()
		}
		want := func(fromEachNode ...string) {
			t.Helper()
			time.Sleep(6 * time.Second) // a round of housekeeping
			var got []string
			for len(pushed) > 0 {
				got = append(got, <-pushed)
			}
			if !slices.Equal(got, slices.Repeat(fromEachNode, len(c.Nodes))) {
				t.Errorf("the nodes pushed %q, want %q from each", got, fromEachNode)
			}
		}
		want()

		testrepo.Must(change{Request: request{FromStage: spread}, Files: files{"index": "index"}}.Send(t.Context(), client))
		want("index")
		testrepo.Must(landStage(t, client, secret))
		want("under embargo")
		c.Publish(files{"copy": "published", "new": "new"})
		want("new")
	})
}
