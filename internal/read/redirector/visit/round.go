package visit

import (
	"hash/crc32"
	"slices"
	"time"
)

// A Round is the entry points that a visit has asked for since its first one last came. It is for the one guess, without which
// a client that polls several repositories in turn would never move: when a whole round has come again, and its first entry point
// comes once more after a pause, a new command begins there. For a client that never overlaps its requests, a single round
// will do if it had no pause in it.
type Round struct {
	// Names stand for its entry points' paths, in order. One that comes twice in a row is there once.
	Names []uint32 `json:"names,omitempty"`
	// Before stands for the names of the round before, unless that was broken.
	Before uint32 `json:"before,omitempty"`
	// Broken says that an answer has failed in it, or that an entry point has come again out of turn.
	Broken bool `json:"broken,omitempty"`
	// Gap is the longest silence before one of its entry points but the first.
	Gap     time.Duration `json:"gap,omitempty"`
	Company company       `json:"company,omitempty"`
	// Due says that a new command seems to have begun, and that its first request is being held. Another request then confirms it.
	Due bool `json:"due,omitempty"`
}

// company is what the held requests of a round have shown of its client.
type company uint8

const (
	unseen company = iota
	// alone says that no other entry point was asked for while one was held, so this client asks in turn after all.
	alone
	together
)

func nameOf(path string) uint32 { return crc32.ChecksumIEEE([]byte(path)) }

// comesAgain reports whether a request that follows a silence seems to begin a new command.
func (o Round) comesAgain(r Request, quiet time.Duration, asks int) bool {
	switch {
	case len(o.Names) == 0, o.Names[0] != nameOf(r.Path), o.Broken:
		return false
	case !r.Overlaps && o.Company != together && o.Gap < Moment && quiet >= Pause:
		return true
	}
	return o.sum() == o.Before && len(o.Names) > 1 && o.endsWith(quiet, asks)
}

// endsWith reports whether a silence is longer than any within the round. A client that takes longer to read its lists
// than it rests would never move, so the more often it has asked in vain, the less will do.
func (o Round) endsWith(quiet time.Duration, asks int) bool {
	return quiet >= max(o.Gap>>(asks/2), min(o.Gap, Moment))
}

// add notes a request. Any index may begin a visit's rounds, but only until it has asked for an entry point.
func (o *Round) add(r Request, quiet time.Duration, asks int, hadEntry bool) {
	name := nameOf(r.Path)
	switch last := len(o.Names) - 1; {
	case last < 0, r.Role == Entry && !hadEntry:
		*o = Round{Names: []uint32{name}}
	case name == o.Names[0] && last == 0 && quiet < Moment: // dnf checks its copy, and then replaces it
		o.Broken, o.Company = false, unseen
	case name == o.Names[0] && o.endsWith(quiet, asks):
		*o = Round{Names: []uint32{name}, Before: o.sum()}
	case name == o.Names[0]:
		*o = Round{Names: []uint32{name}}
	case name == o.Names[last]:
		o.Gap = max(o.Gap, quiet)
	case slices.Contains(o.Names, name), len(o.Names) == maxReads:
		o.Broken = true
	default:
		o.Names, o.Gap = append(slices.Clip(o.Names), name), max(o.Gap, quiet)
	}
}

// sum stands for the names, or is 0 for a broken round.
func (o Round) sum() (sum uint32) {
	if !o.Broken {
		for _, name := range o.Names {
			sum = sum*31 + name
		}
	}
	return sum
}

// noteHold notes that a request has been held for a [Moment], in vain.
func (o *Round) noteHold() {
	if o.Due = false; o.Company == unseen {
		o.Company = alone
	}
}
