package visit

import (
	"slices"
	"time"
)

// A verdict is what a request does to a stale visit.
type verdict int

const (
	stay verdict = iota
	// hold waits for the other changed files to be asked for, and holdAndGuess for any other.
	hold
	holdAndGuess
	// move is one that nobody can tell. guess and force may cut a command in two.
	move
	guess
	force
)

// judge takes a request that follows a silence, and has come so many times before since [Patience] ran out.
func (t Trail) judge(r Request, changed []string, quiet time.Duration, asks int, mayRename bool) verdict {
	again, others := t.sort(r, changed)
	// Several machines' requests pass for one's more easily while they keep coming.
	unread := min(leastQuiet(again), leastQuiet(others))
	rested := t.mayMove(unread) && (len(changed) == 1 && mayRename || len(changed) > 1 && unread >= Moment)
	begins, inTurn := t.Rounds.comeAgain(r, quiet, asks)
	polls := begins && t.mayMove(quiet)
	switch {
	case r.Continues && (!mayRename || !rested || len(others) > 0):
		return stay
	case t.isOverdue(asks, quiet) && !r.Continues:
		return force
	case t.standsFor(r):
		return stay
	case rested && len(others) == 0 && !t.Rounds.mayBeChilds(r, quiet):
		return move
	case polls && inTurn,
		t.Rounds.Due && t.holdsAnother(r),
		rested && t.holdsAnother(r) && !slices.ContainsFunc(again, func(read Read) bool { return read.Checking }) && t.Rounds.comeInAnyOrder(r, quiet, others),
		rested && !r.Refetches && len(again) >= wideRound && leastQuiet(others) >= max(Pause, leastQuiet(again)-Pause):
		return guess
	case polls: // unless it is dnf 5, which has asked about a key
		return holdAndGuess
	case rested && r.Role == Entry && slices.Contains(changed, r.Path):
		return hold
	}
	return stay
}

// sort divides the changed reads into those that are being asked for at this moment, whose old answers are of no use to the client, and the others.
func (t Trail) sort(r Request, changed []string) (again, others []Read) {
	for _, path := range changed {
		if read := t.Reads[t.find(path)]; path == r.Path || read.Hold > 0 {
			again = append(again, read)
		} else {
			others = append(others, read)
		}
	}
	return again, others
}

func leastQuiet(reads []Read) time.Duration {
	least := MaxStale
	for _, read := range reads {
		least = min(least, read.Quiet)
	}
	return least
}

// countAsk returns how often a request has come before, since the visit ran out of [Patience].
func (t *Trail) countAsk(r Request) (before int) {
	i := t.find(r.Path)
	if i < 0 || t.Stale <= Patience || t.Reads[i].Role != r.Role {
		return 0
	}
	t.Reads[i].Asks++
	return t.Reads[i].Asks - 1
}

// mayMove reports whether a silence is long enough for other machines at the address, or has been waited for long enough.
func (t Trail) mayMove(quiet time.Duration) bool {
	return quiet >= Pause && len(t.Owed) == 0 || t.Stale > Patience
}

// isOverdue reports whether a visit must move although a command may be under way. Each request for a file past busyAsks
// halves the silence that this needs, so the move comes at about the longest that the address has.
func (t Trail) isOverdue(asks int, quiet time.Duration) bool {
	return t.Stale > MaxStale || asks >= busyAsks && quiet >= Linger>>(asks-busyAsks)
}
