package schedule

import (
	"slices"
	"time"
)

const (
	// No distance explains replies that take overloadDelay to begin. It is also how often an overloaded mirror wakes.
	overloadDelay = 500 * time.Millisecond
	// rationRemembered spans the bursts in which a starved mirror has no need to ask the origin.
	rationRemembered = 20 * time.Second
	// In a transfer that outlasts longestOverload, the plans may be to blame after all.
	longestOverload = 5 * time.Minute
)

// Overloaded reports whether the whole fleet is short of CPU or of uplinks: its relays have been slow even to
// answer, and the origin says that many mirrors are starved. Each wake-up, hedge and change of plan then
// takes from the relays that have objects to send. See journal/overload.md.
func (s *Scheduler) Overloaded(now time.Time) bool {
	rations := func(node *Source) bool { return now.Before(node.rationedUntil.Add(rationRemembered)) }
	return s.transfer.slowReplies && s.transfer.age < longestOverload && !s.firstCopy && slices.ContainsFunc(s.sources, rations)
}

// SetFirstCopy says whether the receiver has no version yet. Its fleet may then be new, with no plans worth keeping.
func (s *Scheduler) SetFirstCopy(first bool) { s.firstCopy = first }
