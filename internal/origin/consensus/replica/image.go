package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// HardState is what raft keeps on disk beside its entries.
type HardState struct{ Term, Vote, Commit uint64 }

// An Image is what a node's disk holds, or a part to add to that.
type Image struct {
	HardState
	Snapshot *pb.Snapshot // nil if there is none
	Entries  []*pb.Entry  // consecutive
	Taint    Taint
}

// A Position is all that a node has promised its peers. Two disks of one node
// with the same Position have the same log.
type Position struct{ Term, Vote, LastIndex, LastTerm uint64 }

// Position returns where a whole image stands.
func (im Image) Position() Position {
	meta := im.Snapshot.GetMetadata()
	at := Position{im.Term, im.Vote, meta.GetIndex(), meta.GetTerm()}
	if n := len(im.Entries); n > 0 {
		at.LastIndex = im.Entries[n-1].GetIndex()
		at.LastTerm = im.Entries[n-1].GetTerm()
	}
	return at
}

// membershipAt returns the membership once a whole image's entries up to index are applied.
func (im Image) membershipAt(index uint64) (ms membership, err error) {
	if im.Snapshot != nil {
		if ms, _, err = decodeSnapshot(im.Snapshot); err != nil {
			return ms, err
		}
	}
	for _, e := range im.Entries {
		if e.GetIndex() <= index {
			ms = ms.after(e)
		}
	}
	return ms, nil
}

// Add extends an image by a later part, whose entries replace those from the
// same index on. It changes nothing if the part doesn't fit.
func (im *Image) Add(part Image) error {
	next := Image{part.HardState, im.Snapshot, im.Entries, part.Taint}
	if part.Snapshot != nil {
		next.Snapshot = part.Snapshot
		next.Entries = nil
	}
	base := next.Snapshot.GetMetadata().GetIndex()
	keep := uint64(len(next.Entries))
	if len(part.Entries) > 0 {
		first := part.Entries[0].GetIndex()
		if first <= base || first-base-1 > keep {
			return fmt.Errorf("entry %d does not follow the log", first)
		}
		for i, e := range part.Entries {
			if e.GetIndex() != first+uint64(i) {
				return fmt.Errorf("entry %d is out of order", e.GetIndex())
			}
		}
		keep = first - base - 1
	}
	if next.Commit < base || next.Commit-base > keep+uint64(len(part.Entries)) {
		return fmt.Errorf("commit index %d is outside the log", next.Commit)
	}
	if keep < uint64(len(next.Entries)) {
		next.Entries = next.Entries[:keep:keep]
	}
	next.Entries = append(next.Entries, part.Entries...)
	*im = next
	return nil
}

// The values of an encoded image's RejectHint.
const (
	hintForked   = 1
	hintDisputed = 2
)

// Append appends the image's encoding to dst.
func (im Image) Append(dst []byte) []byte {
	m := &pb.Message{Term: &im.Term, Vote: &im.Vote, Commit: &im.Commit, Snapshot: im.Snapshot, Entries: im.Entries}
	if im.Taint != (Taint{}) {
		m.Reject = &im.Taint.Altered
		m.LogTerm = &im.Taint.Former.Term
		m.Index = &im.Taint.Former.Index
	}
	if im.Taint.Forked {
		m.RejectHint = new(uint64(hintForked))
	} else if im.Taint.Disputed {
		m.RejectHint = new(uint64(hintDisputed))
	}
	return value(proto.MarshalOptions{}.MarshalAppend(dst, m))
}

// ParseImage decodes what Append made.
func ParseImage(b []byte) (Image, error) {
	var m pb.Message
	err := proto.Unmarshal(b, &m)
	return Image{
		HardState: HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()},
		Snapshot:  m.Snapshot,
		Entries:   m.Entries,
		Taint: Taint{
			Altered:  m.GetReject(),
			Former:   LogEnd{Term: m.GetLogTerm(), Index: m.GetIndex()},
			Forked:   m.GetRejectHint() == hintForked,
			Disputed: m.GetRejectHint() == hintDisputed,
		},
	}, err
}

// A Machine is a state machine that is called directly.
type Machine interface {
	Apply(index uint64, data []byte) (any, error)
	Snapshot() ([]byte, error)
	Restore(index uint64, snapshot []byte) error
}

// Replay gives a machine the snapshot and every entry, committed or not.
func (im Image) Replay(m Machine) error {
	if im.Snapshot != nil {
		_, state, err := decodeSnapshot(im.Snapshot)
		if err != nil {
			return err
		}
		if err := m.Restore(im.Snapshot.GetMetadata().GetIndex(), state); err != nil {
			return fmt.Errorf("restore snapshot: %w", err)
		}
	}
	for _, e := range im.Entries {
		if data, ok := payload(e); ok {
			if _, err := m.Apply(e.GetIndex(), data); err != nil {
				return fmt.Errorf("apply entry %d: %w", e.GetIndex(), err)
			}
		}
	}
	return nil
}

// Refound makes the first disk of a new cluster from one that survived another.
// It applies every entry, since any may have been acknowledged, and then the one
// that last returns. The disk may be empty.
func Refound(disk Image, members []Member, removed []uint64, m Machine, last func() ([]byte, error)) (Image, error) {
	at := disk.Position()
	if err := disk.Replay(m); err != nil {
		return Image{}, err
	}
	index := at.LastIndex + 1
	term := at.Term + 1
	data, err := last()
	if err != nil {
		return Image{}, err
	}
	if _, err := m.Apply(index, data); err != nil {
		return Image{}, fmt.Errorf("apply the last entry: %w", err)
	}
	state, err := m.Snapshot()
	if err != nil {
		return Image{}, fmt.Errorf("take snapshot: %w", err)
	}
	ms := membership{Members: foundingMembers(members), Removed: removed}
	return Image{HardState: HardState{Term: term, Commit: index}, Snapshot: &pb.Snapshot{
		Data:     encodeSnapshot(ms, state),
		Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: ms.confState()},
	}}, nil
}
