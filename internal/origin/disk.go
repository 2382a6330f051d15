package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/store"
)

// roomCall asks a member how many bytes its disk can take.
const roomCall control.Call[control.None, uint64] = "/v1/peer/room"

const (
	probeEvery = time.Second
	// A disk is stalled once a probe has taken stalledAfter, and hung at hungAfter.
	stalledAfter = 2 * time.Second
	hungAfter    = 10 * time.Second
	// spareRoom is what a successor needs beyond the upload that failed.
	spareRoom = 4 << 20
)

// diskHealth is what a node knows of the disk under its store.
type diskHealth struct {
	fs       vfs.FS
	probing  atomic.Pointer[time.Time] // since when, if a probe is under way
	failedAt atomic.Pointer[time.Time]
}

// stalled reports whether work on the disk has stopped, as opposed to being long.
func (d *diskHealth) stalled() bool {
	since := d.probing.Load()
	return since != nil && time.Since(*since) > stalledAfter
}

// watchDisk makes a small durable write now and then while the store is in use,
// since a large sync shows no sign of life until it ends.
func (n *node) watchDisk(ctx context.Context) {
	for delay.For(ctx, probeEvery) {
		if !n.leases.inUse() {
			continue
		}
		n.disk.probing.Store(new(time.Now()))
		probe, answered := context.WithCancel(ctx)
		go func() {
			for wait := hungAfter; delay.For(probe, wait); wait = probeEvery {
				n.giveWay(probe, errHungDisk, 0)
			}
		}()
		_ = n.store.SetMeta("probe", fmt.Append(nil, time.Now().Unix())) // a failure is an answer too
		answered()
		n.disk.probing.Store(nil)
	}
}

var errHungDisk = fmt.Errorf("one write to the store has taken over %v", hungAfter)

// room claims none for a while after a failure. So if every disk is bad, the
// lead stays put for long enough that time is counted and versions expire.
func (n *node) room(context.Context, control.Caller, control.None) (uint64, error) {
	distrustFor := 2*n.tickEvery() + peerTimeout
	if failed := n.disk.failedAt.Load(); n.disk.stalled() || failed != nil && time.Since(*failed) < distrustFor {
		return 0, nil
	}
	usage, err := n.disk.fs.GetDiskUsage(n.dir)
	return usage.AvailBytes, err
}

// escalate returns the error of a call for the named upload. If that is the
// disk's fault and other members could do the work, it sends the caller to them.
func (n *node) escalate(ctx context.Context, upload string, err error) error {
	if !slices.ContainsFunc(diskFaults, func(fault error) bool { return errors.Is(err, fault) }) {
		return err
	}
	n.disk.failedAt.Store(new(time.Now()))
	received := n.leases.receive(upload, 0)
	n.leases.drop(upload) // don't let what can't land keep smaller publishes out
	if n.giveWay(ctx, err, received) {
		return n.elsewhere(err)
	}
	return err
}

var diskFaults = []error{store.ErrFull, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS}

// giveWay resigns the lead if the other members are a majority with room for
// more than this node received, and reports whether it no longer leads. So an
// upload that fits nowhere is refused, and deposes nobody.
func (n *node) giveWay(ctx context.Context, why error, received uint64) bool {
	standing := n.raft.Status()
	if !standing.Leading {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fits := make(chan bool, len(standing.Members))
	voters, asked := 0, 0
	for _, m := range standing.Members {
		if m.Voter {
			voters++
		}
		if m.Voter && m.Proven && m.ID != n.config.ID {
			asked++
			go func() {
				room, err := roomCall.Do(ctx, n.peers.client(m.Member), control.None{})
				fits <- err == nil && room > received+received/8+spareRoom
			}()
		}
	}
	if !awaitCount(fits, asked, voters/2+1) {
		return false
	}
	n.log.Warn("giving up the lead, as this disk can't take publishes and the others' can", "error", why)
	n.raft.Yield()
	return true
}

// awaitCount reports whether enough of some answers are yes, as soon as they are.
func awaitCount(answers <-chan bool, asked, needed int) bool {
	for ; needed > 0 && asked > 0; asked-- {
		if <-answers {
			needed--
		}
	}
	return needed == 0
}
