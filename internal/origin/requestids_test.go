//go:build !race

// These make tens of thousands of calls, which take the race detector minutes.

package origin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAnIDGivesItsVersionLongAfterTheLogHasForgottenIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		job := change{Request: request{Name: "build-7", Overwrite: true}, Files: files{"f": "one"}}
		client := c.Client(c.Grant(credential.Publisher, "ci"))
		first := testrepo.Must(job.Send(t.Context(), client))
		testrepo.Must(job.Send(t.Context(), c.Client(c.Grant(credential.Publisher, "other"))))
		for i := range 3 {
			testrepo.Must(change{Request: request{Name: fmt.Sprint("build-", i), Overwrite: true}, Files: files{"f": fmt.Sprint(i)}}.Send(t.Context(), client))
		}
		settleMany(t.Context(), c, c.AdminKey, state.MaxRequests)
		again, err := job.Send(t.Context(), client)
		if err != nil || again.Version != first.Version || !again.Repeated {
			t.Errorf("got %+v, %v", again, err)
		}
	})
}

func TestAForgottenIDThatChangedNothingGivesItsVersion(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		job := change{Request: request{Name: "build-7", Overwrite: true}, Files: files{"f": "one"}}
		c.Publish(job.Files)
		client := c.Client(c.AdminKey)
		testrepo.Must(job.Send(t.Context(), client))
		settleMany(t.Context(), c, c.AdminKey, state.MaxRequests)
		_, fault := job.Send(t.Context(), client)
		testbug.Known(t, "099-read-only-disk-and-old-id", fault)
	})
}

func TestARequestThatIsKeptOpenLandsHoweverManyOvertakeIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.Grant(credential.Publisher, "slow"))
		kept, left := begin(t, client), begin(t, client)
		go client.KeepOpen(t.Context(), kept)
		settleMany(t.Context(), c, c.AdminKey, state.MaxRequests/3)
		time.Sleep(10 * time.Second)
		settleMany(t.Context(), c, c.AdminKey, state.MaxRequests*3/4)
		_, err := change{Request: request{ID: left}, Files: files{"f": "one"}}.Send(t.Context(), client)
		wantError(t, err, control.ErrForgotten)
		_, err = change{Request: request{ID: kept}, Files: files{"f": "one"}}.Send(t.Context(), client)
		check(t, err)
	})
}
