package origin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownAFarBuilderUploadsOverManyConnections(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		client, sent := countingClientAt(t, c, func(string) time.Duration { return roundTrip })
		records, _, err := change{Files: files{"g": noise(1, 6_000_000)}}.Build()
		check(t, err)
		id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
		check(t, client.UploadInAnyOrder(t.Context(), id, records))
		var fault error
		if conns, _, _ := sent.count(); conns < someLanes {
			fault = errors.New("it is given no lanes")
		}
		testbug.Known(t, "additions-wait-for-far-followers", fault)
	})
}
