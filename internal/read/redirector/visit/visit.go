// Package visit decides which version a client is given, and when it moves to a newer one. It has no socket, disk or clock.
//
// A package manager sends nothing that names its command. Stale is allowed and mixed is not, so a visit remembers what it has read,
// and moves only when:
//
//   - nobody can tell: all that it has read is the same in the newer version, except what is being asked for again at this moment;
//   - it has been silent, with no answer unfinished;
//   - it copies a folder again: see [Trail.copiesAgain] and [Trail.runsAgain];
//   - it polls, which is the one guess: see [Rounds];
//   - it is never quiet: see [Trail.isOverdue].
//
// journal/visits.md has the rules that were tried, and what no rule can do.
package visit

import (
	"slices"
	"time"
)

const (
	// Moment is how long a request is held for those that its client may have sent with it.
	Moment = 500 * time.Millisecond
	// Pause is how long nobody must have read a changed file, since another machine at the address may be halfway through its repository.
	Pause = 3 * time.Second
	// Patience is how long a stale visit waits for a Pause.
	Patience = time.Minute
	// Linger is the longest silence within a visit.
	Linger = 2 * time.Minute
	// MaxStale is the longest that a visit is stale, or waits for an answer that a dead redirector owes.
	MaxStale = 30 * time.Minute

	// SlowestLink is that which is allowed for behind a proxy, in bytes a second.
	SlowestLink = 25_000

	// keptOpen is well within the minute for which rclone keeps an idle connection.
	keptOpen = 50 * time.Second
	// busyAsks is how often a file is asked for after [Patience] has run out, before its address counts as never quiet.
	busyAsks = 50
	// wideRound is so many entry points, asked for again at once, that they begin a round although their client can't ask for all at once.
	// pacman and micromamba ask for five.
	wideRound = 4
	// These bound a visit's size. One that has read more than it can list has read [anything].
	maxReads   = 128
	maxFiles   = 16
	maxOwed    = 8
	maxFolders = 32
	maxPath    = 512
	// anything is the path of a read that differs in every version.
	anything = ""
	// Wildcard ends the path of a read that stands for all the files of a folder whose names begin so. No path in a tree has it.
	Wildcard = "\x00"
)

// An Offer is the newest version.
type Offer struct {
	Version uint64
	// Differs reports whether a path may give something else in one version than in another.
	Differs func(path string, older, newer uint64) bool
}

// isNewer reports whether a path may give something else here than in an older version.
func (o Offer) isNewer(path string, older uint64) bool {
	return o.Version > older && o.Differs(path, older, o.Version)
}

// A Visit is one client's, or that of all who share its address and User-Agent. The zero value is none.
// A method that returns one shares no changed memory with its receiver.
type Visit struct {
	Version uint64
	// Last is when the client was last heard from.
	Last time.Time
	Trail
}

// Ask returns the visit after a request. Its version is the answer's, unless it [Visit.Holds] the request.
func (v Visit) Ask(r Request, offer Offer, now time.Time) Visit {
	if !v.Lasts(now) || v.isEndedBy(r, now.Sub(v.Last)) {
		v = Visit{Version: max(offer.Version, v.Version), Last: now}
	}
	if r.Copies {
		v.noteListing(r, now.Sub(v.Last))
	}
	if r.Follows && v.Copying && v.Stale <= MaxStale {
		return v.copied(folderOf(r.Path), File, offer, now)
	}
	if r.compares {
		v.noteProbe(r.Path)
	}
	r.Looks = r.Looks || r.compares && v.Copying // which must fit the listing
	newest, within := offer.Version, v.isWithinCommand(r, offer, now.Sub(v.Last))
	// mayRename says that the command may get the offer's version, though its earlier answers have named one.
	mayRename := !within || v.Next > v.Version
	if within && mayRename {
		offer.Version = v.Next
	}
	changed := v.changed(r, offer)
	// An index that has changed without its entry point would otherwise never be newer.
	if len(changed) == 0 && (mayRename || r.Role == Index && !r.Continues && offer.isNewer(r.Path, v.Version)) {
		v = v.MovedTo(offer.Version)
	}
	if r.Copies && r.Syncs {
		return v.copied(r.Path, Index, offer, now)
	}
	if r.Copies && offer.isNewer(r.Path, v.Version) { // the sums that follow must fit this old listing
		return v.copied(r.Path, File, offer, now)
	}
	if r.Looks {
		return v
	}
	v, quiet := v.at(now)
	if v.settle(r.Path) {
		v.Rounds.noteFailure() // this is a retry
	}
	verdict := stay
	if len(changed) > 0 {
		v.Stale = max(v.Stale, 1)
		asks := v.countAsk(r)
		verdict = v.judge(r, changed, quiet, asks, mayRename)
	}
	if verdict == force {
		v.Owed, offer.Version = nil, newest
	}
	if r.Role == Entry && !within {
		v.beginCommand(r, changed, newest, quiet)
	}
	// Any index may make up the rounds, but only until the client has asked for an entry point.
	if r.Role == Entry && !v.HasEntry() {
		v.Rounds = Rounds{}
	}
	if r.Role == Entry || !v.HasEntry() {
		seen := unseen
		if v.holdsAnother(r) {
			seen = together
		}
		i := v.find(r.Path)
		v.Rounds.add(r, quiet, seen, i >= 0 && v.Reads[i].Checking)
	}
	switch i := v.find(r.Path); {
	case verdict == move:
		v = v.MovedTo(offer.Version)
	case verdict == guess, verdict == force:
		v = v.MovedTo(offer.Version)
		v.Reads = slices.DeleteFunc(v.Reads, func(read Read) bool { return read.isVague() || read.Quiet > Linger })
	case verdict != stay && i >= 0:
		v.Reads[i].Hold, v.Reads[i].Awaited, v.Rounds.Due = Moment, false, v.Rounds.Due || verdict == holdAndGuess
		return v
	}
	v.give(r)
	return v
}

// isEndedBy reports whether a request can only be of a new command. conda and its kin give up at a refusal, before they have asked for the rest.
func (t Trail) isEndedBy(r Request, quiet time.Duration) bool {
	return quiet >= Pause && t.Refused && r.Parallel || t.copiesAgain(r, quiet) || t.runsAgain(r, quiet)
}

// Holds reports whether the request that [Visit.Ask] has just had must wait, for a [Moment] or until the version changes, and then [Visit.Take].
func (v Visit) Holds(r Request) bool {
	i := v.find(r.Path)
	return !r.Looks && i >= 0 && v.Reads[i].Hold == Moment
}

// Take returns the visit after a request that was held. Its version is the answer's.
func (v Visit) Take(r Request, now time.Time) Visit {
	v, _ = v.at(now)
	if v.Stale > 0 {
		v.Rounds.noteHold(r)
	}
	v.give(r)
	return v
}

// Sending returns the visit while a long answer is being sent.
func (v Visit) Sending(path string, now time.Time) Visit {
	if !v.Lasts(now) {
		return v
	}
	v, _ = v.at(now)
	v.settle(path)
	v.Owed = append(v.Owed[max(len(v.Owed)-maxOwed+1, 0):], clip(path))
	return v
}

// Sent returns the visit after an answer has ended, whole or not.
func (v Visit) Sent(path string, whole bool, now time.Time) Visit {
	if !v.Lasts(now) {
		return v
	}
	v, _ = v.at(now)
	if v.settle(path); !whole {
		v.Rounds.noteFailure()
	}
	v.touch(path)
	return v
}

// Building returns the visit after its client has asked for a source package.
func (v Visit) Building() Visit {
	v.Rounds.Listed = true
	return v
}

// Proxied returns the visit after a proxy has taken in so many bytes of an index. When the client has them all can't be seen.
func (v Visit) Proxied(bytes int64, now time.Time) Visit {
	if v.Lasts(now) {
		v, _ = v.at(now)
		v.Buffered = min(v.Buffered+time.Duration(bytes/SlowestLink)*time.Second, MaxStale)
	}
	return v
}

// Lost returns the visit once its version is found to be gone, after it has taken a request. That request gets the newest version
// only if the client has been given nothing else, or has since been refused it, or seems to have begun a new command.
// Otherwise the visit keeps the lost one, and the command fails.
func (v Visit) Lost(r Request, offer Offer, now time.Time) Visit {
	v.Reads = slices.DeleteFunc(slices.Clone(v.Reads), func(read Read) bool {
		return read.Path == r.Path || min(read.Quiet, v.Stale) > Linger || read.Role == File && r.Role == File && !r.Follows
	})
	if len(v.Reads) == 0 || v.Rounds.beginAfresh(r) {
		return Visit{}.Ask(r, offer, now)
	}
	v.Refused = v.Refused || !r.Looks
	return v
}

// MovedTo returns the visit at a newer version.
func (v Visit) MovedTo(version uint64) Visit {
	if version > v.Version {
		v.Version, v.Stale, v.Reads, v.Rounds.Due, v.Refused = version, 0, slices.Clone(v.Reads), false, false
		for i := range v.Reads {
			v.Reads[i].Asks = 0
		}
	}
	return v
}

// until returns when the visit ends, if nothing more is heard.
func (v Visit) until() time.Time {
	if len(v.Owed) > 0 {
		return v.Last.Add(MaxStale)
	}
	return v.Last.Add(min(v.Buffered+Linger, MaxStale))
}

// Lasts reports whether a request would continue the visit.
func (v Visit) Lasts(now time.Time) bool { return v.Glance().Lasts(now) }

// MustOutlast reports whether a command could be mixed if the visit went back to an earlier state, and were [Visit.Restored] from that.
func (v Visit) MustOutlast(earlier Visit) bool {
	if !earlier.Lasts(v.Last) {
		return len(v.Reads) > 0
	}
	return v.Version != earlier.Version || slices.ContainsFunc(v.Reads, func(read Read) bool { return read.Role != File && earlier.find(read.Path) < 0 })
}

// Restored returns the visit as it is read from a disk, which may have missed downloads after its first request.
func (v Visit) Restored() Visit {
	if len(v.Reads) > 0 && !v.HasEntry() {
		v.Reads = slices.Clone(v.Reads)
		v.addAnything(File)
	}
	return v
}

// A Glance is the little of a visit that a request for a package needs.
type Glance struct {
	Version, Next uint64
	Last, Until   time.Time
	HasEntry      bool
}

// Glance returns that of the visit.
func (v Visit) Glance() Glance { return Glance{v.Version, v.Next, v.Last, v.until(), v.HasEntry()} }

// Lasts is [Visit.Lasts].
func (g Glance) Lasts(now time.Time) bool { return g.Version != 0 && !now.After(g.Until) }

// at returns a copy of the visit, as of a new request, and the silence before that.
func (v Visit) at(now time.Time) (_ Visit, quiet time.Duration) {
	quiet = max(now.Sub(v.Last), 0)
	v.Last, v.Reads, v.Owed, v.Rounds.Turns = now, slices.Clone(v.Reads), slices.Clone(v.Owed), slices.Clone(v.Rounds.Turns)
	v.Buffered = max(v.Buffered-quiet, 0)
	if v.Stale > 0 {
		v.Stale += quiet
	}
	for i := range v.Reads {
		v.Reads[i].Quiet += quiet
		v.Reads[i].Hold = max(v.Reads[i].Hold-quiet, 0)
	}
	return v, quiet
}

// changed returns the paths of the reads that a request's answer might not agree with, if it came from the newest version.
func (v Visit) changed(r Request, offer Offer) (paths []string) {
	if offer.Version <= v.Version {
		return nil
	}
	// A file is given in its newest form, whatever other files have been. One that has no newer form needs no move.
	isNewer := r.Role == File && offer.isNewer(r.Path, v.Version)
	for _, read := range v.Reads {
		if (read.Role != File || !isNewer) && (read.Path == anything || offer.isNewer(read.Path, v.Version)) {
			paths = append(paths, read.Path)
		}
	}
	return paths
}
