package origin_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func calling[In, Out any](call control.Call[In, Out], in In) func(context.Context, *control.Client) error {
	return func(ctx context.Context, client *control.Client) error {
		_, err := call.Do(ctx, client, in)
		return err
	}
}

func TestLeftBehindNodesAcknowledgeNoChangeOfACallerWhoReachesTheRecoveredOne(t *testing.T) {
	for name, call := range map[string]func(context.Context, *control.Client) error{
		"tag": func(ctx context.Context, client *control.Client) error {
			_, err := client.Tag(ctx, control.Tagging{Name: "release", Version: 1})
			return err
		},
		"spread": calling(control.SpreadStage, control.StageRevision{Name: "s", Revision: 1}),
		"drop":   calling(control.DropStage, control.StageDrop{Name: "s", Through: 1}),
		"revoke": calling(control.Revoke, "builder"),
		"backup": calling(control.ReadInventory, control.None{}),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				c.Grant(credential.Publisher, "builder")
				stageFiles(t, c.Client(c.AdminKey), "s", files{"g": "staged"})
				c.Nodes[0].AwaitVersion(c.Publish(files{"f": "first"}))
				leaveBehind(t, c, c.Nodes[0])
				client := c.Client(c.AdminKey)
				client.SetOrigins(c.Repo.Origins[1:])
				if err := call(t.Context(), client); err == nil {
					t.Error("they acknowledged it")
				}
			})
		})
	}
}

func TestAPublishHeedsADoubtThatAroseDuringItsUpload(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "first", "g": "stays"})
		survivor := follower(c)
		survivor.AwaitVersion(version)
		client := c.Client(c.AdminKey)
		id := begin(t, client)
		c.Nodes = slices.Insert(otherNodes(c, survivor), 0, survivor)
		leaveBehind(t, c, survivor)

		_, changes, err := change{Delete: []string{"f"}}.Build()
		check(t, err)
		outcome, err := client.Publish(t.Context(), request{ID: id, Overwrite: true}, testcluster.Sequence(changes))
		if err == nil && trust.Epoch(outcome.Version) == 0 {
			t.Errorf("nodes that were left behind acknowledged version %d", outcome.Version)
		}
	})
}

func checkInFor(mirror standIn, version uint64, seconds int) {
	for range seconds {
		mirror.checkIn(version)
		time.Sleep(time.Second)
	}
}

func abortingWhile(cut *atomic.Bool) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cut.Load() {
				panic(http.ErrAbortHandler)
			}
			next.ServeHTTP(w, r)
		})
	}
}
