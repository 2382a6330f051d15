package missed

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// Known is what a recovered origin knows of its own history.
type Known struct {
	History
	Roots   []trust.SignedRoot // retained, oldest first
	Returns []state.Return
	Stages  state.Stages
}

// Has reports whether all of a version led to the head, or has come back.
func (k Known) Has(v Version) bool { return k.hasReturned(v) || k.hasKept(v) }

func (k Known) hasKept(v Version) bool {
	if first, content := k.firstAfter(v.Number); content == v.Number {
		return first.Tree == v.Tree // though its number may have been withdrawn
	}
	if root, retained := k.Root(v.Number); retained {
		return root.Tree == v.Tree
	}
	return k.HasAllOf(v.Number, v.ID)
}

func (k Known) hasReturned(v Version) bool {
	return slices.ContainsFunc(k.returnsOf(v), func(r state.Return) bool { return r.LeftOut == 0 && (v.Number <= r.Committed || endsWith(r, v)) })
}

func endsWith(r state.Return, v Version) bool { return r.Version == v.Number && r.Tree == v.Tree }

// returnsOf returns those of a version's epoch.
func (k Known) returnsOf(v Version) []state.Return {
	return slices.DeleteFunc(slices.Clone(k.Returns), func(r state.Return) bool { return r.Version == 0 || trust.Epoch(r.Version) != trust.Epoch(v.Number) })
}

// ReturnOf returns the latest one that ends with a version, whole or not.
func (k Known) ReturnOf(v Version) (_ state.Return, found bool) {
	for _, r := range slices.Backward(k.Returns) {
		if endsWith(r, v) {
			return r, true
		}
	}
	return state.Return{}, false
}

// An Outcome says how far a server's newest version has come back.
type Outcome struct {
	// Whole says that the origin is sure to have all its changes.
	Whole bool
	// Stage is the last of the stages with such changes that has yet to land or be dropped, if any.
	Stage string
	// LeftOut and Inexact are as in [state.Return].
	LeftOut int
	Inexact bool
}

// OutcomeOf returns a version's.
func (k Known) OutcomeOf(v Version) (o Outcome) {
	if k.hasKept(v) {
		return Outcome{Whole: true}
	}
	for _, r := range k.returnsOf(v) {
		o.Inexact = o.Inexact || r.Inexact
		if r.IsOpen(k.Stages) {
			o.Stage = r.Stage
		}
	}
	if k.hasReturned(v) {
		o.Whole = !o.Inexact
	} else if partial, found := k.ReturnOf(v); found {
		o.LeftOut = partial.LeftOut
	}
	return o
}

// Root returns a retained version's.
func (k Known) Root(number uint64) (_ trust.SignedRoot, retained bool) {
	at, retained := slices.BinarySearchFunc(k.Roots, number, func(r trust.SignedRoot, n uint64) int { return cmp.Compare(r.Version, n) })
	if !retained {
		return trust.SignedRoot{}, false
	}
	return k.Roots[at], true
}

// firstAfter returns the first retained version with which a recovery began after a number's epoch, and whose content that has.
func (k Known) firstAfter(number uint64) (first trust.SignedRoot, content uint64) {
	for epoch := trust.Epoch(number) + 1; epoch <= k.Keys.Epoch(); epoch++ {
		if first, retained := k.Root(FirstOf(epoch)); retained {
			content, _ = state.RecoveredFrom(first.Root)
			return first, content
		}
	}
	return trust.SignedRoot{}, 0
}

// A Plan says how to bring back a gap. Each version's changes are its difference from the one before.
// The first version's are its difference from all that the origin has been given so far.
type Plan struct {
	// Steps is empty if the gap is. The first starts from a tree that still lacks the changes of Earlier.
	Steps   []Step
	Earlier []state.Return
	// FollowsReturn says that some returned changes come before these.
	FollowsReturn bool
	// Inexact is as in [state.Return].
	Inexact bool
}

// Plan returns the one for a gap.
func (k Known) Plan(gap Gap) (p Plan) {
	if len(gap.Versions) == 0 {
		return p
	}
	newest := gap.Versions[len(gap.Versions)-1]
	p.Earlier = slices.DeleteFunc(k.returnsOf(newest), func(r state.Return) bool { return r.Version > newest.Number })
	p.FollowsReturn = len(p.Earlier) > 0
	var step Step
	previous, start, found := k.keptBefore(gap)
	switch returned, isEnd := k.ReturnOf(gap.Base); {
	case isEnd && returned.LeftOut == 0 && trust.Epoch(returned.Version) == trust.Epoch(newest.Number):
		step.From, previous = gap.Base.Tree, gap.Base.Number
		p.Earlier = slices.DeleteFunc(p.Earlier, func(r state.Return) bool { return r.Version <= previous })
	case found:
		step.From = start
	case gap.Base.Number != 0:
		step.From, p.Inexact = gap.Base.Tree, true
	default:
		step.From, step.KeepAbsent, p.Inexact = k.Roots[len(k.Roots)-1].Tree, true, true
	}

	var given uint64
	for _, r := range p.Earlier {
		given = max(given, r.Version)
	}
	previous = max(previous, given)
	for _, v := range gap.Versions {
		if v.Number < given {
			continue
		}
		step.To, step.Skips = v, v.Number > previous+1
		p.Steps = append(p.Steps, step)
		step, previous = Step{From: v.Tree}, v.Number
	}
	return p
}

// keptBefore returns the last version that was kept of the history which led to a gap, and as much of its tree as was kept.
func (k Known) keptBefore(gap Gap) (number uint64, tree object.ID, found bool) {
	oldest := gap.Versions[0]
	first, content := k.firstAfter(oldest.Number)
	limit := oldest.Number - 1
	if k.LedToHead(oldest.Number, oldest.ID) { // less some files
		limit = oldest.Number
	}
	if own, recovered := state.RecoveredFrom(trust.Root{Version: oldest.Number, Message: string(oldest.Message)}); recovered && limit < oldest.Number {
		limit = own
	}
	number, pruned := k.LastKept(limit)
	root, retained := k.Root(number)
	switch {
	case content != 0 && number <= content && content <= limit:
		return content, first.Tree, true
	case pruned:
		return number, object.ID{}, false
	case number == gap.Base.Number:
		return number, gap.Base.Tree, true
	}
	return number, root.Tree, retained
}
