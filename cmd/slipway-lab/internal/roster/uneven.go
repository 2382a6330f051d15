package roster

import (
	"fmt"
	"math/rand/v2"
)

// unevenness is how many times faster the fastest rented machine copied than the slowest.
const unevenness = 2.4

// Uneven returns n mirrors without URLs, with rates spread evenly from slowest
// Mbit/s up to 2.4 times that. Three in five relay. Each rate is meant for both
// directions together, as when one busy core sets a machine's pace.
func Uneven(n, slowest int, seed uint64) []Mirror {
	mirrors := make([]Mirror, n)
	for i, at := range rand.New(rand.NewPCG(seed, 'u')).Perm(n) {
		faster := 1 + (unevenness-1)*float64(i)/float64(max(1, n-1))
		mirrors[at] = Mirror{Name: fmt.Sprintf("mirror-%03d", at), Mbit: int(faster * float64(slowest)), Relay: i%5%2 == 0}
	}
	return mirrors
}
