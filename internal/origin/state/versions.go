package state

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/retention"
)

// retainedVersions are those that haven't expired. The ledger has a term for each root, and for no other.
type retainedVersions struct {
	Ledger retention.Ledger   `json:"ledger"`
	roots  []trust.SignedRoot // oldest first
}

// Head returns the newest version, which is zero before the first publish.
func (v *retainedVersions) Head() trust.SignedRoot {
	if len(v.roots) == 0 {
		return trust.SignedRoot{}
	}
	return v.roots[len(v.roots)-1]
}

// Roots returns the retained versions, oldest first. Later commands leave the slice alone.
func (v *retainedVersions) Roots() []trust.SignedRoot { return slices.Clip(v.roots) }

// Root returns a retained version.
func (v *retainedVersions) Root(version uint64) (trust.SignedRoot, bool) {
	i, found := v.findRoot(version)
	if !found {
		return trust.SignedRoot{}, false
	}
	return v.roots[i], true
}

// RetainedFrom returns the number of a version, or else of the first after it that is retained, or else the head's.
func (v *retainedVersions) RetainedFrom(version uint64) uint64 {
	if i, _ := v.findRoot(version); i < len(v.roots) {
		return v.roots[i].Version
	}
	return v.Head().Version
}

func (v *retainedVersions) findRoot(version uint64) (int, bool) {
	return slices.BinarySearchFunc(v.roots, version, func(r trust.SignedRoot, n uint64) int { return cmp.Compare(r.Version, n) })
}

// retain makes a root the head.
func (v *retainedVersions) retain(root trust.SignedRoot) {
	v.roots = append(v.roots, root)
	v.Ledger.Add(root.Version, root.Retention)
}

// drop takes versions in rising order.
func (v *retainedVersions) drop(versions []uint64) {
	if len(versions) == 0 {
		return
	}
	for _, version := range versions {
		v.Ledger.Remove(version)
	}
	v.roots = slices.DeleteFunc(slices.Clone(v.roots), func(r trust.SignedRoot) bool {
		_, dropped := slices.BinarySearch(versions, r.Version)
		return dropped
	})
}

func (v *retainedVersions) dropUnless(keep func(version uint64) bool) {
	var dropped []uint64
	for _, root := range v.roots {
		if !keep(root.Version) {
			dropped = append(dropped, root.Version)
		}
	}
	v.drop(dropped)
}
