package feed

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// maxBatch is the most shreds in one write. It saves system calls while the queue is long.
	maxBatch = 4
	// maxBatching is how many lanes may hold a batch, so that stalled ones hold little memory.
	maxBatching = 64
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// A batch is what a lane sends in one write.
type batch struct {
	of     *delivery
	note   trust.SignedBundle
	shreds [][]byte
	due    time.Time
}

// Serve runs one lane of a subscription, until ctx ends, send fails or the hub is no longer fed.
// It gives send whole frames, valid during the call. That should
// return only once they have left, so that a stalled lane holds back little.
func (h *Hub) Serve(ctx context.Context, asked wire.Subscription, send func(frames []byte) error) error {
	s := h.join(asked)
	defer h.leave(s)
	alive := time.NewTimer(0)
	defer alive.Stop()
	var announced trust.Bundle // in the lane's last note
	defer s.wake()             // or the others might miss what woke this one
	for h.Fed() || h.hasWork(s) {
		var err error
		select {
		case <-ctx.Done():
			return nil
		case <-alive.C:
			alive.Reset(wire.PushEvery)
			err = send(wire.AppendFrame(nil, wire.FrameAlive, nil))
		case <-s.ready:
			err = h.sendBatch(ctx, s, &announced, send)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *Hub) hasWork(s *subscription) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return s.next() != nil
}

func (h *Hub) join(asked wire.Subscription) *subscription {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.subscriptions[asked.ID]
	if s == nil {
		s = &subscription{Subscription: asked, ready: make(chan struct{}, 1)}
		h.subscriptions[asked.ID] = s
		for _, b := range h.bundles {
			if b.Version > asked.After {
				s.begin(b, h.leading.Load())
			}
		}
	}
	s.lanes++
	return s
}

func (h *Hub) leave(s *subscription) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.lanes--; s.lanes == 0 {
		delete(h.subscriptions, s.ID)
	}
}

func (h *Hub) sendBatch(ctx context.Context, s *subscription, announced *trust.Bundle, send func([]byte) error) error {
	defer h.writing.Add(-1)
	b, found := h.take(s, h.writing.Add(1) <= maxBatching)
	if !found {
		return nil
	}
	if wait := time.Until(b.due); wait > 0 && !delay.For(ctx, wait) {
		return nil
	}
	if h.Void(b.note.Bundle) {
		h.dropID(b.note.ID())
		return nil
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	frames := (*buffer)[:0]
	if *announced != b.note.Bundle {
		*announced = b.note.Bundle
		frames = wire.AppendFrame(frames, wire.FrameNote, b.note.Note)
	}
	for _, shred := range b.shreds {
		frames = wire.AppendFrame(frames, wire.FrameShred, shred)
	}
	*buffer = frames
	if err := send(frames); err != nil {
		return err
	}
	h.countSent(b)
	return nil
}

func (h *Hub) countSent(b batch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	b.of.usedAt = time.Now()
	b.of.sent += int64(len(b.shreds))
	b.of.passed.Store(max(b.of.passed.Load(), b.of.sent))
}

func (h *Hub) take(s *subscription, several bool) (_ batch, found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	d := s.next()
	if d == nil {
		return batch{}, false
	}
	d.notes = max(d.notes-1, 0)
	count := min(len(d.queue), 1)
	if several {
		count = min(count+len(d.queue)/(2*s.lanes), maxBatch)
	}
	b := batch{of: d, note: d.Note(), due: s.pace(count*d.Shreds.ShredSize(), time.Now())}
	for range count {
		b.shreds = append(b.shreds, d.take())
	}
	if s.next() != nil {
		s.wake()
	}
	return b, true
}
