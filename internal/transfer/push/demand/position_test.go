package demand

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
)

func TestLosingANodeOfASpreadOriginChangesNoLanesAtTheOthers(t *testing.T) {
	self := fleet.Place{Level: 1, Weight: 1, Seed: 1}
	all := []string{"eu", "us", "asia"}
	p := Position{
		Plan:  fleet.Plan{Self: self, Holders: []fleet.Relay{{URL: "self", Place: self}}},
		Nodes: all, Members: all,
		Distances: map[string]time.Duration{"eu": 20 * time.Millisecond, "us": 90 * time.Millisecond, "asia": 110 * time.Millisecond},
	}
	before := p.Feeders()
	if len(before) != 3 || slices.ContainsFunc(before, func(f Feeder) bool { return !f.IfLeading || fraction(f.Slots) != 1 }) {
		t.Fatalf("it has %+v, not all from whichever node leads", before)
	}
	p.Absent = map[string]bool{"eu": true}
	if after := p.Feeders(); !after[0].Absent || !slices.Equal(after[1:], before[1:]) {
		t.Errorf("with the nearest absent it has %+v, after %+v", after, before)
	}
	p.Nodes = all[1:]
	if after := p.Feeders(); !slices.Equal(after, before[1:]) {
		t.Errorf("with the nearest silent it has %+v, after %+v", after, before)
	}
}
