package origin_test

import (
	"testing"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestTheRerunOfAnInterruptedRecoveryNamesTheWayThatKeepsALaterVersion(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx, interrupted, survivor, returned := t.Context(), c.Nodes[0], c.Nodes[1], c.Nodes[2]
		stopAll(c, c.Publish(files{"f": "one"}))
		// This leaves what a kill would once the log is replaced: no node is told, and no config is written.
		restoreConfigs := keepFiles(t, interrupted.ConfigFile, c.RepoFile)
		testrepo.Must(recoveryOf(c, interrupted).Run(ctx))
		restoreConfigs()

		survivor.Start()
		returned.Start()
		survivor.AwaitVersion(c.Publish(files{"f": "two"}))
		returned.Wipe()
		_, err := recoveryOf(c, interrupted).Run(ctx)
		wantRefusal(t, err, "recover on the node that has that version, with --abandon-list 2")

		survivor.Stop()
		recovery := recoveryOf(c, survivor)
		recovery.AbandonList = 2
		done := testrepo.Must(recovery.Run(ctx))
		survivor.Start()
		survivor.AwaitVersion(done.Version)
		if _, body := get(survivor.URL + "/v/2/f"); done.From != 2 || body != "two" {
			t.Errorf("%+v, and version 2 has %q", done, body)
		}
	})
}
