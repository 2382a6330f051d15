package fence

import (
	"time"

	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

// A majority that misses a member can't tell whether that is dead or has been recovered. So the recovery
// pays for the difference: it watches the mirrors before it signs, and then hands them its key list.
// A mirror that checks in is thus a witness that there has been none. See journal/recovery-watch.md.

const (
	// WatchTime is how long a recovery watches. It outlasts the mark of a node that is stopped or paused,
	// and the time that a heartbeat needs to be signed and to reach a mirror by a check-in.
	WatchTime = replica.MarkLifetime + 5*time.Second
	// youngAbsence is too short for a watch, even if the absence was noticed late.
	youngAbsence = WatchTime - 15*time.Second
	// witnessLife is how long a check-in counts. It is the longest time between two of a mirror's.
	witnessLife = 30 * time.Second
	// One in witnessShare of the fleet is enough. In a smaller fleet than that, one mirror's death would stop publishing.
	witnessShare = 10
)

// CouldWitness reports whether so many mirrors of a fleet are enough to let a majority publish with no wait.
func CouldWitness(mirrors, fleet int) bool { return mirrors > 0 && mirrors*witnessShare >= fleet }

// An absence is what a leader that misses a member knows.
type absence struct {
	age       time.Duration // since all the members were in touch
	fleet     int           // the mirrors that have been listed since all the voters were
	witnesses int           // those of them that have checked in within witnessLife
}

// excused reports whether a publisher may believe the leader without hearing from the absent member.
func (a absence) excused() bool { return a.age < youngAbsence || CouldWitness(a.witnesses, a.fleet) }

// looksLikeACut reports whether the mirrors have gone with the member.
func (a absence) looksLikeACut() bool {
	return a.age >= witnessLife && a.fleet > 0 && !CouldWitness(a.witnesses, a.fleet)
}

func (a absence) stopsPublishing() bool { return a.looksLikeACut() && a.fleet >= witnessShare }
