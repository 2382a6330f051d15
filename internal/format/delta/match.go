package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	// stride is the distance between the indexed places of a source, and the bytes
	// hashed at each. A match of twice that is found wherever it lies.
	stride = 16
	// minResume is the least that is worth copying from just after the last copy,
	// where the offset costs next to nothing.
	minResume = 8
)

// A match says that target[at:at+length] is source[from:from+length].
type match struct{ at, from, length int }

// An index finds places in a source of under 4 GiB. It takes half as much memory.
type index struct {
	source []byte
	places []uint32 // by hash
	shift  int
	// slip is how far a match is also looked for around the end of the last, and for how long.
	// That finds short ones, between frequent edits that change the length.
	slip int
}

func newIndex(source []byte) *index {
	size := bits.Len(uint(len(source) / stride))
	x := &index{source: source, places: make([]uint32, 1<<size), shift: 64 - size}
	for place := 0; place+stride <= len(source); place += stride {
		x.places[x.hash(source[place:])] = uint32(place)
	}
	return x
}

func (x *index) hash(b []byte) uint64 {
	const odd1, odd2 = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f
	return (binary.LittleEndian.Uint64(b)*odd1 + binary.LittleEndian.Uint64(b[8:])*odd2) >> x.shift
}

// matches returns the parts of target that the source has, in order.
func (x *index) matches(target []byte) (found []match) {
	covered := 0 // the end of the last match
	drift := 0   // from a place in target to its place in the source, at that match
	for at := 0; at+stride <= len(target); {
		from := at + drift
		length := 0
		if from >= 0 && from < len(x.source) {
			length = commonPrefix(target[at:], x.source[from:])
		}
		if length < minResume && at-covered < x.slip && from >= 0 && from < len(x.source) {
			start := max(from-x.slip, 0)
			if i := bytes.Index(x.source[start:min(from+x.slip, len(x.source))], target[at:at+minResume]); i >= 0 {
				from = start + i
				length = commonPrefix(target[at:], x.source[from:])
			}
		}
		if length < minResume {
			from = int(x.places[x.hash(target[at:])])
			length = commonPrefix(target[at:], x.source[from:])
			if length < stride {
				// Unrelated bytes are crossed ever faster. Each step is one more than a
				// multiple of the stride, so the indexed places are still met.
				at += 1 + stride*min((at-covered)>>11, 16)
				continue
			}
		}
		for at > covered && from > 0 && target[at-1] == x.source[from-1] {
			at--
			from--
			length++
		}
		found = append(found, match{at, from, length})
		drift = from - at
		at += length
		covered = at
	}
	return found
}

func commonPrefix(a, b []byte) int {
	const wide = 512
	limit := min(len(a), len(b))
	n := 0
	for n+8 <= limit {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
		n += 8
		for n%wide == 0 && n+wide <= limit && bytes.Equal(a[n:n+wide], b[n:n+wide]) {
			n += wide
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

func matchedBytes(matches []match) (total int) {
	for _, m := range matches {
		total += m.length
	}
	return total
}
