package fleet

import "math"

// Share is an arc of the ring [0, 1) on which object hashes lie. It may wrap
// past 1. A Width of 0 is no share, and one of 1 is the whole ring.
type Share struct {
	Start float64 `json:"start"`
	Width float64 `json:"width"`
}

// rounding is more than arithmetic on arcs can be out by.
const rounding = 1e-9

// Empty reports whether s is no share.
func (s Share) Empty() bool { return s.Width == 0 }

// Contains reports whether a point of the ring is in s.
func (s Share) Contains(point float64) bool {
	return s.Width >= 1 || onRing(point-s.Start) < s.Width
}

func (s Share) valid() bool {
	return 0 <= s.Start && s.Start < 1 && 0 <= s.Width && s.Width <= 1
}

// overlap returns how much of the ring is in both arcs.
func (s Share) overlap(other Share) float64 {
	start := onRing(other.Start - s.Start) // as if s began at 0
	end := start + other.Width
	beforeWrap := max(0, min(end, s.Width)-start)
	afterWrap := max(0, min(end-1, s.Width))
	return beforeWrap + afterWrap
}

func (s Share) covers(other Share) bool { return s.overlap(other) >= other.Width-rounding }

// span returns the shortest arc that covers both.
func (s Share) span(other Share) Share {
	if s.covers(other) {
		return s
	}
	if other.covers(s) {
		return other
	}
	from := func(first, second Share) Share {
		return Share{first.Start, min(1, onRing(second.Start-first.Start)+second.Width)}
	}
	forward := from(s, other)
	backward := from(other, s)
	if backward.Width < forward.Width {
		return backward
	}
	return forward
}

// onRing maps any number to [0, 1).
func onRing(x float64) float64 { return math.Mod(x-math.Floor(x), 1) }
