package plan

import (
	"slices"

	"github.com/harborline/slipway/internal/origin/state"
)

// This file keeps what makes it safe to run a command again after the recovery.

// mergeDigests takes them from the latest backup that has more than the log, for the versions that led to the content.
func (d *decision) mergeDigests() {
	latest := d.log.Account
	for _, a := range d.Accounts {
		if a.Unmirrored == nil || !a.After(latest.Position) {
			continue
		}
		latest = a
		descent := d.descentFrom(a.Versions)
		isGivenUp := func(saved state.SavedDigest) bool { return descent.Of(saved.Version) == state.Dropped }
		d.plan.Unmirrored.Unlogged = a.Unmirrored.Unlogged
		d.plan.Unmirrored.Digests = slices.DeleteFunc(slices.Clone(a.Unmirrored.Digests), isGivenUp)
	}
}

// mergeOrderedPaths takes them from anyone, since they count only with an order in force, and only to refuse another.
func (d *decision) mergeOrderedPaths() {
	known := map[state.OrderedPath]bool{}
	for _, a := range append([]Account{d.log.Account}, d.Accounts...) {
		paths := a.NotedPaths
		if a.Unmirrored != nil {
			paths = a.Unmirrored.OrderedPaths
		}
		for _, path := range paths {
			if !known[path] {
				known[path] = true
				d.plan.Unmirrored.OrderedPaths = append(d.plan.Unmirrored.OrderedPaths, path)
			}
		}
	}
}
