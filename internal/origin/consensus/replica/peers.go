package replica

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A peer is another node, member or not.
//
// Boot ids are random, so they can't be ordered by value, and a delayed envelope
// must not bring back a boot that has ended. A boot is therefore accepted only
// when it echoes a challenge that was issued after the previous one was accepted:
//
//  1. The peer sends any envelope from a boot that this node doesn't know.
//  2. This node drops it, and answers with a greeting that has the challenge.
//  3. The peer's next envelope echoes that. This node accepts the boot, forgets
//     all about the one before, and changes the challenge.
type peer struct {
	id        uint64
	addr      string // as it gave it
	challenge uint64
	clock     peerClock
	patience  patience

	// The rest is about the boot that was accepted last.
	boot         uint64 // zero until there is one
	heard        int64  // when
	pace         pace   // of its commit index against this node's
	last         Header // the latest that it sent
	disconnected bool   // its stream has closed or fallen silent since
	// saysProven is its own word, and once true stays so. It counts unless this
	// node's log shows that its mark has been superseded.
	saysProven, superseded bool
	forked                 bool // it has another history: see fork.go
	unvouchable            bool // as its latest sample says
}

func (p *peer) proven() bool { return p.saysProven && !p.superseded && !p.forked }

// A pace tells a commit index that keeps up with another from one that lags. To keep up is to reach, within
// silenceTicks, where the other stood when it last did so.
type pace struct {
	goal    uint64
	due     int64
	lagging bool
}

func (p *pace) note(now int64, commit, other uint64) {
	if commit >= cmp.Or(p.goal, other) {
		p.goal = other
		p.due = now + silenceTicks
	}
	p.goal = cmp.Or(p.goal, other)
	p.lagging = now >= p.due
}

func (r *Replica) peer(id uint64) *peer {
	for _, p := range r.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (r *Replica) addPeer(id uint64) *peer {
	p := r.peer(id)
	if p == nil {
		p = &peer{id: id, challenge: 1}
		r.peers = append(r.peers, p)
		slices.SortFunc(r.peers, func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	}
	return p
}

func (r *Replica) reachable(p *peer) bool {
	return p.boot != 0 && r.now-p.heard <= silenceTicks
}

// locate finds a node's address. The operator's list comes first, so that a
// node can be moved by editing it.
func (r *Replica) locate(id uint64) Member {
	if i := slices.IndexFunc(r.listed, func(m Member) bool { return m.ID == id }); i >= 0 {
		return r.listed[i]
	}
	if s, ok := r.membership.member(id); ok {
		return s.Member
	}
	if p := r.peer(id); p != nil {
		return Member{ID: id, Addr: p.addr}
	}
	return Member{ID: id}
}

// admit returns the sender if the envelope is between its boot and this one.
// Otherwise it answers with what the sender needs to get there.
func (r *Replica) admit(e Envelope) *peer {
	if e.From == r.id || e.From == 0 || e.FromBoot == 0 {
		return nil
	}
	p := r.addPeer(e.From)
	p.addr = e.Addr
	removed := r.membership.isRemoved(e.From)
	if e.Removed {
		r.toldRemoved = r.toldRemoved || !removed // a removed node has no say
		return nil
	}
	if removed || e.ToBoot != r.boot || e.FromBoot != p.boot {
		accept := !removed && e.ToBoot == r.boot && e.Echo == p.challenge
		if accept {
			r.acceptBoot(p, e.FromBoot)
		}
		reply := r.envelope(p, e.FromBoot, nil)
		reply.Echo = e.Challenge
		reply.Removed = removed
		reply.Sample = r.sample(p.id, e.FromBoot, e.Commit) // p may be of an earlier boot
		r.host.Send(r.locate(p.id), reply)
		if !accept {
			return nil
		}
	}
	if r.sleptThrough(p, e.Sample.Uptime) && r.lapse() {
		return nil
	}
	p.heard = r.now
	r.noteGap(p)
	p.last = e.Header
	p.pace.note(r.now, e.Commit, r.hard.Commit)
	p.disconnected = false
	p.unvouchable = e.Sample.Unvouchable
	p.saysProven = p.saysProven || e.Proven
	p.superseded = r.superseded(p.id, lineageOf(p.boot))
	if !p.forked && r.contradicts(e) {
		r.noteFork(p)
	}
	if p.forked || r.proof.taint.Forked {
		return nil
	}
	r.heedSuperseded(e)
	if e.Leads {
		r.pace.note(r.now, r.hard.Commit, e.Commit)
	}
	if e.Message == nil && !e.Leads && e.Term >= r.hard.Term {
		r.suspect(p.id, "it has stepped down")
	}
	return p
}

// acceptBoot forgets all that the peer's previous boot said or was owed.
func (r *Replica) acceptBoot(p *peer, boot uint64) {
	*p = peer{id: p.id, addr: p.addr, boot: boot, challenge: p.challenge + 1, clock: p.clock, patience: p.patience}
	p.patience.greeted = 0 // a restart is no gap
	if r.gate.held.GetFrom() == p.id {
		r.gate.clear()
	}
	if r.election.early.GetFrom() == p.id {
		r.election.early = nil
	}
	if r.leaderState != nil {
		r.forgetProgress(p.id)
		r.leaderState.newBoot = r.leaderState.newBoot || r.isVoter(p.id)
	}
	r.suspect(p.id, "it has restarted")
}

// Disconnected reports that a peer's stream has ended, as it does at once when
// its process dies. A false alarm does no harm.
func (r *Replica) Disconnected(id uint64) {
	if p := r.peer(id); p != nil {
		p.disconnected = true
	}
	r.loseLeader(id, "its connection closed")
	r.advance()
}

func (r *Replica) greetPeers() {
	for _, p := range r.peers {
		if !r.membership.isRemoved(p.id) && (r.expected(p.id) || r.reachable(p)) {
			r.host.Send(r.locate(p.id), r.envelope(p, p.boot, nil))
		}
	}
}

// expected reports whether the log or the operator names the node.
func (r *Replica) expected(id uint64) bool {
	_, isMember := r.membership.member(id)
	return isMember || r.isListed(id)
}

func (r *Replica) isListed(id uint64) bool {
	return slices.ContainsFunc(r.listed, func(m Member) bool { return m.ID == id })
}

// send addresses m to the boot that it was made for.
func (r *Replica) send(to *peer, boot uint64, m *pb.Message) {
	if boot != 0 && boot == to.boot {
		r.host.Send(r.locate(to.id), r.envelope(to, boot, m))
	}
}

func (r *Replica) envelope(to *peer, boot uint64, m *pb.Message) Envelope {
	h := r.header()
	h.ToBoot = boot
	h.Challenge = to.challenge
	h.Echo = to.last.Challenge
	sample := r.sample(to.id, boot, to.last.Commit)
	sample.Differs = to.forked
	sample.Uptime = r.uptime
	return Envelope{Header: h, Addr: r.locate(r.id).Addr, Sample: sample, Message: m}
}

// header returns the part of a header that is the same for every receiver.
func (r *Replica) header() Header {
	return Header{
		From:         r.id,
		FromBoot:     r.boot,
		Term:         r.hard.Term,
		Commit:       r.hard.Commit,
		CommitTerm:   value(r.log.Term(r.hard.Commit)),
		Snapshot:     r.gate.held.GetSnapshot().GetMetadata().GetIndex(),
		Proven:       r.proven(),
		Leads:        r.leaderState != nil,
		DiskFailing:  r.diskError() != nil,
		FetchFailing: r.gate.err != nil && r.now-r.gate.since < failedFetchTicks,
	}
}
