package uplink

import (
	"context"
	"net"
	"time"
)

// resetCheck is how often a connection that can't be read any more is checked for a reset.
const resetCheck = 250 * time.Millisecond

// hangUp tells a client that has gone from one that has closed only its sending half, and
// still reads. Both end their stream, but the first answers a further byte with a reset.
type hangUp struct {
	// present ends once the client has gone, or the flow is closed. sending ends with it, or with the client's stream.
	present, sending       context.Context
	endPresent, endSending context.CancelFunc
	probed                 bool // under Flow.mu
}

func newHangUp() (h hangUp) {
	h.present, h.endPresent = context.WithCancel(context.Background())
	h.sending, h.endSending = context.WithCancel(h.present)
	return h
}

// interruption ends a wait for a turn. [hangUp.probe] must follow.
func (h *hangUp) interruption() <-chan struct{} {
	if h.probed {
		return h.present.Done()
	}
	return h.sending.Done()
}

// probe allows one byte out of turn, unless the client is known to have gone.
func (h *hangUp) probe() (int, error) {
	if h.present.Err() != nil {
		return 0, net.ErrClosed
	}
	h.probed = true
	return 1, nil
}

// Context ends once the client has gone, or the flow is closed.
func (f *Flow) Context() context.Context { return f.hangUp.present }

// Abandon says that the client has gone, so that its response waits for no more turns.
func (f *Flow) Abandon() { f.hangUp.endPresent() }

// NoteEOF says that the client's stream has ended. The flow is abandoned once a reset follows.
func (f *Flow) NoteEOF() {
	if f.hangUp.sending.Err() == nil {
		f.watchForReset()
		f.hangUp.endSending()
	}
}

func (f *Flow) watchForReset() {
	if state, ok := readTCPState(f.Conn); ok && !state.ended {
		time.AfterFunc(resetCheck, f.watchForReset)
		return
	}
	f.Abandon()
}
