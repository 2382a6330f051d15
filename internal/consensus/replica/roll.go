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

	"github.com/harborline/slipway/internal/fail"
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

// A seat is a member as the log records it. One without a vote is a Raft learner.
type seat struct {
	Member
	Voter bool `json:"voter"`
}

func (s seat) addition() pb.ConfChangeType {
	if s.Voter {
		return pb.ConfChangeAddNode
	}
	return pb.ConfChangeAddLearnerNode
}

// A roll is this package's share of the replicated state. Each change of
// membership carries the whole of Seats and Removed, so a node that starts empty
// arrives at the right roll whatever its operator listed.
type roll struct {
	Seats   []seat            `json:"seats"` // in order of ID; none before the cluster is founded
	Removed []uint64          `json:"removed,omitempty"`
	Boots   map[uint64]uint64 `json:"boots,omitempty"` // the last that an entry named, by node
}

func foundingSeats(members []Member) []seat {
	var l roll
	for _, m := range members {
		l.Seats = l.with(seat{m, true})
	}
	return l.Seats
}

func (l roll) founded() bool            { return len(l.Seats) > 0 }
func (l roll) isRemoved(id uint64) bool { return slices.Contains(l.Removed, id) }

func (l roll) seat(id uint64) (seat, bool) {
	for _, s := range l.Seats {
		if s.ID == id {
			return s, true
		}
	}
	return seat{}, false
}

func (l roll) without(id uint64) []seat {
	return slices.DeleteFunc(slices.Clone(l.Seats), func(s seat) bool { return s.ID == id })
}

func (l roll) with(s seat) []seat {
	seats := append(l.without(s.ID), s)
	slices.SortFunc(seats, func(a, b seat) int { return cmp.Compare(a.ID, b.ID) })
	return seats
}

// after returns the roll as an entry leaves it.
func (l roll) after(e *pb.Entry) roll {
	id, boot, namesBoot := parseBootEntry(e)
	switch {
	case isMembershipChange(e):
		var change pb.ConfChange
		must(proto.Unmarshal(e.Data, &change))
		next := roll{Boots: l.Boots}
		must(json.Unmarshal(change.Context, &next))
		return next
	case namesBoot:
		boots := map[uint64]uint64{}
		maps.Copy(boots, l.Boots)
		boots[id] = boot
		l.Boots = boots
	}
	return l
}

func (l roll) confState() *pb.ConfState {
	state := new(pb.ConfState)
	for _, s := range l.Seats {
		if s.Voter {
			state.Voters = append(state.Voters, s.ID)
		} else {
			state.Learners = append(state.Learners, s.ID)
		}
	}
	return state
}

func encodeSnapshot(l roll, state []byte) []byte {
	return append(appendField(nil, value(json.Marshal(l))), state...)
}

func decodeSnapshot(s *pb.Snapshot) (l roll, state []byte, err error) {
	field, state, err := cutField(s.GetData())
	if err == nil {
		err = json.Unmarshal(field, &l)
	}
	if err == nil && len(l.confState().Voters) == 0 {
		err = errors.New("no voters")
	}
	if err != nil {
		return l, nil, fmt.Errorf("snapshot's membership: %w", err)
	}
	return l, state, nil
}

// seats returns the membership: the operator's until the log has one.
func (r *Replica) seats() []seat {
	if r.roll.founded() {
		return r.roll.Seats
	}
	return foundingSeats(r.listed)
}

func (r *Replica) seat(id uint64) (seat, bool) { return roll{Seats: r.seats()}.seat(id) }

func (r *Replica) isVoter(id uint64) bool {
	s, _ := r.seat(id)
	return s.Voter
}

func (r *Replica) configure(change pb.ConfChangeType, id uint64) {
	r.raft.ApplyConfChange(&pb.ConfChange{Type: change.Enum(), NodeId: new(id)})
}

// addMemberPeers makes sure that every node that is named anywhere has a peer.
func (r *Replica) addMemberPeers() {
	for _, s := range slices.Concat(foundingSeats(r.listed), r.roll.Seats) {
		if s.ID != r.id {
			r.addPeer(s.ID)
		}
	}
}

// reconfigureRaft brings raft's configuration in line with the seats. Once the cluster
// is founded, they differ by one node at most.
func (r *Replica) reconfigureRaft() {
	r.addMemberPeers()
	before := r.raft.Status().Config
	voters := before.Voters.IDs()
	for _, s := range r.seats() { // voters first: raft must always have one
		if _, known := voters[s.ID]; s.Voter && !known {
			r.configure(pb.ConfChangeAddNode, s.ID)
		}
	}
	for _, s := range r.seats() {
		if _, known := before.Learners[s.ID]; !s.Voter && !known {
			r.configure(pb.ConfChangeAddLearnerNode, s.ID)
		}
	}
	maps.Copy(voters, before.Learners)
	for _, id := range slices.Sorted(maps.Keys(voters)) {
		if _, ok := r.seat(id); !ok {
			r.configure(pb.ConfChangeRemoveNode, id)
		}
	}
	r.drain()
}

func (r *Replica) proposeMembers(seats []seat, removed []uint64, done func(any, error)) error {
	if r.leaderState.pendingChange > r.machine.applied {
		return errChangePending
	}
	change := &pb.ConfChange{Type: pb.ConfChangeUpdateNode.Enum(), Context: value(json.Marshal(roll{Seats: seats, Removed: removed}))}
	if err := r.propose(&pb.Entry{Type: pb.EntryConfChange.Enum(), Data: value(proto.Marshal(change))}, done); err != nil {
		return err
	}
	r.leaderState.pendingChange = r.lastIndex()
	return nil
}

var errChangePending = fail.As(fail.ErrUnavailable, "another change of membership is under way")

// AddMember proposes to seat m without a vote, unless it has a seat already. It
// returns and calls done as Propose does.
func (r *Replica) AddMember(m Member, done func(any, error)) error {
	defer r.advance()
	if err := cmp.Or(m.Check(), r.mayPropose()); err != nil {
		return err
	}
	if r.roll.isRemoved(m.ID) {
		return fail.As(fail.ErrUsage, "node %d was removed, and an ID is never used again", m.ID)
	}
	for _, s := range r.roll.Seats {
		if s.ID != m.ID && s.Addr == m.Addr {
			return fail.As(fail.ErrUsage, "node %d already has the address %s", s.ID, s.Addr)
		}
		if s.ID == m.ID && s.Addr != m.Addr {
			return fail.As(fail.ErrUsage, "node %d is already a member, at %s", s.ID, s.Addr)
		}
	}
	return r.proposeMembers(r.roll.with(seat{m, r.isVoter(m.ID)}), r.roll.Removed, done)
}

// RemoveMember proposes to take a node out for good. It returns and calls done
// as Propose does. A leader that is asked to remove itself steps down, and leaves
// that to the next.
func (r *Replica) RemoveMember(id uint64, done func(any, error)) error {
	defer r.advance()
	if err := r.mayPropose(); err != nil {
		return err
	}
	removed := r.roll.Removed
	if !r.roll.isRemoved(id) {
		if _, ok := r.roll.seat(id); !ok {
			return fail.As(fail.ErrNotFound, "node %d is not a member", id)
		}
		removed = append(slices.Clip(removed), id)
	}
	seats := r.roll.without(id)
	var voters, able int
	for _, s := range seats {
		if !s.Voter {
			continue
		}
		voters++
		if r.memberStatus(s).Proven {
			able++
		}
	}
	if able <= voters/2 {
		return fail.As(fail.ErrUsage, "without node %d there would be no quorum: %d of the other %d voters are up and proven", id, able, voters)
	}
	if id == r.id {
		r.election.restUntil = r.now + 2*silenceTicks
		r.stepDown("it is being removed")
		return &NotLeaderError{}
	}
	// The caller may switch the node off as soon as it is told. But a node that
	// restarts without knowing that the removal committed would wait for it for
	// ever. One more entry puts that knowledge on a majority's disks.
	return r.proposeMembers(seats, removed, func(_ any, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if r.leaderState == nil || r.propose(new(pb.Entry), done) != nil {
			done(nil, fail.As(fail.ErrUnknownOutcome, "%w", errLeadershipLost))
		}
	})
}
