package demand

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
)

func TestAHolderTakesItsShareFromTheNearestNodesThatPush(t *testing.T) {
	self := fleet.Place{Level: 1, Weight: 1, Seed: 1}
	p := Position{
		Plan:      fleet.Plan{Self: self, Holders: []fleet.Relay{{URL: "self", Place: self}}},
		Distances: map[string]time.Duration{"eu": 20 * time.Millisecond, "us": 90 * time.Millisecond, "asia": 250 * time.Millisecond},
	}
	for _, c := range []struct {
		answering    []string
		absent, want string
	}{
		{[]string{"eu", "us", "asia"}, "", "eu"},
		{[]string{"us", "asia"}, "", "us"},
		{[]string{"eu", "us", "asia"}, "eu", "us"},
	} {
		p.Nodes, p.Absent = c.answering, map[string]bool{c.absent: true}
		feeders := slices.DeleteFunc(p.Feeders(), func(f Feeder) bool { return f.Absent })
		if len(feeders) != 1 || feeders[0].URL != c.want || fraction(feeders[0].Slots) != 1 {
			t.Errorf("with %v answering and %q absent, it has %+v, not all from %s", c.answering, c.absent, feeders, c.want)
		}
	}
}
