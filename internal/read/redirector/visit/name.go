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

// beginCommand notes that a request for an entry point seems to begin a command. If the visit will move
// once the changed ones have been asked for, the answers until then name the version that it will move to.
func (v *Visit) beginCommand(r Request, changed []string, newest uint64, quiet time.Duration) {
	again, others := v.sort(r, changed)
	atOnce := len(changed) == 1 || r.Overlaps && v.Rounds.Together && len(changed) <= r.width()
	if len(others) > 0 && atOnce && v.mayMove(min(leastQuiet(again), leastQuiet(others))) &&
		!slices.ContainsFunc(others, func(read Read) bool { return read.Role != Entry }) {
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
