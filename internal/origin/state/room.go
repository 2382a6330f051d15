package state

import (
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
)

// A claim is a kind of addition to the checkpoint, and how full its budget may be.
type claim struct {
	budget   checkpoint.Budget
	quarters uint64
	// ofWhole is the limit on the whole checkpoint that stood for that before [Version9].
	ofWhole uint64
	// borrows says that it may go past its budget while all of them together have more than leaves free.
	// Release 0.8.0 may have overfilled any, and no record can be deleted.
	borrows bool
	leaves  uint64
}

var (
	anyGrant        = claim{budget: checkpoint.ForGrants, quarters: 4, ofWhole: checkpoint.MaxSize / 2, borrows: true, leaves: checkpoint.ForWarrants.Limit()}
	registrarsGrant = claim{budget: checkpoint.ForGrants, quarters: 3, ofWhole: checkpoint.MaxSize / 4} // which leaves the admin some
	anyWarrant      = claim{budget: checkpoint.ForWarrants, quarters: 4, ofWhole: checkpoint.MaxSize * 3 / 4, borrows: true}
	// A pipeline may revoke a key that expires for each job, and must leave room for takedowns' warrants.
	briefWarrant = claim{budget: checkpoint.ForWarrants, quarters: 3, ofWhole: checkpoint.MaxSize * 3 / 8}
)

func (s *State) hasRoomFor(c claim) bool {
	if !s.AtVersion9() {
		return s.checkpoint.Signed().Size <= c.ofWhole
	}
	return s.checkpoint.Used(c.budget) < c.budget.Limit()*c.quarters/4 || (c.borrows && s.checkpoint.Unused() > c.leaves)
}

// roomForPaths is the size up to which the whole checkpoint took new paths before [Version9].
const roomForPaths = checkpoint.MaxSize * 3 / 8

// checkRoomForPaths refuses rules after which no checkpoint might be signed. The leader keeps its tombstones
// within their budget, in the end by one doubt about the whole tree. Dates always fit.
func (s *State) checkRoomForPaths(rules checkpoint.PathRules) error {
	added := func(rules checkpoint.PathRules) uint64 {
		if s.AtVersion9() {
			rules.SuiteDates = nil
		}
		return uint64(s.checkpoint.NewPaths(rules))
	}
	count := added(rules)
	size := (count + added(s.unsigned.paths)) * checkpoint.PathRecordSize
	switch {
	case s.AtVersion9() && count > 1 && s.checkpoint.Used(checkpoint.ForTombstones)+size > checkpoint.ForTombstones.Limit():
		return fail.As(fail.ErrUsage, "nothing was changed: the origin has no room to remember %d more deleted immutable paths", count)
	case !s.AtVersion9() && s.AtVersion8() && count > 0 && s.checkpoint.Signed().Size+size > roomForPaths:
		return fail.As(fail.ErrUsage, "nothing was changed: the origin has no room to remember %d more deleted immutable paths or apt suites", count)
	}
	return nil
}

// Paths returns the rules for paths that the next version must keep.
func (s *State) Paths() checkpoint.PathView {
	if s.AtVersion9() {
		return s.checkpoint.Paths().WithOwnBudget()
	}
	return s.checkpoint.Paths()
}
