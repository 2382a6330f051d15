package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

func TestRandomReportsGetPlansThatLeadUpwards(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, 0)
		random := rand.New(rand.NewPCG(seed, 0))
		amount := func() uint64 { return []uint64{0, 1, 1e6, 1e7, 1e8, 1e9, math.MaxUint64}[random.IntN(7)] }
		anyName := func() string { return fmt.Sprint("m", random.Uint64N(2+seed)) }
		for range 1500 {
			name := anyName()
			other := "http://" + anyName()
			report := Report{
				URL: []string{"http://" + name, other, ""}[max(0, random.IntN(30)-27)], Relay: random.IntN(8) > 0, Stopped: random.IntN(30) == 0,
				Version: min(amount(), w.version), PlanSum: random.Uint64N(8), OriginRTT: time.Duration(amount()),
				Link:    Link{Down: units.Rate(amount()), Up: units.Rate(amount()), Sent: units.Rate(amount())},
				Sources: []string{other}, PassedOver: []string{other}, Received: map[string]uint64{other: amount()},
				Waited: map[string]time.Duration{other: time.Duration(amount())}, Sending: map[string]time.Duration{other: time.Duration(amount())},
			}
			advice, err := w.register.CheckIn(name, report, w.now)
			if err != nil {
				t.Fatal(err)
			}
			if plan := advice.Plan; plan != nil {
				below := func(r Relay) bool { return !r.Place.Above(plan.Self, nthObject(0)) }
				if slices.ContainsFunc(slices.Concat(plan.Feeders, plan.Standby), below) || len(plan.Holders) > groupHolders {
					t.Fatalf("seed %d: %s has the plan %+v", seed, name, plan)
				}
			}
			for _, check := range w.register.DueChecks(10, w.now) {
				w.register.Checked(check, Outcome{Offered: check.Version, Compared: true}, w.now)
			}
			switch random.IntN(100) {
			case 0:
				w.elect()
			case 1:
				w.publish()
			case 2:
				w.register.Forget(name)
			case 3:
				w.register.View(w.now)
			}
			w.now = w.now.Add(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
		}
	}
}
