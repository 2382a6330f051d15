package delta

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

func TestAReceiverTakesWhicheverIsSooner(t *testing.T) {
	const megabit = 1e6 / 8
	index := trust.Patch{Replaces: 10e6, Size: 15e3, Work: uint64(200 * time.Millisecond)}
	image := trust.Patch{Replaces: 1e9, Size: 1e6, Work: uint64(2 * time.Second)}
	for name, c := range map[string]struct {
		rate  float64
		patch trust.Patch
		chain int
		pays  bool
	}{
		"one step":                          {100 * megabit, index, 1, true},
		"a link faster than the CPU":        {10_000 * megabit, image, 1, false},
		"a long chain on a slow link":       {megabit, index, 200, true},
		"a long chain on a fast link":       {100 * megabit, index, 200, false},
		"a chain larger than what it gives": {megabit, trust.Patch{Replaces: 1e6, Size: 100e3}, 10, false},
		"no patch":                          {megabit, index, 0, false},
	} {
		chain := slices.Repeat([]trust.SignedPatch{{Patch: c.patch}}, c.chain)
		if got := (Receiver{c.rate, 1}).Prefers(chain, c.patch.Replaces); got != c.pays {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
