package origin

import (
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/trust"
)

// subset returns the versions whose bits are set, as roots and as numbers.
func subset(bits uint) (roots []trust.SignedRoot, numbers []uint64) {
	for version := uint64(1); bits > 0; version++ {
		if bits&1 != 0 {
			roots = append(roots, trust.SignedRoot{Root: trust.Root{Version: version}})
			numbers = append(numbers, version)
		}
		bits >>= 1
	}
	return roots, numbers
}

func TestVersionListsAreComparedAsSets(t *testing.T) {
	sameVersion := func(root trust.SignedRoot, version uint64) bool { return root.Version == version }
	for a := range uint(64) {
		for b := range uint(64) {
			before, held := subset(a)
			after, _ := subset(b)
			_, gained := subset(b &^ a)
			_, lost := subset(a &^ b)
			lacking, extra := compareVersions(after, held)
			if !slices.EqualFunc(lacking, gained, sameVersion) || !slices.Equal(extra, lost) {
				t.Fatalf("compareVersions(%06b, %06b) = %v, %v", b, a, lacking, extra)
			}
			if len(gained) > 0 && len(held) > 0 && gained[0] < slices.Max(held) {
				continue // no state follows another so
			}
			made, expired := changedVersions(before, after)
			if !slices.EqualFunc(made, gained, sameVersion) || !slices.Equal(expired, lost) {
				t.Fatalf("changedVersions(%06b, %06b) = %v, %v", a, b, made, expired)
			}
		}
	}
}
