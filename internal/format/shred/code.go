package shred

import "github.com/klauspost/reedsolomon"

// logOf and powerOf are the tables of GF(2⁸) with the polynomial 0x11D, to the base 2. logOf[0] is 0.
var logOf, powerOf = func() (logs [256]int, powers [255]byte) {
	for n, x := 0, 1; n < len(powers); n++ {
		logs[x], powers[n] = n, byte(x)
		if x <<= 1; x > 0xFF {
			x ^= 0x11D
		}
	}
	return logs, powers
}()

// A row is one shred's data, and its place in its group.
type row struct {
	number int
	data   []byte
}

// derive fills in some rows of a group from others, of which there must be as many as the group has data rows.
//
// The rows of this code, each times its product of distances to the data rows, are the values of one polynomial at
// their numbers. So Lagrange's formula gives the weights. Inverting a matrix for them took longer than applying them.
func derive(known, missing []row) error {
	if len(missing) == 0 {
		return nil
	}
	// scale is the logarithm of a row's product of distances to the data rows, over that to the known rows.
	scale := func(r row) (sum int) {
		for c, k := range known {
			sum += logOf[r.number^c] + len(powerOf) - logOf[r.number^k.number]
		}
		return sum % len(powerOf)
	}
	shards := make([][]byte, 0, len(known)+len(missing))
	scales := make([]int, len(known))
	for j, k := range known {
		shards, scales[j] = append(shards, k.data), scale(k)
	}
	weights := make([][]byte, len(missing))
	for i, m := range missing {
		shards, weights[i] = append(shards, m.data), make([]byte, len(known))
		own := 2*len(powerOf) - scale(m)
		for j, k := range known {
			weights[i][j] = powerOf[(scales[j]+own-logOf[m.number^k.number])%len(powerOf)]
		}
	}
	coder, err := reedsolomon.New(len(known), len(missing), reedsolomon.WithCustomMatrix(weights), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return err
	}
	return coder.Encode(shards)
}
