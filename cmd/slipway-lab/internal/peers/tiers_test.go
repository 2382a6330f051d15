package peers

import (
	"slices"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

func TestTiersAreWellPlaced(t *testing.T) {
	mirrors := roster.Standard(600, 1)
	for fanOut, wantDepth := range map[int]int{4: 5, 25: 2} {
		parents, children, deepest := place(mirrors, fanOut), map[int]int{}, 0
		for i, parent := range parents {
			if children[parent]++; children[parent] > fanOut {
				t.Errorf("fan-out %d: node %d feeds too many", fanOut, parent)
			}
			if parent != origin && (!mirrors[parent].Relay || mirrors[i].Fast() && mirrors[parent].Mbit != 1000) {
				t.Errorf("fan-out %d: %v hangs from %v", fanOut, mirrors[i], mirrors[parent])
			}
			for depth, at := 0, i; at != origin; at = parents[at] {
				depth++
				deepest = max(deepest, depth)
			}
		}
		if deepest != wantDepth {
			t.Errorf("fan-out %d: %d tiers", fanOut, deepest)
		}
	}
	if parents := place(mirrors, 0); slices.Max(parents) != origin {
		t.Error("without tiers, a mirror feeds another")
	}
}
