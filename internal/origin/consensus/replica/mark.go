package replica

import (
	"cmp"
	"time"
)

// MarkLifetime is how long a mark can prove a disk after its process has ended. The host
// enforces that. It is what lets a node leave a machine: see [Replica.mayHaveMarkElsewhere].
const MarkLifetime = 70 * time.Second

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
	// Shown is how far the node may have applied its log. A disk at the same position may know of fewer commits.
	Shown uint64 `json:"shown,omitempty"`
	// Lineage is that of the boot that wrote the mark.
	Lineage Lineage `json:"lineage"`
	// Void is set when a start finds that the log doesn't match, or that the mark has lapsed or
	// is a copy. From then on it proves nothing. It only records where the log used to be.
	Void bool `json:"void,omitempty"`
}

// Evidence is what a start can tell about its disk without asking anyone.
// The zero value says nothing, as after a reboot.
type Evidence struct {
	// Marked says that the disk matches a valid mark, and Lineage and Shown are that mark's.
	Marked  bool
	Lineage Lineage
	Shown   uint64
	// Copied says that the folder is a copy of the node's, and so may be a backup. The host
	// says so at every start, until a [Write] that is Marked.
	Copied bool
	// Moved says that the node may last have run on another machine, or kept its mark in another place.
	// The host says so for as long as it would say Copied.
	Moved bool
	// Trusted says that a sole voter may take its disk to be current, if nothing speaks against that.
	Trusted bool
	Taint
}

// Taint is what a node knows against its log. It is saved with the log, so that it
// outlasts restarts and reboots, and ends only when the log is shown to be current.
type Taint struct {
	// Altered says that a start found the log empty, damaged, or not as the node left it.
	Altered bool
	// Former is the end that the log used to have, if a start found it behind that.
	Former LogEnd
	// Forked says that the log has another history than the cluster's. Nothing ends that.
	Forked bool
	// Disputed says that a mark or a mirror knew of another state of this node than the
	// log's. The log may still be the one that is wanted, so a vouch ends that.
	Disputed bool
}

func (t Taint) and(other Taint) Taint {
	t.Altered = t.Altered || other.Altered
	t.Forked = t.Forked || other.Forked
	t.Disputed = t.Disputed || other.Disputed
	if t.Former.before(other.Former) {
		t.Former = other.Former
	}
	return t
}

// Check compares the mark with the disk that a start has found. The host must
// store keep in the mark's place before it starts the replica.
func (m Mark) Check(disk Image) (evidence Evidence, keep Mark) {
	at := disk.Position()
	same := at.LastIndex > 0 && (at == m.From || at == m.To || at == m.Failed)
	if same && m.Void {
		return Evidence{}, m
	}
	if same {
		return Evidence{Marked: true, Lineage: m.Lineage, Shown: m.Shown}, m
	}

	// A write may shorten the log, so only the lesser of the two ends is certain.
	former := m.From.end()
	if m.To.end().before(former) {
		former = m.To.end()
	}
	switch {
	case at.end().before(former):
		evidence.Taint = Taint{Altered: true, Former: former}
	case at.follows(m.From), at.follows(m.To): // the node has run elsewhere, perhaps on a backup
		evidence.Disputed = true
	default:
		evidence.Altered = true
	}
	return evidence, Mark{From: m.From, To: m.To, Void: true}
}

// follows reports whether a disk could have got to p from earlier, with nothing forgotten.
func (p Position) follows(earlier Position) bool {
	keepsVote := p.Term > earlier.Term || (p.Term == earlier.Term && (earlier.Vote == 0 || p.Vote == earlier.Vote))
	return keepsVote && !p.end().before(earlier.end())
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
