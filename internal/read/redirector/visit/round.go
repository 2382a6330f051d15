package visit

import (
	"hash/crc32"
	"slices"
	"time"
)

const (
	// A command begins again at the visit's first entry point after sameRounds of the same, and at another after otherRounds.
	// One entry point alone takes loneRounds, since dnf and apt try it four times.
	sameRounds, otherRounds, loneRounds = 2, 3, 4
	maxTurns                            = sameRounds * maxReads
)

// Rounds are the entry points that a visit has lately asked for. They are for the one guess, without which a client that polls
// several repositories in turn would never move: when the same round has come again, and its first entry point comes once more
// after a pause, a new command begins there.
type Rounds struct {
	Turns []Turn `json:"turns,omitempty"`
	// First stands for the entry point at which the visit began, and so a command.
	First uint32 `json:"first,omitempty"`
	// Listed says that a list has been sent, or a source package asked for, since the last turn.
	Listed bool `json:"listed,omitempty"`
	// Together says that the client asked for several at once, when a request was last held.
	Together bool `json:"together,omitempty"`
	// Due says that a new command seems to have begun, and that its first request is being held. Another request then confirms it.
	Due bool `json:"due,omitempty"`
}

// A Turn is a request for an entry point, with any repeats that follow it at once.
type Turn struct {
	// Name stands for its path.
	Name uint32 `json:"name"`
	// Gap is the silence before it, and AfterList says that the client may have spent that reading.
	Gap       time.Duration `json:"gap,omitempty"`
	AfterList bool          `json:"after_list,omitempty"`
	// Failed says that an answer failed before the next turn.
	Failed bool `json:"failed,omitempty"`
	// Prompted says that it found its entry point [Read.Checking].
	Prompted bool    `json:"prompted,omitempty"`
	Company  company `json:"company,omitempty"`
}

// company is what holding a request has shown of its client.
type company uint8

const (
	unseen company = iota
	// alone says that no other entry point was asked for meanwhile, so this client asks in turn after all.
	alone
	together
)

func nameOf(path string) uint32 { return crc32.ChecksumIEEE([]byte(path)) }

// since returns the turns from the nth last of a name, or none.
func (o Rounds) since(name uint32, n int) []Turn {
	for i, turn := range slices.Backward(o.Turns) {
		if turn.Name == name {
			if n--; n == 0 {
				return o.Turns[i:]
			}
		}
	}
	return nil
}

// comeAgain reports whether a request that follows a silence seems to begin a new command, and whether its client has been seen to ask in turn.
// The request has been made so many times in vain, since [Patience] ran out.
func (o Rounds) comeAgain(r Request, quiet time.Duration, asks int) (begins, inTurn bool) {
	name := nameOf(r.Path)
	round := o.since(name, 1)
	seen := unseen
	for _, turn := range round {
		seen = max(seen, turn.Company)
	}
	inTurn = seen == alone || seen == unseen && !r.Overlaps
	paused := quiet >= Pause && !o.mayBeChilds(r, quiet)
	// A client that never overlaps its requests needs only one round, if that stood apart and had no pause.
	if name == o.First && inTurn && !r.Overlaps && paused && isUnbroken(round) && (len(round) == len(o.Turns) || round[0].Gap >= Moment) {
		return true, true
	}
	// A script may ask for a file twice, as for the sums after each download.
	if name == o.First && r.Role != Entry && paused {
		run := o.Turns[max(lastIndexFunc(o.Turns, func(t Turn) bool { return t.Gap >= Moment }), 0):]
		if len(run) > 0 && run[0].Name == name && !slices.ContainsFunc(run, func(t Turn) bool { return t.Failed }) {
			return true, true
		}
	}
	// uv asks for each page once, in any order, and in mid-command it has a connection.
	if r.Opens && !r.Builds && !r.Syncs && quiet >= Pause && slices.ContainsFunc(lastRound(o.Turns), Turn{Name: name}.isSameAs) {
		return true, true
	}
	needed := otherRounds
	if len(round) == 1 {
		needed = loneRounds
	} else if name == o.First {
		needed = sameRounds
	}
	turns := o.since(name, needed)
	if len(round) == 0 || len(turns) != needed*len(round) {
		return false, inTurn
	}
	rest, longest, beforeFirst := quiet, Turn{}, time.Duration(0) // between the rounds; within them
	for i, turn := range turns {
		switch place := i % len(round); {
		case turn.Failed, turn.Name != round[place].Name && (r.Role == Entry || place == 0 || !slices.ContainsFunc(round, turn.isSameAs)):
			return false, inTurn
		case place == 0 && i > 0:
			rest = min(rest, turn.Gap)
		case place > 0 && turn.Gap >= longest.Gap:
			longest = turn
		}
		if turn.Name == o.First {
			beforeFirst = max(beforeFirst, turn.Gap)
		}
	}
	switch {
	case name != o.First && beforeFirst == 0: // which is no longer asked for
		return rest >= longest.Gap, inTurn
	case name != o.First: // whose pause must be too short for a rest, while this one can't be spent on lists
		isShort := beforeFirst < Moment || asks > 0 && beforeFirst < min(Pause, rest/2)
		return isShort && rest >= max(longest.Gap, Pause) && (!r.Refetches || !o.Listed), inTurn
	case rest >= Pause, rest >= Moment && (longest.AfterList || longest.Gap < Pause): // a command may well pause for longer than it rests
		return rest >= longest.Gap>>(asks/2), inTurn
	}
	return rest >= longest.Gap, inTurn
}

// comeInAnyOrder reports whether a request makes so many of the last round's entry points, asked for again since a [Pause], that they begin a command.
// A client that asks for several at once keeps to no order, so it is enough that the round stood apart, and had none twice.
// None of the changed files that have been given may be among them.
func (o Rounds) comeInAnyOrder(r Request, quiet time.Duration, given []Read) bool {
	turns := append(slices.Clone(o.Turns), Turn{Name: nameOf(r.Path), Gap: quiet})
	pause := lastIndexFunc(turns, func(t Turn) bool { return t.Gap >= Pause })
	if r.Role != Entry || pause <= 0 {
		return false
	}
	round, again := lastRound(turns[:pause]), 0
	for _, turn := range turns[pause:] {
		if slices.ContainsFunc(given, func(read Read) bool { return nameOf(read.Path) == turn.Name }) {
			return false
		}
		if i := slices.IndexFunc(round, turn.isSameAs); i >= 0 {
			round, again = slices.Delete(round, i, i+1), again+1
		}
	}
	return again >= r.wide()
}

// lastRound returns the turns since the last [Pause], or none if they may be of two commands, or of one that has retries to make.
func lastRound(turns []Turn) []Turn {
	round := turns[max(lastIndexFunc(turns, func(t Turn) bool { return t.Gap >= Pause }), 0):]
	for i, turn := range round {
		if turn.Failed || slices.ContainsFunc(round[:i], turn.isSameAs) {
			return nil
		}
	}
	return round
}

func (t Turn) isSameAs(other Turn) bool { return t.Name == other.Name }

func lastIndexFunc(turns []Turn, matches func(Turn) bool) int {
	for i, turn := range slices.Backward(turns) {
		if matches(turn) {
			return i
		}
	}
	return -1
}

// beginAfresh reports whether the request of the last turn seems to begin a command, when its visit's version is gone. Less will do then,
// since staying fails the command, and dnf gives up before it has asked for the rest.
func (o Rounds) beginAfresh(r Request) bool {
	name := nameOf(r.Path)
	if last := o.since(name, 1); len(last) != 1 || last[0].Prompted {
		return false
	}
	gap, round := o.Turns[len(o.Turns)-1].Gap, o.since(name, 2)
	if name != o.First {
		return gap >= Pause && len(o.since(name, otherRounds)) == otherRounds
	}
	return gap >= Moment && len(round) > 0 && (len(round) == 2 || !slices.ContainsFunc(round, func(t Turn) bool { return t.Failed }))
}

// isUnbroken reports whether some turns can only be those of one command, unless another followed it within a [Moment].
func isUnbroken(round []Turn) bool {
	for i, turn := range round {
		if turn.Failed || i > 0 && turn.Gap >= Moment || slices.ContainsFunc(round[:i], turn.isSameAs) {
			return false
		}
	}
	return len(round) > 0
}

// add notes a request that follows a silence.
func (o *Rounds) add(r Request, quiet time.Duration, seen company, prompted bool) {
	turn := Turn{Name: nameOf(r.Path), Gap: quiet, AfterList: o.Listed || o.staysInBuild(r), Company: seen, Prompted: prompted}
	o.Listed, o.Together = false, o.Together || seen == together
	if len(o.Turns) == 0 {
		o.First = turn.Name
	} else if last := &o.Turns[len(o.Turns)-1]; last.Name == turn.Name && quiet < Moment { // dnf checks its copy, and then replaces it
		last.Company = seen
		return
	}
	o.Turns = append(o.Turns, turn)
	kept := loneRounds
	if r.Role != Entry { // which may come twice in each
		kept *= 2
	}
	if recent := o.since(turn.Name, kept); recent != nil {
		o.Turns = recent
	}
	o.Turns = o.Turns[max(len(o.Turns)-maxTurns, 0):]
}

// mayBeChilds reports whether a request is the first after a source package, or follows that one with no [Pause] or no new connection.
func (o Rounds) mayBeChilds(r Request, quiet time.Duration) bool {
	run := o.Turns[max(lastIndexFunc(o.Turns, func(t Turn) bool { return t.Gap >= Pause }), 0):]
	return r.Builds && (o.Listed || o.staysInBuild(r) || quiet < Pause && slices.ContainsFunc(run, func(t Turn) bool { return t.AfterList }))
}

func (o Rounds) staysInBuild(r Request) bool {
	return r.Builds && r.Reuses && len(o.Turns) > 0 && o.Turns[len(o.Turns)-1].AfterList
}

// BeginWithMissing reports whether a request whose page was missing has the last turn, and begins a command.
// It must follow a [Pause], and be the first on its connection, or repeat the one at which the last command failed.
func (o Rounds) BeginWithMissing(r Request) bool {
	n := len(o.Turns)
	return n > 1 && o.Turns[n-1].Name == nameOf(r.Path) && o.Turns[n-1].Gap >= Pause && (r.Opens && !o.Turns[n-1].AfterList || o.Turns[n-1].isSameAs(o.Turns[n-2]))
}

// isRetry reports whether a request that follows a silence repeats the last turn at once, or after its answer failed.
func (o Rounds) isRetry(r Request, quiet time.Duration) bool {
	last := o.since(nameOf(r.Path), 1)
	return len(last) == 1 && (quiet < Moment || last[0].Failed)
}

// mayBeRetry reports whether a request repeats the last turn, which isn't the first of a round, and has not come more often than clients try.
func (o Rounds) mayBeRetry(r Request) bool {
	name := nameOf(r.Path)
	return name != o.First && !o.Together && len(o.since(name, 1)) == 1 && len(o.since(name, loneRounds)) != loneRounds
}

func (o *Rounds) noteFailure() {
	if len(o.Turns) > 0 {
		o.Turns[len(o.Turns)-1].Failed = true
	}
}

// noteHold notes that a request has been held for a [Moment], in vain. Any that came meanwhile has been noted as together.
func (o *Rounds) noteHold(r Request) {
	if turns := o.since(nameOf(r.Path), 1); len(turns) > 0 {
		turns[0].Company = max(turns[0].Company, alone)
		o.Together = slices.ContainsFunc(turns, func(t Turn) bool { return t.Company == together })
	}
	o.Due = false
}
