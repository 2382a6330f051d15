package replica

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Fetch asks the host to make objects durable here.
type Fetch struct {
	Kind  FetchKind
	From  []Member // the leader, or for FetchRetained and FetchLogged every other voter
	Index uint64
	Data  []byte // the entry, or the state machine's snapshot
	// Entries take the place of Index and Data for FetchEntries.
	Entries []Entry
}

// An Entry is a command for the state machine, and its place in the log.
type Entry struct {
	Index     uint64
	Data      []byte
	Committed bool // as far as the leader has said
}

// FetchKind says which objects a [Fetch] is for.
type FetchKind int

const (
	// FetchEntries is for those that some entries name.
	FetchEntries FetchKind = iota
	// FetchSnapshot is for those that a snapshot retains.
	FetchSnapshot
	// FetchRetained is for those that the applied state retains.
	FetchRetained
	// FetchLogged is for those of an entry that was in the log at the start. It
	// may fail with [ErrLost].
	FetchLogged
)

// The gate keeps the leader's entries and snapshots from raft until their
// objects are here, so that raft never stores or acknowledges what this node
// could not serve. Heartbeats and votes go past it, however long a fetch takes.
//
// It is in one of three states:
//   - Open: held is nil, and appends that need no fetch go straight to raft.
//   - Holding an append, whose first entries are being fetched for. Later appends are
//     joined to it, so none is lost and none restarts the fetch.
//   - Holding a snapshot. Appends are dropped, and a newer snapshot replaces it.
//
// A new term, or a new boot of the sender, opens it again.
type gate struct {
	held *pb.Message
	attempt
	cancel func()
	queued bool // what it holds has waited behind a slow fetch
	serial int  // tells a cancelled fetch's result from the current one's
}

// slowFetchTicks is longer than a fetch takes whose objects have come ahead of it.
const slowFetchTicks = 3

func (g *gate) clear() {
	if g.running {
		g.cancel()
	}
	*g = gate{serial: g.serial + 1}
}

// nextEntries returns the held entries to fetch for. Those that are committed go together, so
// that a laggard's round trips don't grow with its backlog. So do those of earlier terms, which
// can only commit together, and those that have queued. Any other goes alone, or it might hold up the
// commit of another. So does the first after a failure, since applying it may be what makes room for the rest.
func (g *gate) nextEntries() (entries []Entry) {
	for i, e := range g.held.Entries {
		joins := e.GetIndex() <= g.held.GetCommit() || e.GetTerm() < g.held.GetTerm() || g.queued
		if i > 0 && (g.err != nil || !joins) {
			break
		}
		if data, isCommand := payload(e); isCommand {
			entries = append(entries, Entry{Index: e.GetIndex(), Data: data, Committed: e.GetIndex() <= g.held.GetCommit()})
		}
	}
	return entries
}

// withEntries returns an append like m, of entries that follow (index, term).
func withEntries(m *pb.Message, index, term uint64, entries []*pb.Entry) *pb.Message {
	return &pb.Message{
		Type: pb.MsgApp.Enum(), From: m.From, To: m.To, Term: m.Term, Commit: m.Commit,
		Index: &index, LogTerm: &term, Entries: slices.Clip(entries),
	}
}

// offer takes an append or a snapshot from a peer that claims to lead.
func (r *Replica) offer(from *peer, m *pb.Message) {
	if m.GetTerm() < r.hard.Term {
		r.step(m) // raft tells it so
		return
	}
	if m.GetTerm() > r.hard.Term || r.leader != from.id {
		// Follow it first: that drops what was held for another.
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: m.Term})
	}
	held := r.gate.held
	switch {
	case m.GetType() == pb.MsgSnap:
		r.offerSnapshot(m)
	case held == nil:
		r.pass(m, 0)
	case held.GetType() == pb.MsgApp:
		last := held.GetIndex() + uint64(len(held.Entries))
		if m.GetIndex() > last {
			r.step(withEntries(m, m.GetIndex(), m.GetLogTerm(), nil)) // one was lost, and raft will say so
			return
		}
		// One leader's entries never differ, so only the indexes need comparing.
		known := min(last-m.GetIndex(), uint64(len(m.Entries)))
		held.Entries = append(held.Entries, m.Entries[known:]...)
		held.Commit = new(max(held.GetCommit(), m.GetCommit()))
	}
}

func (r *Replica) offerSnapshot(m *pb.Message) {
	meta := m.GetSnapshot().GetMetadata()
	if _, _, err := decodeSnapshot(m.GetSnapshot()); err != nil {
		return
	}
	switch {
	case r.holds(meta.GetIndex(), meta.GetTerm()):
		r.step(m) // raft restores nothing
	case meta.GetIndex() > r.gate.held.GetSnapshot().GetMetadata().GetIndex():
		r.gate.clear()
		r.gate.held = m
	}
}

// pass steps as much of an append as needs no fetch, and holds the rest. The
// objects of its first few entries have been fetched.
func (r *Replica) pass(m *pb.Message, fetched int) {
	index := m.GetIndex()
	term := m.GetLogTerm()
	if index < r.hard.Commit || !r.holds(index, term) {
		r.step(withEntries(m, index, term, nil)) // raft would take none of them
		return
	}
	n := fetched
	for ; n < len(m.Entries); n++ {
		e := m.Entries[n]
		if _, named := payload(e); named && !r.holds(e.GetIndex(), e.GetTerm()) {
			break
		}
	}
	r.step(withEntries(m, index, term, m.Entries[:n]))
	if n == len(m.Entries) {
		return
	}
	if n > 0 {
		index = m.Entries[n-1].GetIndex()
		term = m.Entries[n-1].GetTerm()
	}
	r.gate.held = withEntries(m, index, term, m.Entries[n:])
}

// runGate starts the fetch that the held message waits for.
func (r *Replica) runGate() {
	g := &r.gate
	if g.held == nil || !g.begin(r.now) {
		return
	}
	f := Fetch{From: []Member{r.locate(g.held.GetFrom())}}
	if snapshot := g.held.Snapshot; snapshot != nil {
		f.Kind = FetchSnapshot
		f.Index = snapshot.GetMetadata().GetIndex()
		_, f.Data, _ = decodeSnapshot(snapshot) // it was checked on arrival
	} else {
		f.Kind = FetchEntries
		f.Entries = g.nextEntries()
	}
	serial := g.serial
	g.cancel = r.host.Fetch(f, r.later(func(err error) {
		if serial != g.serial {
			return
		}
		slow := r.now-g.since >= slowFetchTicks
		if !g.end(r.now, err) {
			if errors.Is(err, ErrForked) {
				r.stopAsFork()
			}
			if f.Kind == FetchSnapshot {
				g.held = nil // its objects may have expired: the leader will send its newest
			}
			return
		}
		m := g.held
		g.clear()
		suspected := r.leader == 0
		if f.Kind == FetchSnapshot {
			r.step(m)
		} else {
			r.pass(m, int(f.Entries[len(f.Entries)-1].Index-m.GetIndex()))
		}
		g.queued = slow && g.held != nil
		if suspected { // raft has taken that for word from the leader, and would refuse votes again
			must(r.raft.ForgetLeader())
		}
	}))
}
