package bulletin

import "time"

// In a burst, an origin node tells mirrors of several versions in one step. See journal/steps.md.

// longestHold ends a hold that no leader has.
const longestHold = 2500 * time.Millisecond

// Announced returns the state that mirrors are told of. That is s, unless news is being held.
// Takedowns and key lists never are.
func (s *State) Announced() *State {
	if s.held == nil || s.held.Chain != s.Chain || s.held.Takedowns.Serial != s.Takedowns.Serial {
		return s
	}
	return s.held
}

// HoldsNews reports whether mirrors are told of an earlier state.
func (s *State) HoldsNews() bool { return s.Announced() != s }

// HoldNews keeps what is posted from now on from mirrors, until [Board.ReleaseNews].
func (b *Board) HoldNews() {
	b.update(func(s *State) bool {
		if s.HoldsNews() {
			return false
		}
		held := *s
		s.held, held.held = &held, nil
		time.AfterFunc(longestHold, func() { b.release(func(s *State) bool { return s.held == &held }) })
		return true
	})
}

// ReleaseNews ends any hold.
func (b *Board) ReleaseNews() { b.release(func(s *State) bool { return s.held != nil }) }

func (b *Board) release(due func(*State) bool) {
	b.update(func(s *State) bool {
		if !due(s) {
			return false
		}
		s.held = nil
		return true
	})
}
