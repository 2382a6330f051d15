// Package takedown works out which entries and objects the signed orders withdraw. It has no I/O.
// A reader's question, whether a file may be given and why not, is answered by [trust.Takedowns].
package takedown

import (
	"encoding/json"
	"maps"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// Exempt is the stamp of a file that holds Slipway's own data. It is later than any order's,
// so a published file with the same bytes can be taken down without it.
const Exempt = 1 << 40

// A Set has the files that have been taken down, by SHA-256. Stores save it as JSON. It is never changed once it is in use.
type Set map[object.ID]File

// A File is what all the orders against one file come to.
type File struct {
	// Through is the last stamp whose entries have lost their content.
	Through int64
	// Lifted says that the file may be published again.
	Lifted bool
	// Restored says that it has been, so that a store should fetch it for the old entries.
	Restored bool `json:",omitempty"`
	// Lists are the chunk lists that its entries are known to point to.
	Lists []object.ID `json:",omitempty"`
}

// Of returns the set that orders make, given oldest first.
func Of(orders []trust.Order) Set {
	all := Set{}
	for _, order := range orders {
		if len(order.Objects) == 0 {
			continue // from an earlier release, whose servers need the file until the origin replaces the order
		}
		f := all[order.File]
		f.Through = max(f.Through, order.Stamp)
		f.Lifted = order.Lifted
		f.Restored = order.Restored()
		for _, id := range order.Objects {
			if id != order.File && !slices.Contains(f.Lists, id) {
				f.Lists = append(f.Lists, id)
			}
		}
		all[order.File] = f
	}
	return all
}

// None is the Through of a restored file that a store has again.
const None = math.MinInt64

// Wanted returns the restored files whose old entries have yet to get their content back.
func (s Set) Wanted() Set {
	wanted := maps.Clone(s)
	maps.DeleteFunc(wanted, func(_ object.ID, f File) bool { return !f.Restored || f.Through == None })
	return wanted
}

// Equal reports whether two are the same.
func (f File) Equal(other File) bool {
	return f.Through == other.Through && f.Lifted == other.Lifted && f.Restored == other.Restored && slices.Equal(f.Lists, other.Lists)
}

// InForce reports whether any order has not been lifted.
func (s Set) InForce() bool {
	for _, one := range s {
		if !one.Lifted {
			return true
		}
	}
	return false
}

// Covers reports whether a reference is that of an entry which has lost its content.
func (s Set) Covers(ref manifest.Ref) bool {
	one, found := s[ref.File]
	return found && ref.Stamp <= one.Through
}

// Forbids reports whether an order is in force against a file.
func (s Set) Forbids(file object.ID) bool {
	one, found := s[file]
	return found && !one.Lifted
}

// Overtakes reports whether a reference keeps a file against an order in force, as that of a publish under way does.
func (s Set) Overtakes(ref manifest.Ref) bool { return ref.Stamp != Exempt && s.Forbids(ref.File) }

// Restores reports whether any entry that was withdrawn before needs its content again.
func (s Set) Restores(before Set) bool {
	for file, was := range before {
		if now, kept := s[file]; !kept || now.Through < was.Through {
			return true
		}
	}
	return false
}

// Contents returns what the withdrawn entries point to, and whether an order against it is in force.
func (s Set) Contents() map[object.ID]bool {
	ids := map[object.ID]bool{}
	for file, one := range s {
		for _, ref := range one.Content(file) {
			ids[ref.ID] = ids[ref.ID] || !one.Lifted
		}
	}
	return ids
}

// Content returns what a file's entries may point to.
func (f File) Content(file object.ID) []manifest.Ref {
	refs := []manifest.Ref{{ID: file}}
	for _, list := range f.Lists {
		refs = append(refs, manifest.Ref{ID: list, Node: true})
	}
	return refs
}

// Objects returns what they do point to: its chunk lists, or else the file itself.
func (f File) Objects(file object.ID) []manifest.Ref {
	return f.Content(file)[min(1, len(f.Lists)):]
}

// Digest identifies the set.
func (s Set) Digest() []byte {
	encoded, _ := json.Marshal(s) // which can't fail, and sorts the keys
	sum := object.Sum(encoded)
	return sum[:]
}

// ByObject returns the last order that names each object, whether or not that has been lifted.
func ByObject(orders []trust.Order) map[object.ID]trust.Order {
	last := map[object.ID]trust.Order{}
	for _, order := range orders {
		last[order.File] = order
		for _, id := range order.Objects {
			last[id] = order
		}
	}
	return last
}
