// Package disk watches the health of the disk under an origin node's store:
// whether it has room, has lately failed, or has stopped answering. The origin
// uses that to move the lead to a node that can take publishes.
package disk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/store"
)

const (
	probeEvery = time.Second
	// A disk is stalled once a probe has taken stalledAfter, and hung at hungAfter.
	stalledAfter = 2 * time.Second
	hungAfter    = 10 * time.Second
	// fetchFailureLasts is longer than the log waits to try an entry's fetch again.
	fetchFailureLasts = 1500 * time.Millisecond
)

// ErrHung describes a disk that has not answered a probe.
var ErrHung = fmt.Errorf("one write to the store has taken over %v", hungAfter)

// IsFault reports whether err comes from a full or failing disk.
func IsFault(err error) bool {
	faults := []error{store.ErrFull, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS}
	return slices.ContainsFunc(faults, func(fault error) bool { return errors.Is(err, fault) })
}

// Health is what a node knows of its disk. It is safe for concurrent use.
type Health struct {
	fs  store.FS
	dir string

	probeBegan   atomic.Pointer[time.Time] // nil unless a probe is under way
	uploadFailed atomic.Pointer[time.Time] // when the disk last failed an upload
	fetchFailed  atomic.Pointer[time.Time] // when it failed a log entry's fetch; nil once one succeeds
}

// New returns the health of the disk that holds dir.
func New(fs store.FS, dir string) *Health { return &Health{fs: fs, dir: dir} }

// Free returns the bytes that the file system has left.
func (h *Health) Free() (uint64, error) { return h.fs.Free(h.dir) }

// Room is Free for a disk that works. It is 0 for one that is stalled, can't
// store a log entry's objects, or has failed an upload within backoff.
func (h *Health) Room(backoff time.Duration) (uint64, error) {
	if h.Stalled() || within(backoff, h.uploadFailed.Load()) || within(fetchFailureLasts, h.fetchFailed.Load()) {
		return 0, nil
	}
	return h.Free()
}

func within(limit time.Duration, of *time.Time) bool { return of != nil && time.Since(*of) < limit }

// NoteUploadFailure records that the disk has just failed an upload.
func (h *Health) NoteUploadFailure() { h.uploadFailed.Store(new(time.Now())) }

// NoteFetch records how the fetch of a log entry's objects ended.
func (h *Health) NoteFetch(err error) {
	if IsFault(err) {
		h.fetchFailed.Store(new(time.Now()))
	} else if err == nil {
		h.fetchFailed.Store(nil)
	}
}

// Stalled reports whether the disk has stopped working, as opposed to having much to do.
func (h *Health) Stalled() bool {
	began := h.probeBegan.Load()
	return began != nil && time.Since(*began) > stalledAfter
}

// Watch probes the disk with a small durable write now and then, until ctx ends.
// A large sync shows no sign of life until it is over, but a probe beside it does.
//
// It probes only while inUse reports true. While the disk is hung it calls onHung
// again and again, with a context that ends when the disk answers.
func (h *Health) Watch(ctx context.Context, s *store.Store, inUse func() bool, onHung func(context.Context)) {
	for delay.For(ctx, probeEvery) {
		if inUse() {
			h.probe(ctx, s, onHung)
		}
	}
}

func (h *Health) probe(ctx context.Context, s *store.Store, onHung func(context.Context)) {
	h.probeBegan.Store(new(time.Now()))
	defer h.probeBegan.Store(nil)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wait := hungAfter; delay.For(ctx, wait); wait = probeEvery {
			onHung(ctx)
		}
	}()
	_ = s.SetMeta("probe", fmt.Append(nil, time.Now().Unix())) // a failure is an answer too
}
