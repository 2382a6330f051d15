package visit

import (
	"slices"
	"time"
)

// A command's answers should all name one version, so a move that nobody could tell from the content still waits for a command
// to begin. Where one does is a guess. A wrong one can cost a command its one name, or keep it a version behind, but mixes nothing.

// isWithinCommand reports whether a request that follows a silence seems to belong to the same command as the one before it.
func (v Visit) isWithinCommand(r Request, offer Offer, quiet time.Duration) bool {
	switch i := v.find(r.Path); {
	case r.Continues:
		return true
	case r.Role != Entry:
		return r.Role == Index && v.standsFor(r)
	case i < 0:
		return v.HasEntry()
	case r.Looks: // as one does whose client gave up on a frozen redirector
		return true
	case quiet >= Pause && nameOf(r.Path) == v.Rounds.First: // which puts the guess back in step
		return false
	case v.Reads[i].Awaited, v.Stale <= Patience && (v.Rounds.isRetry(r, quiet) || slices.Contains(v.Owed, r.Path)):
		return true
	default:
		// An answer can fail with nobody left to say so. To take this for its retry costs nothing while the file is the same.
		return v.Rounds.mayBeRetry(r) && !offer.isNewer(r.Path, v.Version)
	}
}

// expects reports whether a command that begins with a request will move the visit, once it has asked for the changed entry points.
func (t Trail) expects(r Request, changed []string, quiet time.Duration) bool {
	again, others := t.sort(r, changed)
	meet := len(changed) <= r.width() || quiet >= Pause && len(lastRound(t.Rounds.Turns)) >= r.wide()
	atOnce := len(changed) == 1 || r.Overlaps && (r.Parallel || t.Rounds.Together) && meet
	return len(others) > 0 && atOnce && t.mayMove(min(leastQuiet(again), leastQuiet(others))) &&
		!slices.ContainsFunc(others, func(read Read) bool { return read.Role != Entry })
}

// beginCommand notes that a request for an entry point seems to begin a command. If the visit will move,
// the answers until then name the version that it will move to.
func (v *Visit) beginCommand(r Request, changed []string, newest uint64, quiet time.Duration) {
	if v.expects(r, changed, quiet) {
		v.Next = newest
	}
	// Late news of an earlier answer may have ended the silence.
	if quiet >= Moment || nameOf(r.Path) == v.Rounds.First && !v.Rounds.Together {
		for i, read := range v.Reads {
			v.Reads[i].Awaited = read.Role == Entry
		}
	}
}

// Named returns the version from which to give a path: the visit's, or the next if that has the same.
func (v Visit) Named(path string, offer Offer) uint64 {
	if v.Next > v.Version && !offer.Differs(path, v.Version, v.Next) {
		return v.Next
	}
	return v.Version
}
