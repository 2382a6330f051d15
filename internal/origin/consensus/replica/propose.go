package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/slipway/internal/base/fail"
)

// The first byte of an ordinary entry says what it is. A new leader's is empty.
const (
	dataEntry = 'd' // the rest is the state machine's
	bootEntry = 'b' // the rest is a node's ID and boot id
)

// payload returns what an entry holds for the state machine, if it is for that.
func payload(e *pb.Entry) ([]byte, bool) {
	if e.GetType() != pb.EntryNormal || len(e.GetData()) == 0 || e.Data[0] != dataEntry {
		return nil, false
	}
	return e.Data[1:], true
}

func newBootEntry(id, boot uint64) *pb.Entry {
	data := binary.LittleEndian.AppendUint64([]byte{bootEntry}, id)
	return &pb.Entry{Data: binary.LittleEndian.AppendUint64(data, boot)}
}

// parseBootEntry returns the node and boot that an entry names, if it is of that kind.
func parseBootEntry(e *pb.Entry) (id, boot uint64, ok bool) {
	if e.GetType() != pb.EntryNormal || len(e.Data) != 17 || e.Data[0] != bootEntry {
		return 0, 0, false
	}
	return binary.LittleEndian.Uint64(e.Data[1:]), binary.LittleEndian.Uint64(e.Data[9:]), true
}

// A NotLeaderError says that a proposal was not made, and never will take
// effect. It is a [fail.ErrUnavailable].
type NotLeaderError struct {
	Leader Member // zero when no other node is known to lead
}

func (e *NotLeaderError) Error() string {
	if e.Leader.ID == 0 {
		return "no leader is ready"
	}
	return fmt.Sprintf("not the leader: node %d at %s is", e.Leader.ID, e.Leader.Addr)
}

func (e *NotLeaderError) Unwrap() error { return fail.ErrUnavailable }

var errLeadershipLost = errors.New("leadership was lost before the entry committed")

// A proposal is an entry of this node's whose outcome someone awaits.
type proposal struct {
	index uint64
	done  func(result any, err error)
}

// Propose appends data to the log. Unless it returns an error, it calls done
// once: with what Apply returned, or with a [fail.ErrUnknownOutcome].
func (r *Replica) Propose(data []byte, done func(result any, err error)) error {
	defer r.advance()
	if err := r.mayPropose(); err != nil {
		return err
	}
	return r.propose(&pb.Entry{Data: append([]byte{dataEntry}, data...)}, done)
}

func (r *Replica) mayPropose() error {
	switch {
	case r.leaderState == nil && r.leader != 0:
		return &NotLeaderError{Leader: r.locate(r.leader)}
	case r.localError() != nil:
		return fail.As(fail.ErrUnavailable, "node %d: %w", r.id, r.localError())
	case !r.leading():
		return &NotLeaderError{}
	}
	return nil
}

func (r *Replica) propose(e *pb.Entry, done func(any, error)) error {
	if r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.id), Entries: []*pb.Entry{e}}) != nil {
		return fail.As(fail.ErrUnavailable, "too many entries are waiting to commit, or the lead is being handed over")
	}
	r.drain()
	if done != nil {
		r.proposals = append(r.proposals, proposal{r.lastIndex(), done})
	}
	return nil
}

// finishProposal reports the result of the entry at index, if it is awaited.
// The entry is the one proposed: those that a new leader could replace are
// abandoned when this one stops leading.
func (r *Replica) finishProposal(index uint64, result any) {
	if len(r.proposals) > 0 && r.proposals[0].index == index {
		r.proposals[0].done(result, nil)
		r.proposals = r.proposals[1:]
	}
}

// abandonProposals gives up on the proposals past index.
func (r *Replica) abandonProposals(index uint64, cause error) {
	r.proposals = slices.DeleteFunc(r.proposals, func(p proposal) bool {
		if p.index > index {
			p.done(nil, fail.As(fail.ErrUnknownOutcome, "%w", cause))
		}
		return p.index > index
	})
}

// Unapplied returns the state machine's entries that it has yet to apply.
func (r *Replica) Unapplied() (all [][]byte) {
	for _, t := range r.machine.queue { // a snapshot may have taken these out of the log
		if data, ok := payload(t.entry); ok && t.entry.GetIndex() < r.firstIndex() {
			all = append(all, data)
		}
	}
	for _, e := range r.entriesFrom(r.machine.applied + 1) {
		if data, ok := payload(e); ok {
			all = append(all, data)
		}
	}
	return all
}
