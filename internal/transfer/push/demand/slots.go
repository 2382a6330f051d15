package demand

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/harborline/slipway/internal/format/shred"
)

// Divide deals some slots out in turn, in proportion to some weights, each of which is at least 1.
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

// A party is one of those among which slots are divided.
type party struct {
	weight int
	// seed, unless zero, tells it from the others wherever mirrors must agree.
	seed   uint64
	absent bool
}

// divideAmong gives each party its share, and also deals the shares of those that are absent to the others.
// No other slot moves, so mirrors that differ about who is absent still agree on the rest.
func divideAmong(slots shred.Slots, parties []party) []shred.Slots {
	shares := deal(slots, parties)
	var orphans shred.Slots
	var heirs []int
	var present []party
	for i, p := range parties {
		if p.absent {
			orphans |= shares[i]
		} else {
			heirs, present = append(heirs, i), append(present, p)
		}
	}
	for i, share := range deal(orphans, present) {
		shares[heirs[i]] |= share
	}
	return shares
}

// deal gives shares as large as [Divide] does. Parties with seeds each get the slots that they rank highest, as far
// as those are free. So most slots stay put when a holder comes or goes, which mirrors hear of at different times.
// Mirrors of all releases must agree on it, since each asks a holder for the slots that the holder takes from the origin.
func deal(slots shred.Slots, parties []party) []shred.Slots {
	type claim struct {
		party int
		slot  shred.Slots
		rank  uint64
	}
	var weights []int
	var claims []claim
	for i, p := range parties {
		weights = append(weights, p.weight)
		for slot := range 64 {
			claims = append(claims, claim{i, 1 << slot, rank(p.seed, slot)})
		}
	}
	inTurn := Divide(slots, weights)
	if len(parties) == 0 || parties[0].seed == 0 {
		return inTurn
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.rank, a.rank) })
	shares := make([]shred.Slots, len(parties))
	for _, c := range claims {
		if slots&c.slot != 0 && fraction(shares[c.party]) < fraction(inTurn[c.party]) {
			shares[c.party] |= c.slot
			slots &^= c.slot
		}
	}
	return shares
}

// rank is a holder's claim to a slot or a shred.
func rank(seed uint64, item int) uint64 { return rand.NewPCG(seed, uint64(item)).Uint64() }

// fraction is the part of all shreds that some slots have.
func fraction(slots shred.Slots) float64 { return float64(bits.OnesCount64(uint64(slots))) / 64 }
