package origin_test

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/protocol/credential"
)

func TestANameThatWasRevokedOnAnOlderBackupIsNotResumedUnnamedOnANewerOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		c.Publish(files{"f": "one"})
		older := backUp(t, node)
		leaked := c.Grant(credential.Publisher, "builder")
		c.Grant(credential.Publisher, "builder2")
		newer := backUp(t, node)
		recoverFrom := func(restore func()) {
			restore()
			_, err := recoveryOf(c, node).Run(ctx)
			check(t, err)
			node.Start()
		}
		recoverFrom(older)
		_ = c.Admin.Revoke(ctx, "builder") // this disk has no such name
		recoverFrom(newer)
		if done, err := c.Admin.Resume(ctx, nil); err != nil || fmt.Sprint(done) != "{[] [builder builder2]}" {
			t.Errorf("%+v, %v", done, err)
		}
		_, err := c.Client(leaked).Begin(ctx)
		wantRefusal(t, err, "suspended")
	})
}
