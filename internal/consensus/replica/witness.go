package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A reboot takes a node's mark, and normally the others prove it again through
// the log. They can't if they are no majority without it. So a node that is
// stopped on purpose at such a time leaves a copy of its mark with those that
// remain, its witnesses. They and it are exactly a majority. If they all hand the
// copy back to its next boot, and it matches the disk, that boot's log is current.
//
// The danger is a copy that outlives its truth: the node runs again and makes
// promises, is rolled back to the disk that it stopped with, and a witness that
// saw none of this testifies. The invariant that rules this out is that no later
// boot is proven while all of the copies are still good:
//
//   - A witness testifies only to the first new boot that it accepts, and keeps
//     its copy only in the memory of its process.
//   - The node's own mark lists the witnesses, and counts only once one of them
//     has accepted the new boot.
//   - An entry that names the new boot needs a quorum, which has a witness in it.
//     A witness that holds such an entry doesn't testify. Nor does one that holds
//     a change of membership, after which a quorum might do without it.

const (
	// farewellTicks bounds the wait for peers to acknowledge a farewell.
	farewellTicks = 5
	// shutdownTicks is how long after one planned stop another is taken to be part
	// of a shutdown of the whole cluster.
	shutdownTicks = 100
)

// A Notice is what nodes tell each other about planned stops. One field is set.
type Notice struct {
	// Farewell says that the sender has made its last promise of this boot.
	Farewell *Farewell `json:"farewell,omitempty"`
	// Noted acknowledges the receiver's farewell.
	Noted bool `json:"noted,omitempty"`
	// Testimony is the farewell of the receiver's previous boot.
	Testimony *Farewell `json:"testimony,omitempty"`
}

// A Farewell says how a boot left its disk.
type Farewell struct {
	Boot   uint64   `json:"boot"`
	Disk   Position `json:"disk"`
	Commit uint64   `json:"commit"`
	// Witnesses is empty unless the farewell is to serve as a copy of the mark.
	Witnesses []uint64 `json:"witnesses,omitempty"`
}

// A departure is this node's planned stop. While there is one, the replica takes
// no message, fetches nothing, and starts only the write that lists the witnesses.
type departure struct {
	farewell Farewell
	saving   bool     // that write has been started
	awaited  []uint64 // the peers that have yet to acknowledge
	deadline int64    // zero until the farewell may be sent
	done     func()
}

// Leave begins a planned stop. It calls done once the peers know, or have had
// time to. After that the replica is of no more use.
func (r *Replica) Leave(done func()) {
	if r.departure != nil {
		done()
		return
	}
	d := &departure{done: done}
	d.farewell = Farewell{Boot: r.boot, Commit: r.hard.Commit, Witnesses: r.chooseWitnesses()}
	for _, p := range r.peers {
		if r.present(p) {
			d.awaited = append(d.awaited, p.id)
		}
	}
	r.departure = d
	r.advance()
}

// present reports whether a peer's process seems to be running.
func (r *Replica) present(p *peer) bool { return r.reachable(p) && !p.disconnected }

// chooseWitnesses returns nobody unless the others can't go on without this node.
// Witnesses have a price: if they die, even a start with a mark has to wait.
func (r *Replica) chooseWitnesses() []uint64 {
	if !r.proven() || !r.isVoter(r.id) || r.localError() != nil || r.membershipPending() {
		return nil
	}
	voters := r.otherVoters()
	var witnesses []uint64
	for _, m := range voters {
		p := r.peer(m.ID)
		if r.justLeft(p) {
			return nil // the witnesses are likely to be stopped next
		}
		if r.present(p) && p.proven {
			witnesses = append(witnesses, p.id)
		}
	}
	if len(witnesses)+1 != majorityOf(len(voters)+1) {
		return nil
	}
	return witnesses
}

// membershipPending reports whether the membership may be behind the log.
func (r *Replica) membershipPending() bool {
	if r.machine.applied < r.machine.snapshotIndex {
		return true
	}
	return slices.ContainsFunc(r.entriesFrom(r.machine.applied+1), isMembershipChange)
}

func isMembershipChange(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }

// justLeft reports whether a peer said farewell a moment ago, with no command since.
func (r *Replica) justLeft(p *peer) bool {
	if p.farewell == nil || r.now-p.heard > shutdownTicks {
		return false
	}
	return !slices.ContainsFunc(r.entriesFrom(p.farewell.Disk.LastIndex+1), func(e *pb.Entry) bool {
		_, isCommand := payload(e)
		return isCommand
	})
}

// runDeparture lists the witnesses in the mark, and only then tells anyone.
func (r *Replica) runDeparture() {
	d := r.departure
	if d.saving || d.deadline != 0 || r.disk.running {
		return
	}
	if len(d.farewell.Witnesses) == 0 || r.disk.err != nil {
		d.farewell.Witnesses = nil
		r.beginFarewell()
		return
	}
	d.saving = true
	w := r.nextWrite()
	w.Witnesses = d.farewell.Witnesses
	r.host.Save(w, func(err error) {
		if err == nil {
			r.disk.saved = w.To
		} else {
			d.farewell.Witnesses = nil
		}
		r.beginFarewell()
	})
}

func (r *Replica) beginFarewell() {
	r.departure.farewell.Disk = r.disk.saved
	r.departure.deadline = r.now + farewellTicks
	r.sayFarewell()
}

// sayFarewell tells the peers that have yet to acknowledge, or ends the departure.
func (r *Replica) sayFarewell() {
	d := r.departure
	if d.deadline == 0 || d.done == nil {
		return
	}
	if len(d.awaited) == 0 || r.now >= d.deadline {
		d.done()
		d.done = nil
		return
	}
	for _, id := range d.awaited {
		r.notify(r.peer(id), Notice{Farewell: &d.farewell})
	}
}

// receiveWhileLeaving looks only for word that a peer needs no more telling.
func (r *Replica) receiveWhileLeaving(e Envelope) {
	p := r.peer(e.From)
	if p == nil || e.Notice == nil || e.FromBoot != p.boot || e.ToBoot != r.boot {
		return
	}
	if e.Notice.Farewell != nil {
		r.notify(p, Notice{Noted: true})
	} else if !e.Notice.Noted {
		return
	}
	d := r.departure
	d.awaited = slices.DeleteFunc(d.awaited, func(id uint64) bool { return id == p.id })
	if len(d.awaited) == 0 {
		r.sayFarewell()
	}
}

func (r *Replica) notify(to *peer, notice Notice) {
	e := r.envelope(to, to.boot, nil)
	e.Notice = &notice
	r.host.Send(r.locate(to.id), e)
}

func (r *Replica) takeNotice(from *peer, notice Notice) {
	switch {
	case notice.Farewell != nil:
		from.farewell = notice.Farewell
		r.suspect(from.id, "it has been stopped")
		r.notify(from, Notice{Noted: true})
	case notice.Testimony != nil:
		from.testified = notice.Testimony
		r.noteAccepted(from)
		r.weighTestimony(*notice.Testimony)
	}
}

// testimonyFor returns what this node can tell a peer's new boot, as it accepts
// that in place of the one in p. It returns nil if it has nothing to tell.
func (r *Replica) testimonyFor(p *peer, newBoot uint64) *Farewell {
	f := p.farewell
	if f == nil || !slices.Contains(f.Witnesses, r.id) || !r.proven() {
		return nil
	}
	if r.firstIndex() > f.Commit+1 {
		return nil // it can't see what has been logged since
	}
	for _, e := range r.entriesFrom(f.Commit + 1) {
		id, boot, namesBoot := parseBootEntry(e)
		namesAnother := namesBoot && id == p.id && boot != f.Boot && boot != newBoot
		if namesAnother || isMembershipChange(e) {
			return nil
		}
	}
	return f
}

// weighTestimony trusts the log if every witness has told of the same stop, and
// the disk was found as that left it.
func (r *Replica) weighTestimony(f Farewell) {
	if f.Disk != r.proof.found || r.proof.evidence.Altered {
		return
	}
	for _, id := range f.Witnesses {
		p := r.peer(id)
		if p == nil || p.testified == nil || p.testified.Boot != f.Boot {
			return
		}
	}
	r.trustLog()
}

// noteAccepted is called when a peer shows that it has accepted this boot. If
// it was a witness, its copy is spent, and the mark here is good again.
func (r *Replica) noteAccepted(p *peer) {
	if slices.Contains(r.proof.evidence.Witnesses, p.id) {
		r.trustLog()
	}
}
