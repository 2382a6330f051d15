package origin_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownASilentNodeDelaysNoPublish(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		silent := follower(c)
		silent.Stop()
		defer testcluster.Network.ListenAt(silent.Address).Close()
		time.Sleep(time.Minute)
		client := c.Client(c.AdminKey)
		begin(t, client) // which finds the leader
		began := time.Now()
		check(t, overwrite(t, client, files{"f": "two"}))
		var fault error
		if took := time.Since(began); took > time.Second {
			fault = fmt.Errorf("it took %v", took)
		}
		testbug.Known(t, "022-left-behind-nodes", fault)
	})
}

func TestKnownAFarBuilderUploadsOverManyConnections(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		client := clientAt(t, c, func(string) time.Duration { return roundTrip })
		records, _, err := change{Files: files{"g": noise(1, 6_000_000)}}.Build()
		check(t, err)
		id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
		var fault error
		if len(client.UploadWide(t.Context(), id, records)) == len(records) {
			fault = errors.New("it is given no lanes")
		}
		testbug.Known(t, "additions-wait-for-far-followers", fault)
	})
}
