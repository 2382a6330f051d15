package replica

import "cmp"

// A Mark says what a node's disk holds. It is kept in memory-backed storage, so
// it outlives the process and cannot be rolled back along with the disk.
type Mark struct {
	// From and To are the disk's positions before and after the write that is
	// under way. Between writes they are equal.
	From Position `json:"from"`
	To   Position `json:"to"`
	// Void is set when a start finds the log behind the mark. From then on the
	// mark proves nothing. It only records how long the log used to be.
	Void bool `json:"void,omitempty"`
}

// Evidence is what a start can tell about its disk without asking anyone.
// The zero value says nothing, as after a reboot.
type Evidence struct {
	// Marked says that the disk matches a valid mark.
	Marked bool
	// Altered says that the disk is not as the node left it.
	Altered bool
	// Former is the end that the log used to have, if it is now behind that.
	Former LogEnd
}

// Check compares the mark with the disk that a start has found. The host must
// store keep in the mark's place before it starts the replica, or erase the
// mark if keep is nil.
func (m Mark) Check(disk Image) (evidence Evidence, keep *Mark) {
	at := disk.Position()
	same := at.LastIndex > 0 && (at == m.From || at == m.To)
	if same && !m.Void {
		return Evidence{Marked: true}, &m
	}

	// A write may shorten the log, so only the lesser of the two ends is certain.
	former := m.From.end()
	if m.To.end().before(former) {
		former = m.To.end()
	}
	if at.end().before(former) {
		return Evidence{Altered: true, Former: former}, &Mark{From: m.From, To: m.To, Void: true}
	}
	return Evidence{Altered: !same}, nil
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
