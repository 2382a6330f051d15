package judge

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// An operation takes effect at one moment in its span, and at a head that it fits.
type operation struct {
	history.Span
	name string
	fits func(head uint64) bool
}

// findMisfit looks for an order that agrees with real time, and returns an operation that has no place if there is none.
// Each of the publishes, in turn, raises the head by one. The observations change nothing.
//
// So it never hurts to place an observation as soon as it fits, and there is nothing to search.
func findMisfit(head uint64, publishes, observations []operation) (_ operation, found bool) {
	waiting := slices.SortedStableFunc(slices.Values(observations), func(a, b operation) int { return cmp.Compare(a.End, b.End) })
	for len(publishes)+len(waiting) > 0 {
		// Nothing may go ahead of an operation that ended before it began.
		due := slices.MinFunc(slices.Concat(publishes, waiting[:min(1, len(waiting))]), func(a, b operation) int { return cmp.Compare(a.End, b.End) })
		mayGo := func(op operation) bool { return op.Start <= due.End && op.fits(head) }
		count := len(waiting)
		waiting = slices.DeleteFunc(waiting, mayGo)
		if len(waiting) < count {
			continue
		}
		if len(publishes) == 0 || !mayGo(publishes[0]) {
			return due, true
		}
		publishes = publishes[1:]
		head++
	}
	return operation{}, false
}
