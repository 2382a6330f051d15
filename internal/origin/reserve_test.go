package origin

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestAReservationBeyondAKeysFoldersLapses(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		for path, lasts := range map[string]bool{"contrib/a": true, "": false} {
			c := &contender{publication: &publication{leader: new(leaderState), draft: new(draft), grant: control.Grant{Prefixes: []control.Path{"contrib"}}}}
			c.reserve(path)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			if held := c.reservation.Wait(ctx) != nil; held != lasts {
				t.Errorf("%q is still reserved: %v", path, held)
			}
			cancel()
			c.unreserve()
		}
	})
}

func TestAReservationLastsForTheNodesThatItsPublishMakes(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		c := &contender{publication: &publication{leader: new(leaderState), draft: &draft{nodesMade: 450_000}, grant: control.Grant{Prefixes: []control.Path{"pool"}}}}
		c.reserve("")
		defer c.unreserve()
		time.Sleep(time.Minute)
		if !c.reservation.IsHeld() {
			t.Error("it has lapsed")
		}
	})
}
