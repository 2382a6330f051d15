// Package shred cuts bytes into small pieces with Reed-Solomon parity. Each piece carries a proof
// that it belongs under one Merkle root, so it can be checked and passed on by itself.
//
// A shred is its index in two bytes, its proof, and its data. docs/reference/formats/shreds.md is the specification.
package shred

import (
	"encoding/binary"
	"math/bits"
)

const (
	// maxData lets a shred and its framing fit in the ten packets that an idle connection sends at once.
	maxData = 13824
	// MaxSize bounds a whole shred.
	MaxSize = indexSize + 16*hashSize + maxData
	// maxGroup bounds the data shreds in a group. Decoding costs that much for each missing byte.
	maxGroup = 128
	// smallParity is what a short group has beyond its quarter: among few shreds, one bad feeder or lost packet weighs more.
	smallParity = 16
	// alignment suits the coder's vector instructions.
	alignment = 64
	indexSize = 2
)

// A Layout says how some bytes are cut. Shred i is in group i%Groups, so a transfer in order fills
// all groups alike. The data comes first, in order and padded with zeros, and then the parity.
type Layout struct {
	// Groups are coded apart. Any Needed shreds of one give the rest of it.
	Groups, Needed int

	size     int // of the bytes
	parity   int // shreds in each group
	dataSize int // bytes in each shred
	depth    int // hashes in each proof
}

// LayoutOf returns the layout of that many bytes. No bytes make no shreds.
func LayoutOf(size int) Layout {
	if size == 0 {
		return Layout{}
	}
	l := Layout{size: size}
	l.Groups = ceilDiv(size, maxGroup*maxData)
	l.Needed = ceilDiv(size, l.Groups*maxData)
	l.parity = max(l.Needed/4+1, min(l.Needed/2+2, smallParity))
	l.dataSize = ceilDiv(size, l.Groups*l.Needed*alignment) * alignment
	l.depth = bits.Len(uint(l.Count() - 1))
	return l
}

// Count is the number of shreds, parity included.
func (l Layout) Count() int { return l.Groups * (l.Needed + l.parity) }

// ShredSize is the length of each shred.
func (l Layout) ShredSize() int { return l.dataAt() + l.dataSize }

// Slots is a set of the 64 classes into which shreds fall. A receiver divides those among its feeders.
type Slots uint64

// AllSlots has every shred.
const AllSlots = ^Slots(0)

// In reports whether a shred is in one of some slots. Each slot takes the groups in turn, and neighbouring
// slots begin with different ones. So the groups fill alike, however far each slot's feeder has got.
func (l Layout) In(slots Slots, index int) bool {
	row, group := index/l.Groups, index%l.Groups
	return slots>>((row-row%l.Groups+(row+group)%l.Groups)%64)&1 == 1
}

func (l Layout) dataAt() int { return indexSize + l.depth*hashSize }

func (l Layout) newShred(index int) []byte {
	shred := make([]byte, l.ShredSize())
	binary.BigEndian.PutUint16(shred, uint16(index))
	return shred
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }
