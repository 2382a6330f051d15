package origin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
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

func TestKnownAnIndexThatWasSignedWhileTheStampWasAheadReplacesAnErasedOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		for i := range byte(10) {
			c.Publish(files{"hot": noise(i, 10)})
		}
		c.Publish(signedNow())
		check(t, errorOf(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "Release", Reason: "bad"})))
		time.Sleep(time.Second)
		fresh := signedNow()
		time.Sleep(time.Minute)
		testbug.Known(t, "newer-release-refused-after-a-takedown", overwrite(t, c.Client(c.AdminKey), fresh))
	})
}
