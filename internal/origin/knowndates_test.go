package origin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAnIndexThatWasPulledKeepsItsDateOnceItHasExpired(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		c.Publish(files{"Release": datedTuesday, "other": "1"})
		deletePath(t, c, "Release")
		wantRefusal(t, overwrite(t, c.Client(c.AdminKey), files{"Release": datedMonday}), "would go back")
		time.Sleep(time.Minute)
		var fault error
		if overwrite(t, c.Client(c.AdminKey), files{"Release": datedMonday}) == nil {
			fault = errors.New("the older index was published")
		}
		testbug.Known(t, "apt-keeps-a-pulled-release", fault)
	})
}
