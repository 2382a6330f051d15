package uplink

import (
	"math/bits"
	"time"
)

// The kernel would take megabytes for each socket. They count against a cap on the server's memory,
// and can no longer be held back for more urgent traffic. But each time that a socket is topped up
// costs as much CPU as sending 100 kB. So a socket gets its part of sharedUnsent, or if that is more,
// what it sends in about a fifth of a second, within its part of [Options.Unsent].
const (
	sharedUnsent = 8 << 20
	minUnsent    = 4 << 10
	// overshoot is how far the kernel lets any socket pass its limit, to fill a buffer.
	overshoot = 64 << 10
	// halfLife is how soon a flow forgets half of what it has sent.
	halfLife = 500 * time.Millisecond
)

// unsentLimit bounds what a socket has taken and not yet sent.
type unsentLimit struct {
	wanted int
	// ration, unless 0, is all that may be written each time that the socket has sent most of what it has.
	ration int
	spent  int   // of the ration
	set    int   // on the socket
	recent int64 // bytes written lately
	halved time.Time
	pinned bool // by [Flow.AwaitSent]
}

// fitUnsent revises the socket's limit before a write.
func (f *Flow) fitUnsent(write int, now time.Time) {
	u := &f.unsent
	if u.pinned {
		return
	}
	if halvings := now.Sub(u.halved) / halfLife; halvings > 0 {
		u.recent >>= halvings
		u.halved = now
	}
	busy := f.link.flows.allBusy()
	earned := int(min(u.recent/4, int64(f.link.Unsent/(busy+1)), sharedUnsent))
	u.wanted = max(sharedUnsent>>bits.Len(uint(busy)), earned, minUnsent)
	if u.ration = f.ration(); u.ration > 0 {
		u.wanted = minUnsent
	}
	// Most connections never send that much, and are spared the system call.
	reachable := f.written.Load()+uint64(write) > uint64(u.wanted)
	if reachable && (u.wanted < u.set*2/3 || u.wanted > u.set*3/2) {
		u.set = u.wanted
		LimitUnsent(f.Conn, u.set)
	}
}

// ration is 0 unless the flow is among so many readers that their overshoot would pass [Options.Unsent].
// A socket holds under two thirds of its ration on average. See journal/bugs/sockets-pass-a-small-mirrors-memory.md.
func (f *Flow) ration() int {
	share := f.link.Unsent / int(f.link.flows.busy[Reading].Load()+1) * 3 / 2
	if f.sending.class != Reading || f.link.Unsent == 0 || share >= overshoot || !f.CanWriteFrom() {
		return 0
	}
	return max(share-minUnsent/2, minWrite)
}

// awaitRation returns how many of some bytes may be written, once that is any.
func (f *Flow) awaitRation(want int) (int, error) {
	if f.unsent.ration == 0 {
		return want, nil
	}
	if f.isRationSpent(want) {
		if err := socketOf(f.Conn).Write(isWritable); err != nil {
			return 0, err
		}
		f.unsent.spent = 0
	}
	return min(want, f.unsent.ration-f.unsent.spent), nil
}

func (f *Flow) isRationSpent(want int) bool {
	return f.unsent.ration-f.unsent.spent < min(want, f.unsent.ration/2)
}

// stretchesFor reports whether a socket that is down to half of its limit should go over it for a write. The client must
// take that much in under half a second. Sockets then still hold less in all than a full server's, with their overshoot.
func (u *unsentLimit) stretchesFor(write int) bool {
	return write > max(u.wanted/2, overshoot) && write <= 3*u.wanted && int64(write) <= u.recent/2
}

// AwaitSent returns once the socket has sent nearly all that it has taken, or at the write deadline.
// The socket takes little from then on, so it is for a response with which the connection ends.
func (f *Flow) AwaitSent() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.unsent.pinned {
		f.unsent = unsentLimit{wanted: overshoot, set: minWrite, pinned: true}
		LimitUnsent(f.Conn, minWrite)
	}
	if socket := socketOf(f.Conn); socket != nil {
		_ = socket.Write(isWritable) // the next write meets any error
	}
}
