package replica

import (
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A sole voter that is started on a copy of its folder after a reboot goes on from
// there, and its mark follows. The folder that it left is then no earlier state of
// the marked log, though it may have a lower term: the two are branches of one history.

// maxTrail bounds each list of a trail, which is written with every mark.
const maxTrail = 16

// A trail holds the latest points at which a log can have branched from another.
// It is empty while the node has a peer.
type trail struct {
	Names []bootName `json:"names,omitempty"`
	// Terms holds the first entry of each term.
	Terms []LogEnd `json:"terms,omitempty"`
	// Last is the log's last name, applied or not, as [bootRecord.lastThrough] gives it.
	Last bootName `json:"last,omitzero"`
}

func (r *Replica) trail() (t trail) {
	if !r.membership.alone() {
		return t
	}
	names := r.membership.Record.Names
	t.Names = names[max(0, len(names)-maxTrail):]
	t.Last = r.membership.Record.lastThrough(r.lastIndex())
	for _, e := range r.entriesFrom(r.membershipIndex() + 1) {
		if _, boot, namesBoot := parseBootEntry(e); namesBoot {
			t.Last = bootName{Index: e.GetIndex(), Boot: boot}
		}
	}

	base := r.firstIndex() - 1 // the earliest entry whose term is known
	for end := r.endAt(r.lastIndex()); len(t.Terms) < maxTrail && end.Term > r.endAt(base).Term; {
		first := base + uint64(sort.Search(int(end.Index-base), func(i int) bool { return r.endAt(base+uint64(i)).Term == end.Term }))
		t.Terms = append(t.Terms, r.endAt(first))
		end = r.endAt(first - 1)
	}
	return t
}

// branchesFrom reports whether the image is a sole voter's, with entries that a log with that trail never had.
func (im Image) branchesFrom(t trail) bool {
	end := im.Position().end()
	if !im.alone() {
		return false
	}
	return slices.ContainsFunc(t.Names, im.departsFrom) || slices.ContainsFunc(t.Terms, func(first LogEnd) bool {
		return (end.Index >= first.Index) != (end.Term >= first.Term)
	})
}

// bypasses reports whether the image is a sole voter's, and has got past end without that entry.
// A sole voter never truncates its log, so each later state of the log that ended there has it.
func (im Image) bypasses(end LogEnd) bool {
	at := im.Position().end()
	if at.before(end) || !im.alone() {
		return false
	}
	return at.Index < end.Index || slices.ContainsFunc(im.Entries, func(e *pb.Entry) bool {
		return e.GetIndex() == end.Index && e.GetTerm() != end.Term
	})
}

// namesOtherBoots reports whether the image is a sole voter's, and differs from a log with that trail
// in the last boot that it names up to index. Two branches that began at one stop have the same terms.
func (im Image) namesOtherBoots(t trail, index uint64) bool {
	if t.Last == (bootName{}) || t.Last.Index > index || im.Position().LastIndex < index || !im.alone() {
		return false
	}
	ms, _ := im.membershipAt(index) // alone has read the snapshot
	return ms.Record.lastThrough(index).differsFrom(t.Last)
}

// hasDropped reports whether the image is a sole voter's, and has a snapshot in place of
// the entry at end. Nothing then shows that it ever had that entry.
func (im Image) hasDropped(end LogEnd) bool {
	snapshot := im.Snapshot.GetMetadata()
	last := LogEnd{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	return end.Index > 0 && last.Index >= end.Index && last != end && im.alone()
}

// alone reports whether the image has one member, whether or not its last entries are committed.
// That member's log is never truncated, whatever peers it had before.
func (im Image) alone() bool {
	logged, err := im.membershipAt(im.Position().LastIndex)
	committed, _ := im.membershipAt(im.Commit)
	return err == nil && logged.alone() && len(committed.Members) <= 1
}

func (ms membership) alone() bool { return len(ms.Members) == 1 }
