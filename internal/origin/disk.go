package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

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
	// refusalLasts is longer than the log waits to try an entry's fetch again.
	refusalLasts = 1500 * time.Millisecond
	// spareRoom is what a successor needs beyond the upload that failed.
	spareRoom = 4 << 20
)

// diskHealth is what a node knows of the disk under its store.
type diskHealth struct {
	fs        store.FS
	probing   atomic.Pointer[time.Time] // since when, if a probe is under way
	failedAt  atomic.Pointer[time.Time] // when it last failed an upload
	refusedAt atomic.Pointer[time.Time] // when it failed the last entry's fetch, if it did
}

// noteFetch records how the fetch for an entry ended.
func (d *diskHealth) noteFetch(err error) {
	if isDiskFault(err) {
		d.refusedAt.Store(new(time.Now()))
	} else if err == nil {
		d.refusedAt.Store(nil)
	}
}

func within(limit time.Duration, of *time.Time) bool { return of != nil && time.Since(*of) < limit }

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
	if n.disk.stalled() || within(distrustFor, n.disk.failedAt.Load()) || within(refusalLasts, n.disk.refusedAt.Load()) {
		return 0, nil
	}
	return n.disk.fs.Free(n.dir)
}

// escalate returns the error of a call for the named upload. If that is the
// disk's fault and other members could do the work, it sends the caller to them.
func (n *node) escalate(ctx context.Context, upload string, err error) error {
	if !isDiskFault(err) {
		return err
	}
	n.disk.failedAt.Store(new(time.Now()))
	_, received := n.leases.receive(upload, 0)
	n.leases.makeRoom(upload)
	if n.giveWay(ctx, err, received) {
		return n.elsewhere(err)
	}
	return err
}

func isDiskFault(err error) bool {
	faults := []error{store.ErrFull, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS}
	return slices.ContainsFunc(faults, func(fault error) bool { return errors.Is(err, fault) })
}
