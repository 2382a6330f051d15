package origin_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// digestless is a backup that has no requests, as 0.8.0's had none.
type digestless struct{ recovery.Source }

func (b digestless) Holdings(ctx context.Context) (recovery.Holdings, error) {
	held, err := b.Source.Holdings(ctx)
	held.Unmirrored.Digests = nil
	return held, err
}

func TestARevertThatOnlyTheAuditLogNamesIsNotUndoneAfterARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		revert := func(version uint64) uint64 {
			return testrepo.Must(change{Request: request{Revert: version, Message: "it was bad"}}.Send(t.Context(), client)).Version
		}
		c.Publish(files{"first": "version", "deleted": "one"})
		c.Publish(nil, "deleted")
		revert(c.Publish(files{"bad": "bad"}))

		// Later reverts push that one out of the checkpoint, where 0.8.0 never put it.
		others := files{}
		for i := range checkpoint.MaxRevertedPaths {
			others[fmt.Sprint("other-", i)] = "other"
		}
		version := c.Publish(others)
		for range checkpoint.Recent / checkpoint.MaxRevertedPaths {
			version = revert(version)
		}
		time.Sleep(time.Minute)
		backUpAndLoseAs(t, c, c.Nodes[0], func() {}, func(saved recovery.Source) recovery.Source { return digestless{saved} })
		meet(c.Nodes[0])

		client = c.Client(c.AdminKey)
		wantRefusal(t, overwrite(t, client, files{"bad": "bad"}), "would undo the revert")
		check(t, overwrite(t, client, files{"deleted": "one", "new": "one"}))
		testrepo.Must(change{Request: request{Overwrite: true, AllowUndo: true}, Files: files{"bad": "bad"}}.Send(t.Context(), client))
	})
}
