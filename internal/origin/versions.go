package origin

import (
	"slices"

	"github.com/harborline/slipway/internal/format/trust"
)

// These run for every entry that is applied or replayed, on lists of thousands
// of versions, so they neither copy roots nor build maps. Lists are oldest first.

// compareVersions returns the roots whose numbers are not among held, and the
// numbers among held that no root has.
func compareVersions(roots []trust.SignedRoot, held []uint64) (lacking []trust.SignedRoot, extra []uint64) {
	for i := range roots {
		version := roots[i].Version
		for len(held) > 0 && held[0] < version {
			extra = append(extra, held[0])
			held = held[1:]
		}
		if len(held) > 0 && held[0] == version {
			held = held[1:]
		} else {
			lacking = append(lacking, roots[i])
		}
	}
	return lacking, append(extra, held...)
}

// changedVersions compares two states' retained versions. Numbers only rise, so
// the later state can have gained only at its end.
func changedVersions(before, after []trust.SignedRoot) (made []trust.SignedRoot, expired []uint64) {
	kept := len(after)
	for kept > 0 && (len(before) == 0 || after[kept-1].Version > before[len(before)-1].Version) {
		kept--
	}
	next := 0
	for i := 0; len(expired) < len(before)-kept; i++ {
		if next < kept && after[next].Version == before[i].Version {
			next++
		} else {
			expired = append(expired, before[i].Version)
		}
	}
	return after[kept:], expired
}

// lastExpired returns the highest number below the head that is not retained.
func lastExpired(roots []trust.SignedRoot) uint64 {
	if len(roots) == 0 {
		return 0
	}
	i := len(roots) - 1
	for i > 0 && roots[i-1].Version == roots[i].Version-1 {
		i--
	}
	return roots[i].Version - 1
}

// versionRanges are runs of consecutive numbers, in order, each as its first and last.
type versionRanges [][2]uint64

func rangesOf(roots []trust.SignedRoot) (ranges versionRanges) {
	for i := range roots {
		version := roots[i].Version
		if last := len(ranges) - 1; last >= 0 && ranges[last][1] == version-1 {
			ranges[last][1] = version
		} else {
			ranges = append(ranges, [2]uint64{version, version})
		}
	}
	return ranges
}

// skips reports whether a number is in no range, though a later one is.
func (v versionRanges) skips(version uint64) bool {
	next := slices.IndexFunc(v, func(r [2]uint64) bool { return r[1] >= version })
	return next >= 0 && v[next][0] > version
}
