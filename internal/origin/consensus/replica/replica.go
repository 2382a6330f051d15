package replica

import (
	"io"
	"log"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Time is counted in calls of [Replica.Tick], which are meant to be 100 ms
// apart. A process that is paused or starved therefore suspects nobody.
const (
	silenceTicks  = 15  // without word from a node, before it is presumed lost at the latest: see patience.go
	retryTicks    = 5   // before failed local work or an unanswered read is tried again
	hungDiskTicks = 100 // of one write, before the disk counts as failing
)

// A Host does a replica's input and output. No method may block or call the
// replica. Each done is called once, later, and like any other call into the
// replica: never beside another. At most one Save is under way at a time, and at
// most one of Apply, Snapshot and Restore.
type Host interface {
	// Send may lose, delay, reorder or repeat the envelope.
	Send(to Member, e Envelope)
	Save(w Write, done func(error))
	// VoidMark sees that no mark of a lineage proves anything, not even one that a Save under way sets.
	VoidMark(Lineage)
	Apply(index uint64, data []byte, done func(result any, err error))
	Snapshot(done func(state []byte, err error))
	Restore(index uint64, state []byte, done func(error))
	Fetch(f Fetch, done func(error)) (cancel func())
}

// Config describes one start of one node.
type Config struct {
	ID      uint64
	Boot    uint64   // random: it makes the boot's id, and seeds the election timer
	Members []Member // as the operator lists them
	Disk    Image
	Evidence
	// KeepEntries is how many applied entries stay in the log for laggards.
	KeepEntries uint64
}

// A Replica is the state of one node during one boot.
type Replica struct {
	id          uint64
	boot        uint64
	listed      []Member // by the operator, who may be ahead of the log or behind it
	keepEntries uint64
	host        Host
	random      *rand.Rand
	now         int64         // ticks since the start
	uptime      time.Duration // see lapse.go

	raft *raft.RawNode
	// log takes entries as soon as raft hands them over, ahead of the disk. Raft
	// still learns that they are stable only when they are.
	log *raft.MemoryStorage
	// hard, role and leader are raft's, as of the last drain.
	hard   HardState
	role   raft.StateType
	leader uint64 // zero when none is known

	// membership is as of the last entry that was applied, or snapshot that was installed.
	membership  membership
	peers       []*peer // in order of ID
	toldRemoved bool    // a peer said that this node has been removed
	// replayGoal is the commit index that was found on disk. Until that much has
	// been applied, the state machine is behind where the last boot left it.
	replayGoal uint64

	pace        pace // of its commit index against its leader's
	proof       proof
	election    election
	leaderState *leaderState // nil unless this node leads
	gate        gate
	disk        disk
	machine     machine
	reads       reads
	proposals   []proposal // in order of index
}

// New starts a replica from what its disk holds.
func New(cfg Config, host Host) (*Replica, error) {
	r := &Replica{
		id:          cfg.ID,
		boot:        cfg.Lineage.nextBoot(cfg.Boot),
		listed:      cfg.Members,
		keepEntries: cfg.KeepEntries,
		host:        host,
		random:      rand.New(rand.NewPCG(cfg.Boot, cfg.ID)),
		log:         raft.NewMemoryStorage(),
		hard:        cfg.Disk.HardState,
		replayGoal:  cfg.Disk.Commit,
		// What was read may have come from a cache that a failed sync never wrote
		// out, so the first write replaces it all.
		disk: disk{rewrite: true, saved: cfg.Disk.Position(), commit: cfg.Disk.Commit},
	}
	r.proof = newProof(cfg.Disk, cfg.Evidence, r.boot)
	if snapshot := cfg.Disk.Snapshot; snapshot != nil {
		if _, _, err := decodeSnapshot(snapshot); err != nil {
			return nil, err
		}
		r.installSnapshot(snapshot)
		r.machine.queue = append(r.machine.queue, task{snapshot: snapshot})
	}
	must(r.log.Append(cfg.Disk.Entries))
	must(r.log.SetHardState(&pb.HardState{Term: new(r.hard.Term), Vote: new(r.hard.Vote), Commit: new(r.hard.Commit)}))

	r.checkLineage()

	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        cfg.ID,
		Storage:                   r.log,
		AsyncStorageWrites:        true,
		HeartbeatTick:             1,
		ElectionTick:              2 * silenceTicks,
		PreVote:                   true,
		CheckQuorum:               true,
		MaxSizePerMsg:             256 << 10,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          8 << 20,
		MaxCommittedSizePerReady:  16 << 20,
		MaxUncommittedEntriesSize: 64 << 20,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		return nil, err
	}
	r.reconfigureRaft()
	r.greetPeers()
	r.advance()
	return r, nil
}

// Tick advances the replica's time.
func (r *Replica) Tick() {
	r.now++
	r.missSilentPeers()
	if r.leaderState != nil {
		r.tickLeader()
	} else {
		r.tickElection()
	}
	r.drain()
	r.tickMandate()
	r.greetPeers()
	r.advance()
}

// Receive takes an envelope from an authenticated peer.
func (r *Replica) Receive(e Envelope) {
	p := r.admit(e)
	if p != nil && e.Message != nil {
		r.route(p, e.Proven && !p.superseded, e.Message)
	}
	r.advance()
}

// route passes a message through the filter that its type needs. wasProven says
// whether its sender was proven when it sent it.
func (r *Replica) route(from *peer, wasProven bool, m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgSnap:
		if r.diskError() == nil {
			r.offer(from, m)
			r.noteContact(m)
		}
	case pb.MsgHeartbeat:
		r.step(m)
		r.noteContact(m)
	case pb.MsgVote, pb.MsgPreVote:
		r.considerCandidate(m)
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		r.countVote(wasProven, m)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		r.countReply(wasProven, m)
	case pb.MsgReadIndex:
		if r.leading() && len(m.Entries) == 1 {
			r.step(m)
		}
	case pb.MsgTimeoutNow:
		r.takeOver(m)
	case pb.MsgReadIndexResp:
		r.step(m)
	}
}

// step hands raft a message and collects what follows from it.
func (r *Replica) step(m *pb.Message) {
	_ = r.raft.Step(m) // it refuses only replies from nodes that are not members
	r.drain()
}

// drain takes raft's output and queues the work in it. It never calls back into
// raft with a message, so it is safe anywhere.
func (r *Replica) drain() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		wasTerm := r.hard.Term
		wasRole := r.role
		if h := ready.HardState; h != nil {
			r.hard = HardState{Term: h.GetTerm(), Vote: h.GetVote(), Commit: h.GetCommit()}
		}
		if s := ready.SoftState; s != nil {
			if r.leader != 0 && r.leader != s.Lead {
				r.election.lastLoss = "another node stood for election" // unless the caller knows better
			}
			r.role = s.RaftState
			r.leader = s.Lead
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.queueWrite(m)
				r.checkLineage()
			case raft.LocalApplyThread:
				for _, entry := range m.Entries {
					r.machine.queue = append(r.machine.queue, task{entry: entry})
				}
			default:
				if p := r.peer(m.GetTo()); p != nil {
					r.send(p, p.boot, m)
				}
			}
		}
		for _, state := range ready.ReadStates {
			r.answerReads(state)
		}
		if r.hard.Term != wasTerm || r.role != wasRole {
			r.changeRole()
		}
	}
}

// changeRole drops what belonged to the previous term or role.
func (r *Replica) changeRole() {
	r.election.ballots = nil
	r.election.successor = 0
	if r.role == raft.StateCandidate {
		r.awaitVotes()
	}
	if held := r.gate.held; held != nil && held.GetTerm() < r.hard.Term {
		r.gate.clear()
	}
	if r.leaderState != nil {
		r.leaderState = nil
		r.abandonProposals(r.hard.Commit, errLeadershipLost)
	}
	if r.role == raft.StateLeader {
		r.leaderState = &leaderState{began: r.now, lastAble: r.now, lastFetchable: r.now, pendingChange: r.lastIndex(), followers: map[uint64]*follower{}}
	}
}

// advance starts whatever work has become possible. Every entry point ends with it.
func (r *Replica) advance() {
	r.drain()
	for again := true; again; {
		again = r.runMachine() || r.proposeUpkeep() || r.campaignAlone()
	}
	r.runGate()
	r.runProof()
	r.runReads()
	r.runDisk()
}

// later wraps the completion of a host's work as an entry point.
func (r *Replica) later(finish func(error)) func(error) {
	return func(err error) {
		finish(err)
		r.advance()
	}
}

func (r *Replica) firstIndex() uint64 { return value(r.log.FirstIndex()) }
func (r *Replica) lastIndex() uint64  { return value(r.log.LastIndex()) }

// holds reports whether the log has, or once had and committed, the entry.
func (r *Replica) holds(index, term uint64) bool {
	have, err := r.log.Term(index)
	return index <= r.hard.Commit || (err == nil && have == term)
}

// entriesFrom returns the log from index on.
func (r *Replica) entriesFrom(index uint64) []*pb.Entry {
	index = max(index, r.firstIndex())
	if index > r.lastIndex() {
		return nil
	}
	return value(r.log.Entries(index, r.lastIndex()+1, ^uint64(0)))
}

// must and value are for calls that fail only if this package has a bug.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func value[T any](v T, err error) T {
	must(err)
	return v
}

// An attempt is local work that runs once at a time and is repeated if it fails.
type attempt struct {
	running bool
	err     error // of the last try
	since   int64 // when the current try began, or the last one ended
}

// begin reports whether a try may start now, and if so notes that it has.
func (a *attempt) begin(now int64) bool {
	if a.running || (a.err != nil && now < a.since+retryTicks) {
		return false
	}
	a.running = true
	a.since = now
	return true
}

// end notes how a try went, and reports whether it succeeded.
func (a *attempt) end(now int64, err error) bool {
	*a = attempt{err: err, since: now}
	return err == nil
}
