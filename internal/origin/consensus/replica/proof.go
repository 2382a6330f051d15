package replica

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// ErrLost is how a [FetchLogged] fails when this node lacks one of the entry's
// objects and every other voter has answered that it does too.
var ErrLost = errors.New("no member has its objects")

// A proof tracks whether this boot may count towards a majority.
//
// Raft is safe because a node keeps its promises: its vote, and the entries that
// it acknowledged. Here an acknowledgement also promises the entry's objects. A
// node may start on a disk that has forgotten any of these, so each boot has to
// show two things, in either order:
//
//   - Its log is current: it holds every promise of earlier boots that can still
//     matter. Any one of these shows it: a matching mark; the admin's word (vouch.go); or
//     applying an entry that names this boot, since that entry was committed after
//     all those promises.
//   - Its store is whole: it holds the objects of the entries in that log, and of
//     every retained version. Nothing is taken on trust here, since a store can be
//     lost apart from its log. The check costs little if nothing is missing.
//
// All of the booleans but superseded only ever go from false to true.
type proof struct {
	taint   Taint // none once the log is current, unless it has forked
	lineage Lineage
	// superseded says that the log overrules the mark: see lineage.go.
	superseded bool
	// copied, moved and trusted are the start's [Evidence].
	copied, moved, trusted bool
	// founding is the admin's word: see vouch.go.
	founding bool
	// mandate can stand in for the first condition, but only in quorums: see unanimous.go.
	mandate mandate
	// silentUntil is the index to apply before answering readers: see [Replica.heedSuperseded].
	silentUntil uint64
	// shown is another such index: see [Mark.Shown].
	shown uint64

	// logCurrent is the first condition.
	logCurrent bool
	// marked says that a mark follows this boot's writes. A node waits for that
	// before it counts, so that a crash of a proven node never costs its proof.
	marked bool
	// storeWhole is the second condition. It is checked against the applied state,
	// so the check waits for the log: a stale state names objects that are gone.
	storeWhole bool

	// unchecked are the entries that were on disk at the start, are not known to be
	// committed, and whose objects have yet to be found. They are in log order.
	unchecked   []*pb.Entry
	checkEntry  attempt // of unchecked[0]
	cancelCheck func()
	checkStore  attempt
}

func newProof(disk Image, evidence Evidence, boot uint64) proof {
	p := proof{
		lineage: lineageOf(boot), logCurrent: evidence.Marked, marked: evidence.Marked,
		copied: evidence.Copied, moved: evidence.Moved, trusted: evidence.Trusted, shown: evidence.Shown,
	}
	if !evidence.Marked || disk.Taint.Forked {
		p.taint = evidence.and(disk.Taint).and(Taint{Altered: disk.Position().LastIndex == 0})
	}
	for _, e := range disk.Entries {
		if _, isCommand := payload(e); isCommand && e.GetIndex() > disk.Commit {
			p.unchecked = append(p.unchecked, e)
		}
	}
	return p
}

func (r *Replica) proven() bool {
	p := &r.proof
	return ((p.logCurrent && p.marked) || p.mandate.granted) && p.storeWhole && !p.superseded && !p.taint.Forked
}

// mayAnswer reports whether readers may be shown the applied state.
func (r *Replica) mayAnswer() bool {
	return r.proven() && r.proof.marked && r.machine.applied >= r.proof.shown && !r.toldSuperseded()
}

// trustLog records that the log is current, and has the mark say so.
func (r *Replica) trustLog() {
	if r.proof.logCurrent || r.proof.taint.Forked {
		return
	}
	r.proof.logCurrent = true
	r.proof.taint = Taint{}
	r.disk.dirty = true
}

// noteMembership looks for this boot in a membership that has just been applied.
func (r *Replica) noteMembership(applied membership) {
	named := applied.Boots[r.id]
	if named == r.boot {
		r.trustLog()
	}
	if sameLineage(named, r.boot) && !r.proof.lineage.Named {
		r.proof.lineage.Named = true
		r.disk.dirty = true // for the mark
	}
}

// runProof starts the next check of the store, if one is due.
func (r *Replica) runProof() {
	p := &r.proof
	if p.storeWhole || r.machine.applied < r.replayGoal {
		return
	}
	r.dropDecidedEntries()
	switch {
	case len(p.unchecked) > 0:
		r.checkLoggedEntry()
	case p.logCurrent, p.mandate.granted:
		r.checkRetained()
	}
}

// dropDecidedEntries stops checking the entries that a leader has overwritten,
// and those that have been applied, which checkRetained covers.
func (r *Replica) dropDecidedEntries() {
	p := &r.proof
	for len(p.unchecked) > 0 {
		e := p.unchecked[0]
		if e.GetIndex() > r.machine.applied && r.holds(e.GetIndex(), e.GetTerm()) {
			return
		}
		if p.checkEntry.running {
			p.cancelCheck()
		}
		p.checkEntry = attempt{}
		p.unchecked = p.unchecked[1:]
	}
}

func (r *Replica) checkLoggedEntry() {
	p := &r.proof
	if !p.checkEntry.begin(r.now) {
		return
	}
	e := p.unchecked[0]
	data, _ := payload(e)
	f := Fetch{Kind: FetchLogged, From: r.otherVoters(), Index: e.GetIndex(), Data: data}
	p.cancelCheck = r.host.Fetch(f, r.later(func(err error) {
		if len(p.unchecked) == 0 || p.unchecked[0] != e {
			return // it was dropped meanwhile
		}
		if p.checkEntry.end(r.now, err) {
			p.unchecked = p.unchecked[1:]
		}
	}))
}

func (r *Replica) checkRetained() {
	p := &r.proof
	if !p.checkStore.begin(r.now) {
		return
	}
	r.host.Fetch(Fetch{Kind: FetchRetained, From: r.otherVoters()}, r.later(func(err error) {
		p.storeWhole = p.checkStore.end(r.now, err)
		if r.proven() {
			r.greetPeers()
		}
	}))
}

// holdsLostEntry reports whether this log has an entry that can never commit,
// because no member has its objects.
//
// Such an entry was never acknowledged: that takes a majority with the objects,
// and only a minority may lose them. A node that holds one must not lead. So that
// another can, it votes as if its log ended at its commit index. That is as safe
// as an empty disk, for the node is not proven, and losing objects has already put
// it in that minority.
func (r *Replica) holdsLostEntry() bool {
	p := &r.proof
	if !errors.Is(p.checkEntry.err, ErrLost) {
		return false
	}
	e := p.unchecked[0]
	return e.GetIndex() > r.hard.Commit && r.holds(e.GetIndex(), e.GetTerm())
}

func (r *Replica) otherVoters() (voters []Member) {
	for _, s := range r.members() {
		if s.Voter && s.ID != r.id {
			voters = append(voters, r.locate(s.ID))
		}
	}
	return voters
}
