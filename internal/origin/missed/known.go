package missed

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// Known is what a recovered origin knows of its own history.
type Known struct {
	Keys    trust.KeyList
	Roots   []trust.SignedRoot   // retained, oldest first
	Recent  []checkpoint.Version // the latest that led to the head, oldest first
	Returns []state.Return
}

// Has reports whether a version led to the head, or has come back whole. Its number alone
// can't tell, since a recovery may have kept other content under the same one.
func (k Known) Has(v Version) bool { return k.hasReturned(v) || k.isAncestor(v) }

func (k Known) isAncestor(v Version) bool {
	if first, found := k.firstAfter(v); found && first.Tree == v.Tree && v.Number == recoveredFrom(first) {
		return true // though its number may have been withdrawn
	}
	if root, retained := k.root(v.Number); retained {
		return root.Tree == v.Tree
	}
	if k.Keys.Before(v.Number+1) != v.Number {
		return false
	}
	at, named := slices.BinarySearchFunc(k.Recent, v.Number, func(r checkpoint.Version, n uint64) int { return cmp.Compare(r.Number, n) })
	if named {
		return k.Recent[at].Root == v.ID
	}
	return at == 0 // only the key list remembers that far back
}

func (k Known) hasReturned(v Version) bool {
	return slices.ContainsFunc(k.Returns, func(r state.Return) bool {
		covers := trust.Epoch(r.Version) == trust.Epoch(v.Number) && v.Number <= r.Committed
		return r.LeftOut == 0 && (covers || endsWith(r, v))
	})
}

func endsWith(r state.Return, v Version) bool { return r.Version == v.Number && r.Tree == v.Tree }

// ReturnOf returns the latest one that ends with a version, whole or not.
func (k Known) ReturnOf(v Version) (_ state.Return, found bool) {
	for _, r := range slices.Backward(k.Returns) {
		if endsWith(r, v) {
			return r, true
		}
	}
	return state.Return{}, false
}

func (k Known) root(number uint64) (_ trust.SignedRoot, retained bool) {
	at, retained := slices.BinarySearchFunc(k.Roots, number, func(r trust.SignedRoot, n uint64) int { return cmp.Compare(r.Version, n) })
	if !retained {
		return trust.SignedRoot{}, false
	}
	return k.Roots[at], true
}

// firstAfter returns the version that a recovery from v's epoch began with, if that is retained.
func (k Known) firstAfter(v Version) (_ trust.SignedRoot, found bool) {
	for epoch := trust.Epoch(v.Number) + 1; epoch <= k.Keys.Epoch(); epoch++ {
		if first, retained := k.root(FirstOf(epoch)); retained {
			return first, true
		}
	}
	return trust.SignedRoot{}, false
}

func recoveredFrom(first trust.SignedRoot) uint64 {
	content, _ := state.RecoveredFrom(first.Root)
	return content
}

// Steps returns those that bring back a gap, each with the version that it leads to.
func (k Known) Steps(gap Gap) (steps []Step) {
	from := Step{From: gap.Base.Tree}
	if gap.Base.Number == 0 && len(gap.Versions) > 0 {
		from = k.startWithout(gap.Versions[0])
	}
	if first, found := k.firstAfter(gap.Base); found && gap.Base.Number == recoveredFrom(first) && first.Tree != gap.Base.Tree && !k.hasReturned(gap.Base) {
		steps = append(steps, Step{From: first.Tree, To: gap.Base, KeepAbsent: true}) // the files of which the recovery had no sound copy
	}
	previous := gap.Base.Number
	if previous == 0 && len(gap.Versions) > 0 {
		previous = k.Keys.Before(gap.Versions[0].Number)
	}
	for _, v := range gap.Versions {
		from.To, from.Skips = v, v.Number > previous+1
		steps = append(steps, from)
		from, previous = Step{From: v.Tree}, v.Number
	}
	return steps
}

// startWithout says what to compare a server's oldest version with, if the server has none that the origin has.
func (k Known) startWithout(oldest Version) Step {
	kept := k.Keys.Before(oldest.Number)
	if root, retained := k.root(kept); retained && k.Keys.Before(oldest.Number+1) != oldest.Number {
		return Step{From: root.Tree}
	}
	if oldest.Number == 1 {
		return Step{}
	}
	return Step{From: k.Roots[len(k.Roots)-1].Tree, KeepAbsent: true}
}
