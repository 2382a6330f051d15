package origin_test

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownAJobsKeyOutlastsARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		maker := testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci"), time.Minute))
		defer maker.Close()
		key := t.TempDir() + "/key"
		check(t, maker.Grant(t.Context(), credential.Publisher, "job", admin.Limits{TTL: new(24 * time.Hour)}, key))
		stopAll(c, c.Publish(files{"first": "version"}))
		testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
		meet(c.Nodes[0])
		for _, g := range testrepo.Must(control.ReadSuspended.Do(t.Context(), c.Client(c.AdminKey), control.None{})) {
			testrepo.Must(control.AddGrant.Do(t.Context(), c.Client(c.AdminKey), g.Grant))
		}
		testbug.Known(t, "recovery-ends-jobs-keys", overwrite(t, c.Client(key), files{"f": "job"}))
	})
}
