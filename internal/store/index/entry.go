package index

import (
	"encoding/binary"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/pack"
)

// Entry is what a store knows of one object. The zero Entry means "absent".
type Entry struct {
	pack.Place
	Length  uint32 // of the frame
	Size    uint32 // of the plain bytes
	Refs    uint32 // the sealed nodes that point here, plus one if it is a held tree's root
	Seen    uint32 // the epoch in which a writer last relied on it
	Sealed  bool   // a node whose whole subtree is present and counted
	Damaged bool   // the frame failed its last read
	Private bool   // no disclosed tree is known to reach it
	// PrivateBeneath is for a sealed node that isn't private. Its children may be, as when a public file has its bytes.
	PrivateBeneath bool
}

// Exists reports whether the entry describes an object.
func (e Entry) Exists() bool { return e.Pack != 0 }

// End returns the place that follows the frame.
func (e Entry) End() pack.Place { return pack.Place{Pack: e.Pack, Offset: e.Offset + e.Length} }

// BelowZero reports whether [Index.Add] has taken more references than there were.
func (e Entry) BelowZero() bool { return int32(e.Refs) < 0 }

// Within the package an Entry may be a delta: a number to add to an older entry's Refs, and a floor
// for its Seen. It has a place in pack 0, which no object has. noChange is the delta that does nothing.
var noChange = Entry{Place: pack.Place{Offset: 1}}

func (e Entry) isDelta() bool { return e.Place == noChange.Place }

// over returns the sum of two changes to one object.
func (e Entry) over(older Entry) Entry {
	if !e.isDelta() {
		return e
	}
	if older.Exists() || older.isDelta() {
		older.Refs += e.Refs
		older.Seen = max(older.Seen, e.Seen)
	}
	return older
}

// Item is an entry with its key.
type Item struct {
	ID object.ID
	Entry
}

// EntryBytes is what an entry takes on disk.
const EntryBytes = int64(itemSize)

const (
	idSize   = len(object.ID{})
	itemSize = idSize + 6*4

	// Sizes need 20 bits, which leaves room for the flags.
	sealedBit, damagedBit, privateBit, privateBeneathBit = 1 << 31, 1 << 30, 1 << 29, 1 << 28
)

var le = binary.LittleEndian

func (it *Item) append(dst []byte) []byte {
	size := it.Size
	if it.Sealed {
		size |= sealedBit
	}
	if it.Damaged {
		size |= damagedBit
	}
	if it.Private {
		size |= privateBit
	}
	if it.PrivateBeneath {
		size |= privateBeneathBit
	}
	dst = append(dst, it.ID[:]...)
	for _, field := range [...]uint32{it.Pack, it.Offset, it.Length, size, it.Refs, it.Seen} {
		dst = le.AppendUint32(dst, field)
	}
	return dst
}

func parseItem(b []byte) Item {
	id := object.ID(b)
	b = b[idSize:itemSize]
	size := le.Uint32(b[12:])
	return Item{id, Entry{
		Place:   pack.Place{Pack: le.Uint32(b), Offset: le.Uint32(b[4:])},
		Length:  le.Uint32(b[8:]),
		Size:    size &^ (sealedBit | damagedBit | privateBit | privateBeneathBit),
		Refs:    le.Uint32(b[16:]),
		Seen:    le.Uint32(b[20:]),
		Sealed:  size&sealedBit != 0,
		Damaged: size&damagedBit != 0,
		Private: size&privateBit != 0,

		PrivateBeneath: size&privateBeneathBit != 0,
	}}
}
