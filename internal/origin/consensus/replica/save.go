package replica

import (
	"cmp"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A Write is one step of saving, and is synced. If Marked, the host first sets the mark to
// [Write.MarkBefore], then writes, then sets it to [Write.MarkAfter].
type Write struct {
	Image
	Whole    bool // Image replaces what the disk holds, atomically; otherwise it is added
	Marked   bool
	From, To Position // the disk's, before and after
	failed   Position
	shown    uint64 // before the write
	lineage  Lineage
}

// MarkBefore returns the mark of a disk that may or may not have taken the write.
func (w Write) MarkBefore() Mark {
	mark := w.MarkAfter()
	mark.From = w.From
	mark.Failed = w.failed
	mark.Shown = w.shown
	return mark
}

// MarkAfter returns the mark of a disk that has taken the write.
func (w Write) MarkAfter() Mark {
	return Mark{From: w.To, To: w.To, Shown: max(w.shown, w.Commit), Lineage: w.lineage}
}

// disk tracks what has yet to be saved. All that gathers during one write goes
// into the next.
type disk struct {
	attempt
	// saved and commit are as of the last write that succeeded.
	saved  Position
	commit uint64
	failed Position // see [Mark.Failed]
	// replayable says that what the start found on disk may be applied. It may have
	// come from a cache that a power cut would lose, so that waits for the first
	// write. A disk that is merely full has to do without, or it could not serve.
	replayable bool

	dirty   bool    // something has changed since the last write began
	rewrite bool    // the next write must replace the whole log
	from    uint64  // the first entry to save; zero for none
	replies []reply // to deliver once it is saved, in order
}

// A reply is bound to the boot that asked, not to whichever is up when it is ready.
type reply struct {
	message *pb.Message
	boot    uint64
	proven  bool // whether this node was, when it decided on the reply
}

// ErrFull is how a [Host] says that a write failed for lack of room.
var ErrFull = errors.New("no room for the log")

var errHungDisk = errors.New("write the log: one write has taken over ten seconds")

func (r *Replica) diskError() error {
	if r.disk.err == nil && r.disk.running && r.now-r.disk.since > hungDiskTicks {
		return errHungDisk
	}
	return r.disk.err
}

// queueWrite takes one of raft's requests to save.
func (r *Replica) queueWrite(m *pb.Message) {
	d := &r.disk
	if m.Snapshot != nil {
		r.installSnapshot(m.Snapshot)
		d.rewrite = true
	}
	if len(m.Entries) > 0 {
		must(r.log.Append(m.Entries))
		if first := m.Entries[0].GetIndex(); d.from == 0 || first < d.from {
			d.from = first
		}
	}
	d.dirty = d.dirty || m.Snapshot != nil || len(m.Entries) > 0 || m.Term != nil
	for _, response := range m.Responses {
		if p := r.peer(response.GetTo()); p == nil {
			d.replies = append(d.replies, reply{message: response})
		} else if r.diskError() == nil { // or they would pile up
			d.replies = append(d.replies, reply{message: response, boot: p.boot, proven: r.proven()})
		}
	}
}

// installSnapshot replaces the log and the membership, as raft has replaced its own.
func (r *Replica) installSnapshot(s *pb.Snapshot) {
	must(r.log.ApplySnapshot(s))
	r.membership, _, _ = decodeSnapshot(s) // it was checked on arrival
	r.machine.snapshotIndex = s.GetMetadata().GetIndex()
	r.machine.logBytes = 0
	r.addMemberPeers()
}

func (r *Replica) runDisk() {
	d := &r.disk
	if !d.dirty && !d.rewrite {
		if replies := d.replies; !d.running && len(replies) > 0 {
			d.replies = nil
			r.deliver(replies)
			r.advance()
		}
		return
	}
	if !d.begin(r.now) {
		return
	}
	w := r.nextWrite()
	replies := d.replies
	d.dirty = false
	d.rewrite = false
	d.from = 0
	d.replies = nil

	r.host.Save(w, r.later(func(err error) {
		if err != nil {
			err = fmt.Errorf("write the log: %w", err)
		}
		if err == nil || errors.Is(err, ErrFull) {
			d.replayable = true
		}
		if !d.end(r.now, err) {
			// After a failed sync nothing is known of the file, so it is replaced.
			d.rewrite = true
			d.failed = cmp.Or(d.failed, w.To)
			d.replies = append(replies, d.replies...)
			r.abandonProposals(0, err)
			return
		}
		d.saved = w.To
		d.commit = w.Commit
		d.failed = Position{}
		r.deliver(replies)
		if w.Marked && !r.proof.marked && w.lineage.ID == r.proof.lineage.ID {
			r.proof.marked = true
			r.greetPeers()
		}
	}))
}

// nextWrite returns the write that brings the disk up to date.
func (r *Replica) nextWrite() Write {
	end := r.endAt(r.lastIndex())
	w := Write{
		Image:   Image{HardState: r.hard, Taint: r.proof.taint.and(Taint{Altered: r.proof.superseded})},
		failed:  r.disk.failed,
		shown:   max(r.proof.shown, r.disk.commit),
		lineage: r.proof.lineage,
		Whole:   r.disk.rewrite,
		Marked:  r.proof.marked || r.proof.logCurrent,
		From:    r.disk.saved,
		To:      Position{Term: r.hard.Term, Vote: r.hard.Vote, LastIndex: end.Index, LastTerm: end.Term},
	}
	if w.Whole {
		snapshot := value(r.log.Snapshot())
		if !raft.IsEmptySnap(snapshot) {
			w.Snapshot = snapshot
		}
		w.Entries = r.entriesFrom(r.machine.snapshotIndex + 1)
	} else if r.disk.from != 0 {
		w.Entries = r.entriesFrom(r.disk.from)
	}
	return w
}

// deliver sends replies whose promises are now on disk.
func (r *Replica) deliver(replies []reply) {
	for _, re := range replies {
		m := re.message
		switch {
		case m.GetTo() != r.id && isVoteResponse(m):
			r.sendVote(re)
		case m.GetTo() != r.id:
			if p := r.peer(m.GetTo()); p != nil {
				r.send(p, re.boot, m)
			}
		case m.GetType() == pb.MsgStorageAppendResp:
			if m.Snapshot != nil {
				r.machine.queue = append(r.machine.queue, task{snapshot: m.Snapshot})
			}
			r.step(m)
		default: // its own vote or acknowledgement counts by the same rule as any other
			r.route(nil, r.proven(), m)
		}
	}
}
