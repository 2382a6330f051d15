package origin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownAPathThatChangesOftenDatesNoFileInTheFuture(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		for i := range 40 {
			c.Publish(files{"index": fmt.Sprint(i)})
		}
		root := testrepo.Must(trust.ParseRoot(testrepo.Must(c.Client(c.AdminKey).Begin(t.Context())).Root))
		var fault error
		if ahead := time.Until(time.Unix(root.Stamp, 0)); ahead > 10*time.Second {
			fault = fmt.Errorf("the head is %v ahead", ahead)
		}
		testbug.Known(t, "runaway-stamps-have-no-way-back", fault)
	})
}
