// Package visit decides where one client's update ends and its next begins. It has no socket, disk or clock.
//
// A package manager sends nothing that names its session. But each update asks once for each repository's entry point,
// such as InRelease. So a round is a run of requests in which no entry point comes twice, and a visit ends only
// between rounds, or after a long silence. See journal/visits.md for the rules that were tried.
package visit

import (
	"slices"
	"time"
)

const (
	// Pause is the silence after which a new round gets a new version. Machines that share an address
	// keep one version for as long as their updates follow closer than that.
	Pause = 3 * time.Second
	// Patience is how long a visit may be stale while it waits for a Pause. The silence that it needs shrinks to nothing meanwhile.
	Patience = time.Minute
	// Linger is the longest silence within a package manager's visit: dnf reads each repository's lists before it asks for the next.
	Linger = 2 * time.Minute
	// ShortLinger is that for any other client.
	ShortLinger = 15 * time.Second
	// MaxStale ends a visit whatever is asked for.
	MaxStale = 30 * time.Minute
	// shortestTimeout is just under pacman's. A retry comes at once, or after that.
	shortestTimeout = 9 * time.Second
	// longestStep is the longest silence that is likelier within a command than between two.
	longestStep = 30 * time.Second
	maxRound    = 128
)

// A Request is what counts of a request for an index.
type Request struct {
	// Entry stands for the method and path of an entry point. It is 0 for any other index.
	Entry uint32
	// Doubles says that one update may ask for this twice in a row, as dnf does to check its copy and then to replace it.
	Doubles bool
	// Ordered says that each update asks for its entry points in the same order, as all but conda's do.
	Ordered bool
	// PackageManager says that the client is known to be one.
	PackageManager bool
}

// A Visit is one client's, or that of all who share its address and User-Agent. The zero value is none.
type Visit struct {
	Version uint64
	// Last is when the client was last heard from, and StaleSince when a request first found a newer version, if one has.
	Last, StaleSince time.Time
	// Round has this round's entry points, in order, and Gap is the longest silence before one of them but the first.
	Round []uint32
	Gap   time.Duration
	// Earlier has what may be the start of the update in which this round began: the round that a long silence cut short,
	// or the entry points before the one at which the last visit ended.
	Earlier []uint32
	// Repeated says that an entry point has come again. Until then the visit may be one long update, and [Patience] doesn't run out.
	Repeated bool
	// Doubled says that the last of Round has come twice.
	Doubled bool
	// Crowded says that a round has been ended by another entry point than its first, as when machines update at once.
	// Rounds and updates may since be out of step.
	Crowded bool
}

// Next returns the visit after a request, given the newest version. It shares no changed memory with v.
func (v Visit) Next(r Request, newest uint64, now time.Time) Visit {
	quiet := max(now.Sub(v.Last), 0)
	if v.StaleSince.IsZero() && newest > v.Version {
		v.StaleSince = now
	}
	if v.isOutOfStep(r, quiet) {
		v.Round, v.Earlier, v.Gap, v.Doubled, v.Repeated = v.Earlier, nil, 0, false, true
	}
	if v.ends(r, quiet, now) {
		var before []uint32 // dnf 5 repeats any repository within an update, so its place in the round shows nothing
		if at := slices.Index(v.Round, r.Entry); at > 0 && r.Ordered && !r.Doubles && quiet <= Linger {
			before = v.Round[:at]
		}
		v = Visit{Version: max(newest, v.Version), Earlier: before}
	}
	v.Last = now
	switch {
	case r.Entry == 0:
	case v.isDouble(r, quiet):
		v.Doubled = true
	case slices.Contains(v.Round, r.Entry):
		v.Crowded = v.Crowded || r.Ordered && quiet < Pause && slices.Index(v.Round, r.Entry) > 0
		v.Round, v.Earlier, v.Gap, v.Doubled, v.Repeated = []uint32{r.Entry}, nil, 0, false, true
	// A new command may begin at another repository than the last did. Its later ones must not look like repeats.
	case quiet > longestStep, len(v.Round) == 0:
		v.Round, v.Earlier, v.Gap, v.Doubled = []uint32{r.Entry}, v.wholeRound(), 0, false
	case len(v.Round) < maxRound:
		v.Round, v.Gap, v.Doubled = append(slices.Clip(v.Round), r.Entry), max(v.Gap, quiet), false
	}
	return v
}

// isOutOfStep reports whether the round began in mid-update. It did if its first entry point now follows the earlier ones again, with no pause.
// Otherwise every later round would begin there too, and the visit would end there. The update under way has asked for Earlier so far.
func (v Visit) isOutOfStep(r Request, quiet time.Duration) bool {
	from := len(v.Round) - len(v.Earlier)
	return r.Ordered && quiet < Pause && len(v.Earlier) > 0 && from > 0 && r.Entry == v.Round[0] && slices.Equal(v.Round[from:], v.Earlier)
}

func (v Visit) ends(r Request, quiet time.Duration, now time.Time) bool {
	var stale time.Duration
	if !v.StaleSince.IsZero() {
		stale = now.Sub(v.StaleSince)
	}
	linger := ShortLinger
	if r.PackageManager {
		linger = Linger
	}
	switch {
	case v.Version == 0, quiet > linger, stale > MaxStale:
		return true
	case r.Entry == 0, v.isDouble(r, quiet):
		return false
	}
	// A silence that is no longer than one within an update shows no end.
	within := max(Pause, v.Gap)
	if v.Crowded && r.Doubles {
		within = longestStep
	} else if v.Crowded {
		within = Pause
	}
	if !v.Repeated { // dnf 5 checks every repository, and may ask for one again after minutes of another's lists
		stale = 0
	}
	if quiet.Seconds() < within.Seconds()*(1-stale.Seconds()/Patience.Seconds()) {
		return false
	}
	return slices.Contains(v.Round, r.Entry) || v.Crowded && quiet >= Pause
}

// isDouble reports whether a request is the second of a [Request.Doubles], or a retry after an answer was lost.
func (v Visit) isDouble(r Request, quiet time.Duration) bool {
	if v.Doubled || len(v.Round) == 0 || v.Round[len(v.Round)-1] != r.Entry {
		return false
	}
	// With only this repository in the round, a repeat more likely begins another command.
	mayRetry := r.Ordered && len(v.Round) > 1 && !v.Crowded
	if quiet < Pause {
		return r.Doubles || mayRetry
	}
	return mayRetry && (r.Doubles || quiet >= shortestTimeout)
}

// Lost returns the visit once its version is found to be gone, after it has taken a request. Only an update that begins with
// that request gets the newest version. Any other keeps the lost one, and so fails, until the command is run again.
func (v Visit) Lost(r Request, newest uint64, now time.Time) Visit {
	v.Round, v.Earlier = v.wholeRound(), nil
	if slices.Equal(v.Round, []uint32{r.Entry}) {
		return Visit{}.Next(r, newest, now)
	}
	return v
}

// wholeRound returns the entry points that the update under way may have asked for.
func (v Visit) wholeRound() []uint32 {
	earlier := slices.DeleteFunc(slices.Clone(v.Earlier), func(entry uint32) bool { return slices.Contains(v.Round, entry) })
	return append(earlier[:min(len(earlier), maxRound-len(v.Round))], v.Round...)
}

// Touched returns the visit with the client heard from again, unless it is over.
func (v Visit) Touched(now time.Time) Visit {
	if v.Lasts(now) {
		v.Last = now
	}
	return v
}

// Lasts reports whether any request could still continue the visit.
func (v Visit) Lasts(now time.Time) bool { return v.Version != 0 && now.Sub(v.Last) <= Linger }
