package demand

import (
	"math/bits"

	"github.com/harborline/slipway/internal/format/shred"
)

// Divide deals some slots out in turn, in proportion to some weights, each of which is at least 1.
// Mirrors of all releases must agree on it, since each asks a holder for the slots that the holder takes from the origin.
func Divide(slots shred.Slots, weights []int) []shred.Slots {
	shares := make([]shred.Slots, len(weights))
	next := func(i int) float64 { return (float64(bits.OnesCount64(uint64(shares[i]))) + 0.5) / float64(weights[i]) }
	for ; slots != 0 && len(weights) > 0; slots &= slots - 1 {
		taker := 0
		for i := range weights {
			if next(i) < next(taker) {
				taker = i
			}
		}
		shares[taker] |= slots & -slots
	}
	return shares
}

// DivideWithout is [Divide], and also deals the shares of those that are absent to the others. No other
// slot moves, so mirrors that differ about who is absent still agree on the rest.
func DivideWithout(slots shred.Slots, weights []int, absent []bool) []shred.Slots {
	shares := Divide(slots, weights)
	var orphans shred.Slots
	var heirs, heirWeights []int
	for i := range shares {
		if absent[i] {
			orphans |= shares[i]
		} else {
			heirs, heirWeights = append(heirs, i), append(heirWeights, weights[i])
		}
	}
	for i, share := range Divide(orphans, heirWeights) {
		shares[heirs[i]] |= share
	}
	return shares
}

// fraction is the part of all shreds that some slots have.
func fraction(slots shred.Slots) float64 { return float64(bits.OnesCount64(uint64(slots))) / 64 }
