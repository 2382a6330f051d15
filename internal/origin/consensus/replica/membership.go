package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/slipway/internal/base/fail"
)

// placeholderID is just below the IDs that raft reserves, and above every member's.
const placeholderID = math.MaxUint64 - 2

// A Member is one node of a cluster.
type Member struct {
	ID   uint64 `json:"id"`   // never zero, never reused after removal
	Addr string `json:"addr"` // HOST:PORT at which peers reach it over HTTPS
}

// Check reports whether m could be a member.
func (m Member) Check() error {
	if m.ID == 0 || m.ID >= placeholderID || m.Addr == "" {
		return fail.As(fail.ErrUsage, "node %d at %q: a member needs an address and an ID from 1 up", m.ID, m.Addr)
	}
	return nil
}

// A member is a [Member] as the log records it. One without a vote is a Raft learner.
type member struct {
	Member
	Voter bool `json:"voter"`
	// Guarded says that this learner gets its vote only when every voter has stored the
	// membership before. So the voters can tell, with no word from two such learners,
	// that they have not both been promoted: see membershipInDoubt.
	Guarded bool `json:"guarded,omitempty"`
}

func (s member) addition() pb.ConfChangeType {
	if s.Voter {
		return pb.ConfChangeAddNode
	}
	return pb.ConfChangeAddLearnerNode
}

// A membership is this package's share of the replicated state. Each change of
// membership carries the whole of Members and Removed, so a node that starts empty
// arrives at the right membership whatever its operator listed.
type membership struct {
	Members []member          `json:"seats"` // in order of ID; none before the cluster is founded
	Removed []uint64          `json:"removed,omitempty"`
	Boots   map[uint64]uint64 `json:"boots,omitempty"` // the last that an entry named, by node
	Record  bootHistory       `json:"boot_record,omitzero"`
}

func foundingMembers(members []Member) []member {
	var ms membership
	for _, m := range members {
		ms.Members = ms.with(member{Member: m, Voter: true})
	}
	return ms.Members
}

func (ms membership) founded() bool            { return len(ms.Members) > 0 }
func (ms membership) isRemoved(id uint64) bool { return slices.Contains(ms.Removed, id) }

func (ms membership) member(id uint64) (member, bool) {
	for _, s := range ms.Members {
		if s.ID == id {
			return s, true
		}
	}
	return member{}, false
}

func (ms membership) without(id uint64) []member {
	return slices.DeleteFunc(slices.Clone(ms.Members), func(s member) bool { return s.ID == id })
}

func (ms membership) with(s member) []member {
	members := append(ms.without(s.ID), s)
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.ID, b.ID) })
	return members
}

// after returns the membership as an entry leaves it.
func (ms membership) after(e *pb.Entry) membership {
	id, boot, namesBoot := parseBootEntry(e)
	switch {
	case e.GetType() == pb.EntryConfChange:
		var change pb.ConfChange
		must(proto.Unmarshal(e.Data, &change))
		next := membership{Boots: ms.Boots, Record: ms.Record}
		must(json.Unmarshal(change.Context, &next))
		return next
	case namesBoot:
		boots := map[uint64]uint64{}
		maps.Copy(boots, ms.Boots)
		boots[id] = boot
		ms.Boots = boots
		ms.Record = ms.Record.with(bootName{Index: e.GetIndex(), Boot: boot})
	}
	return ms
}

func (ms membership) confState() *pb.ConfState {
	state := new(pb.ConfState)
	for _, s := range ms.Members {
		if s.Voter {
			state.Voters = append(state.Voters, s.ID)
		} else {
			state.Learners = append(state.Learners, s.ID)
		}
	}
	return state
}

func encodeSnapshot(ms membership, state []byte) []byte {
	return append(appendField(nil, value(json.Marshal(ms))), state...)
}

func decodeSnapshot(s *pb.Snapshot) (ms membership, state []byte, err error) {
	field, state, err := cutField(s.GetData())
	if err == nil {
		err = json.Unmarshal(field, &ms)
	}
	if err == nil && len(ms.confState().Voters) == 0 {
		err = errors.New("no voters")
	}
	if err != nil {
		return ms, nil, fmt.Errorf("snapshot's membership: %w", err)
	}
	if len(ms.Record.Names) == 0 { // release 0.4.0 keeps none
		ms.Record.Since = s.GetMetadata().GetIndex()
	}
	return ms, state, nil
}

// members returns the membership: the operator's until the log has one.
func (r *Replica) members() []member {
	if r.membership.founded() {
		return r.membership.Members
	}
	return foundingMembers(r.listed)
}

func (r *Replica) member(id uint64) (member, bool) {
	return membership{Members: r.members()}.member(id)
}

func (r *Replica) isVoter(id uint64) bool {
	s, _ := r.member(id)
	return s.Voter
}

func (r *Replica) configure(change pb.ConfChangeType, id uint64) {
	r.raft.ApplyConfChange(&pb.ConfChange{Type: change.Enum(), NodeId: new(id)})
}

// addMemberPeers makes sure that every node that is named anywhere has a peer.
func (r *Replica) addMemberPeers() {
	for _, s := range slices.Concat(foundingMembers(r.listed), r.membership.Members) {
		if s.ID != r.id {
			r.addPeer(s.ID)
		}
	}
}

// reconfigureRaft brings raft's configuration in line with the members. Once the cluster
// is founded, they differ by one node at most.
func (r *Replica) reconfigureRaft() {
	r.addMemberPeers()
	before := r.raft.Status().Config
	voters := before.Voters.IDs()
	for _, s := range r.members() { // voters first: raft must always have one
		if _, known := voters[s.ID]; s.Voter && !known {
			r.configure(pb.ConfChangeAddNode, s.ID)
		}
	}
	for _, s := range r.members() {
		if _, known := before.Learners[s.ID]; !s.Voter && !known {
			r.configure(pb.ConfChangeAddLearnerNode, s.ID)
		}
	}
	maps.Copy(voters, before.Learners)
	for _, id := range slices.Sorted(maps.Keys(voters)) {
		if _, ok := r.member(id); !ok {
			r.configure(pb.ConfChangeRemoveNode, id)
		}
	}
	r.drain()
}

func (r *Replica) proposeMembers(members []member, removed []uint64, done func(any, error)) error {
	if r.leaderState.pendingChange > r.machine.applied {
		return errChangePending
	}
	change := &pb.ConfChange{Type: pb.ConfChangeUpdateNode.Enum(), Context: value(json.Marshal(membership{Members: members, Removed: removed}))}
	if err := r.propose(&pb.Entry{Type: pb.EntryConfChange.Enum(), Data: value(proto.Marshal(change))}, done); err != nil {
		return err
	}
	r.leaderState.pendingChange = r.lastIndex()
	return nil
}

var errChangePending = fail.As(fail.ErrUnavailable, "another change of membership is under way")

// AddMember proposes to add m without a vote, unless it is a member already. It
// returns and calls done as Propose does.
func (r *Replica) AddMember(m Member, done func(any, error)) error {
	defer r.advance()
	if err := cmp.Or(m.Check(), r.mayPropose()); err != nil {
		return err
	}
	if r.membership.isRemoved(m.ID) {
		return fail.As(fail.ErrUsage, "node %d was removed, and an ID is never used again", m.ID)
	}
	for _, s := range r.membership.Members {
		if s.ID != m.ID && s.Addr == m.Addr {
			return fail.As(fail.ErrUsage, "node %d already has the address %s", s.ID, s.Addr)
		}
		if s.ID == m.ID && s.Addr != m.Addr {
			return fail.As(fail.ErrUsage, "node %d is already a member, at %s", s.ID, s.Addr)
		}
	}
	added, _ := r.membership.member(m.ID)
	added.Member = m
	return r.proposeMembers(r.guardLearners(r.membership.with(added)), r.membership.Removed, done)
}

// guardLearners guards the learners if there are several. It doesn't while a voter is
// missing, which would keep them from their votes.
func (r *Replica) guardLearners(members []member) []member {
	var learners int
	for _, s := range members {
		p := r.peer(s.ID)
		switch {
		case !s.Voter:
			learners++
		case p != nil && !r.isLevel(p):
			return members
		}
	}
	for i, s := range members {
		members[i].Guarded = s.Guarded || (!s.Voter && learners > 1)
	}
	return members
}

// RemoveMember proposes to take a node out for good. It returns and calls done
// as Propose does. A leader that is asked to remove itself steps down, and leaves
// that to the next.
func (r *Replica) RemoveMember(id uint64, done func(any, error)) error {
	defer r.advance()
	if err := r.mayPropose(); err != nil {
		return err
	}
	removed := r.membership.Removed
	if !r.membership.isRemoved(id) {
		if _, ok := r.membership.member(id); !ok {
			return fail.As(fail.ErrNotFound, "node %d is not a member", id)
		}
		removed = append(slices.Clip(removed), id)
	}
	members := r.membership.without(id)
	if err := r.checkQuorumWithout(id, members); err != nil {
		return err
	}
	if id == r.id {
		r.election.restUntil = r.now + 2*silenceTicks
		r.stepDown("it is being removed")
		return &NotLeaderError{}
	}
	// The caller may switch the node off as soon as it is told. But a node that
	// restarts without knowing that the removal committed would wait for it for
	// ever. One more entry puts that knowledge on a majority's disks.
	return r.proposeMembers(members, removed, func(_ any, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if r.leaderState == nil || r.propose(new(pb.Entry), done) != nil {
			done(nil, fail.As(fail.ErrUnknownOutcome, "%w", errLeadershipLost))
		}
	})
}

// checkQuorumWithout refuses a removal unless the members that remain could commit
// now. If they couldn't, nothing could undo it.
func (r *Replica) checkQuorumWithout(id uint64, remaining []member) error {
	var voters, able, level int
	for _, s := range remaining {
		if !s.Voter {
			continue
		}
		voters++
		p := r.peer(s.ID)
		switch {
		case p == nil: // this node
			able++
			level++
		case r.memberStatus(s).Proven && !p.last.DiskFailing && !p.last.FetchFailing:
			able++
			if r.isLevel(p) {
				level++
			}
		}
	}
	switch {
	case able < majorityOf(voters):
		return fail.As(fail.ErrUsage, "without node %d there would be no quorum: %d of the other %d voters are up, proven and able to store entries", id, able, voters)
	case level < majorityOf(voters):
		return fail.As(fail.ErrUnavailable, "without node %d there would be no quorum: %d of the other %d voters are keeping up with the log", id, level, voters)
	}
	return nil
}
