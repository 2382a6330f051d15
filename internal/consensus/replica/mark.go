package replica

import (
	"cmp"
	"slices"
)

// A Mark says what a node's disk holds. It is kept in memory-backed storage, so
// it outlives the process and cannot be rolled back along with the disk.
type Mark struct {
	// From and To are the disk's positions before and after the write that is
	// under way. Between writes they are equal.
	From Position `json:"from"`
	To   Position `json:"to"`
	// Failed is the To of the first write to fail since the disk was at From. An append whose
	// sync failed leaves the file there. Nothing past From has been promised to anybody.
	Failed Position `json:"failed,omitzero"`
	// Lineage is that of the boot that wrote the mark.
	Lineage Lineage `json:"lineage"`
	// History is the oldest boot that the log remembers naming, if the node has no peer.
	History bootName `json:"history,omitzero"`
	Trail   trail    `json:"trail,omitzero"`
	// Void is set when a start finds that the log doesn't match, or that the mark is a
	// copy. From then on it proves nothing. It only records where the log used to be.
	Void bool `json:"void,omitempty"`
}

// Evidence is what a start can tell about its disk without asking anyone.
// The zero value says nothing, as after a reboot.
type Evidence struct {
	// Marked says that the disk matches a valid mark, and Lineage is that mark's.
	Marked  bool
	Lineage Lineage
	// Rival says that the node last ran alone on another history, with a later term or more entries.
	// That is nothing against this log, but only the admin knows which of the two is wanted.
	Rival bool
	// Copied says that the folder is a copy of the node's, and so may be a backup. The host
	// says so at every start, until a [Write] that is Marked.
	Copied bool
	Doubt
}

// Doubt is what a node knows against its log. It is saved with the log, so that it
// outlasts restarts and reboots, and ends only when the log is shown to be current.
type Doubt struct {
	// Altered says that a start found the log empty, damaged, or not as the node left it.
	Altered bool
	// Former is the end that the log used to have, if a start found it behind that.
	Former LogEnd
	// Forked says that the log has another history than the cluster's. Nothing ends that.
	Forked bool
	// Branched says that a sole voter has run on a copy of this log, or this is the copy, and
	// both have gone on since. Either may be an old backup, so only a vouch ends that.
	Branched bool
}

func (d Doubt) and(other Doubt) Doubt {
	d.Altered = d.Altered || other.Altered
	d.Forked = d.Forked || other.Forked
	d.Branched = d.Branched || other.Branched
	if d.Former.before(other.Former) {
		d.Former = other.Former
	}
	return d
}

// Check compares the mark with the disk that a start has found. The host must
// store keep in the mark's place before it starts the replica, or erase the
// mark if keep is nil.
func (m Mark) Check(disk Image) (evidence Evidence, keep *Mark) {
	// A write may shorten the log, so only the lesser of the two ends is certain.
	former := m.From.end()
	if m.To.end().before(former) {
		former = m.To.end()
	}
	at := disk.Position()
	otherBoots := disk.namesOtherBoots(m.Trail, former.Index)
	if same := at.LastIndex > 0 && (at == m.From || at == m.To || at == m.Failed) && !otherBoots; same && m.Void {
		return Evidence{}, nil
	} else if same {
		return Evidence{Marked: true, Lineage: m.Lineage}, &m
	}

	behind := at.end().before(former)
	outdone := behind || at.LastIndex < former.Index
	switch {
	case outdone && disk.departsFrom(m.History):
		evidence.Rival = true
	case outdone && disk.branchesFrom(m.Trail), disk.bypasses(former):
		evidence.Branched = true
	case behind:
		evidence.Doubt = Doubt{Altered: true, Former: former}
	case (otherBoots || disk.hasDropped(former)) && !disk.departsFrom(m.History):
		evidence.Branched = true
	default:
		// A disk is ahead of its mark if the node has run elsewhere, or on an earlier release.
		evidence.Altered = !at.follows(m.From) && !at.follows(m.To)
	}
	return evidence, &Mark{From: m.From, To: m.To, History: m.History, Trail: m.Trail, Void: true}
}

// follows reports whether a disk could have got to p from earlier, with nothing forgotten.
func (p Position) follows(earlier Position) bool {
	keepsVote := p.Term > earlier.Term || (p.Term == earlier.Term && (earlier.Vote == 0 || p.Vote == earlier.Vote))
	return keepsVote && !p.end().before(earlier.end())
}

// history returns a [Mark.History]. Each earlier state of the log that has committed that far has
// the name in its record too, unless release 0.4.0 has dropped it.
func (ms membership) history() bootName {
	if !ms.alone() || len(ms.Record.Names) == 0 {
		return bootName{}
	}
	return ms.Record.Names[0]
}

// departsFrom reports whether the image is known to be no earlier state of a log with that history.
func (im Image) departsFrom(history bootName) bool {
	if history == (bootName{}) || im.Commit < history.Index {
		return false
	}
	ms, err := im.membershipAt(history.Index)
	return err == nil && !slices.Contains(ms.Record.Names, history)
}

// A LogEnd names the last entry of a log.
type LogEnd struct{ Term, Index uint64 }

// before reports whether a log that ends at e is less up to date than one that
// ends at other, in the sense of Raft's elections.
func (e LogEnd) before(other LogEnd) bool {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) < 0
}

func (p Position) end() LogEnd { return LogEnd{Term: p.LastTerm, Index: p.LastIndex} }

// endAt returns the end that this node's log would have if it stopped at index.
func (r *Replica) endAt(index uint64) LogEnd {
	return LogEnd{Term: value(r.log.Term(index)), Index: index}
}
