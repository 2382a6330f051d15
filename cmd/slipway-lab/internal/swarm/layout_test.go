package swarm

import (
	"slices"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

func TestLayout(t *testing.T) {
	members := Members(roster.Internet(248, 1))
	if len(members) != 174 {
		t.Fatalf("%d members", len(members))
	}
	for _, self := range members {
		neighbours := Neighbours(members, self, 1)
		near := slices.DeleteFunc(slices.Clone(neighbours), func(m roster.Mirror) bool { return m.Region != self.Region })
		if len(neighbours) != 10 || len(near) != 8 || slices.Contains(neighbours, self) {
			t.Errorf("%v has %v", self, neighbours)
		}
	}
	if few := Neighbours(members[:4], members[0], 1); len(few) != 3 {
		t.Errorf("one of four has %v", few)
	}
	first := FirstHops(members, 1)
	if len(first) != 8 || slices.ContainsFunc(first, func(m roster.Mirror) bool { return m.Mbit != 1000 }) {
		t.Errorf("the seed has %v", first)
	}
}
