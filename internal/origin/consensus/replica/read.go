package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// reads are numbered as they begin. The leader's answer to one also serves all
// before it, so a crowd of readers shares its questions.
type reads struct {
	waiting []*read
	begun   uint64 // the last number given out
	asked   uint64 // the last number sent, until it is answered
	askedAt int64  // when
	askedOf uint64 // the leader that it was sent to
}

// eagerReads may each have a question of their own in flight. The rest wait a round trip more.
const eagerReads = 64

type read struct {
	number uint64
	index  uint64 // to apply first; zero until the leader has said
	done   func()
}

// Read calls done once this node is proven and has applied all that was
// committed before the call, unless cancel is called first.
func (r *Replica) Read(done func()) (cancel func()) {
	defer r.advance()
	r.reads.begun++
	mine := &read{number: r.reads.begun, done: done}
	r.reads.waiting = append(r.reads.waiting, mine)
	return func() {
		r.reads.waiting = slices.DeleteFunc(r.reads.waiting, func(w *read) bool { return w == mine })
	}
}

// answerReads takes the leader's answer to a question. The question names its
// boot, because raft may answer after its asker has restarted.
func (r *Replica) answerReads(state raft.ReadState) {
	s := &r.reads
	question := state.RequestCtx
	if len(question) != 16 || binary.LittleEndian.Uint64(question) != r.boot {
		return
	}
	number := binary.LittleEndian.Uint64(question[8:])
	for _, w := range s.waiting {
		if w.number <= number && w.index == 0 {
			w.index = state.Index
		}
	}
	if number >= s.asked {
		s.asked = 0
	}
}

func (r *Replica) runReads() {
	s := &r.reads
	if len(s.waiting) == 0 {
		return
	}
	unanswered := s.waiting[len(s.waiting)-1].index == 0
	inFlight := s.asked != 0 && s.askedOf == r.leader && r.now-s.askedAt < 2
	following := r.leaderState == nil && r.leader != 0
	eager := s.begun > s.asked && len(s.waiting) <= eagerReads
	if unanswered && (eager || !inFlight) && (r.leading() || following) {
		s.asked = s.begun
		s.askedAt = r.now
		s.askedOf = r.leader
		question := binary.LittleEndian.AppendUint64(nil, r.boot)
		question = binary.LittleEndian.AppendUint64(question, s.asked)
		r.raft.ReadIndex(question)
		r.drain()
	}
	for len(s.waiting) > 0 && r.proven() && s.waiting[0].index != 0 && s.waiting[0].index <= r.machine.applied {
		s.waiting[0].done()
		s.waiting = s.waiting[1:]
	}
}
