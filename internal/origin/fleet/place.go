package fleet

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/harborline/slipway/internal/format/object"
)

// LastLevel is the level of a relay that feeds nobody by plan.
const LastLevel = math.MaxUint8

// A Place ranks a relay among the others, for each object: first by level, and within a
// level by weighted rendezvous hashing.
//
// A relay gives its place with each request, and another keeps that request waiting only if
// its own place is [Place.Above] it. Each goes by what it believes of itself, so every wait
// leads upwards, and no cycle can form even while their plans disagree.
//
// The zero Place is that of a mirror which is no relay. Nobody waits for it, so it may wait for anyone.
type Place struct {
	// Level is 1 for the holders that fetch from the origin, and is greater at each hop.
	Level uint8
	// Weight is in proportion to its share of the objects. It is at least 1.
	Weight uint16
	// Seed tells it from other relays, and never changes.
	Seed uint64
}

// Above reports whether a mirror at other may wait for one at p to get an object.
func (p Place) Above(other Place, id object.ID) bool { return p.rank(id).above(other.rank(id)) }

// A rank is a place's standing for one object. The least is first, but the zero Place has none.
type rank struct {
	level uint8
	score float64
	seed  uint64
}

func (p Place) rank(id object.ID) rank {
	if p == (Place{}) {
		return rank{}
	}
	return rank{p.Level, score(binary.BigEndian.Uint64(id[:]), p.Seed, float64(p.Weight)), p.Seed}
}

func (r rank) above(other rank) bool {
	return other == rank{} || (r != rank{} && r.compare(other) < 0)
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.level, other.level), cmp.Compare(r.score, other.score), cmp.Compare(r.seed, other.seed))
}

// score is weighted rendezvous hashing: of several seeds, each has the least score for a
// share of the keys that is in proportion to its weight. Mirrors of all releases must agree on it.
func score(key, seed uint64, weight float64) float64 {
	return -math.Log(uniform(key, seed)) / weight
}

// uniform hashes a key and a seed to a number between 0 and 1.
func uniform(key, seed uint64) float64 { return (float64(mix(key^seed)>>12) + 0.5) / (1 << 52) }

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

const placeFormat = "%d.%d.%x"

func (p Place) String() string { return fmt.Sprintf(placeFormat, p.Level, p.Weight, p.Seed) }

// ParsePlace reads what String writes.
func ParsePlace(text string) (Place, error) {
	var p Place
	if _, err := fmt.Sscanf(text, placeFormat, &p.Level, &p.Weight, &p.Seed); err != nil {
		return Place{}, fmt.Errorf("place %.40q is not LEVEL.WEIGHT.SEED", text)
	}
	if p != (Place{}) && (p.Level == 0 || p.Weight == 0) {
		return Place{}, fmt.Errorf("place %.40q has no level or no weight", text)
	}
	if p.String() != text {
		return Place{}, fmt.Errorf("place %.40q is not written as %s", text, p)
	}
	return p, nil
}

// MarshalText writes what String does.
func (p Place) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads what ParsePlace does.
func (p *Place) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePlace(string(text))
	return err
}
