package serve

import (
	"sync"
	"time"

	"github.com/harborline/slipway/internal/serve/uplink"
)

// sharedBodies bounds the memory of bodies that many responses send at once. Each
// counts once, for as long as any response has it.
type sharedBodies struct {
	mu      sync.Mutex
	room    int
	senders map[*byte]int // by a body's first byte
}

func newSharedBodies(room int) *sharedBodies {
	return &sharedBodies{room: room, senders: map[*byte]int{}}
}

// reserve reports whether there is room for a body. If so, the caller must release it.
func (s *sharedBodies) reserve(body []byte) bool {
	if len(body) == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.senders[&body[0]] == 0 {
		if cap(body) > s.room {
			return false
		}
		s.room -= cap(body)
	}
	s.senders[&body[0]]++
	return true
}

// hold is reserve for a body that must be sent. If readers who never finish are keeping
// earlier ones, this reply gets a time limit, so that it can't join them.
func (s *sharedBodies) hold(body []byte, w *reply) (release func()) {
	if s.reserve(body) {
		return func() { s.release(body) }
	}
	if w.conn == nil {
		return func() {}
	}
	limit := time.AfterFunc(uplink.WritePatience, w.conn.Reset)
	return func() { limit.Stop() }
}

func (s *sharedBodies) release(body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.senders[&body[0]]--
	if s.senders[&body[0]] == 0 {
		delete(s.senders, &body[0])
		s.room += cap(body)
	}
}
