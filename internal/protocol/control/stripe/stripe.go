// Package stripe carries blobs over many connections at once, for a long path that loses packets.
//
// There one TCP connection moves some 25 kB a round trip, and a new or idle one starts with 14 kB. So a
// [Sender] cuts blobs into pieces that each cross in one round trip, and gives every connection, a lane,
// one piece at a time. A piece that is late goes again on an idle lane, so a loss doesn't set the pace.
// An [Assembler] puts them together. journal/far-uploads.md has the measurements.
//
// It is only a shortcut. Callers have another way for any blob that fails.
package stripe

import "math"

const (
	// unit is what pieces are multiples of. With its headers it fits in TCP's first ten packets.
	unit = 12 << 10
	// maxUnits make the largest piece.
	maxUnits = 16
	// MaxPiece is that in bytes.
	MaxPiece = maxUnits * unit
	// MaxBlob is the largest blob.
	MaxBlob = 1 << 20
)

// A Piece is part of a blob. The zero Piece only keeps a lane open.
type Piece struct {
	Blob   string // a name that the sender gives no other
	Size   int    // of the blob
	Offset int
	Data   []byte
}

func unitsIn(bytes int) int { return (bytes + unit - 1) / unit }

// LanesFor returns how many lanes a [Sender] would open for so many bytes, if it had no limit.
func LanesFor(bytes int) int { return max(unitsIn(bytes)/2, 1) }

// LanesAt returns how many lanes a link of so many bytes a second can take. Their first pieces then fill it for
// a third of a piece's timeout. That is several round trips, so a rate that too few lanes have held down soon rises.
func LanesAt(rate float64) int { return int(min(rate*timeout.Seconds()/3/unit, math.MaxInt32)) + 2 }
