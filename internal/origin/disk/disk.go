// Package disk watches the health of the disk under an origin node's store:
// whether it has room, has lately failed, is slow or has stopped answering. The origin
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

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/store"
)

const (
	probeEvery = time.Second
	// A disk is stalled once a probe has taken stalledAfter, and hung at hungAfter.
	stalledAfter = 2 * time.Second
	hungAfter    = 10 * time.Second
	// A disk is slow once each of the last few probes has taken slowFrom, at which a publish
	// takes about 5 s. It is fast while each has taken less than fastBelow.
	slowFrom     = 750 * time.Millisecond
	fastBelow    = slowFrom / 4
	recentProbes = 4
	// A recount of longRecount objects takes longer than a change of leader.
	longRecount = 50_000
	// fetchFailureLasts is longer than the log waits to try an entry's fetch again.
	fetchFailureLasts = 1500 * time.Millisecond
)

var (
	// ErrHung describes a disk that has not answered a probe.
	ErrHung = fmt.Errorf("one read or write of the store has taken over %v: its disk hangs", hungAfter)
	// ErrRecounting describes a store that has stalled a probe by its own work, which may take minutes.
	ErrRecounting = errors.New("the store takes no writes while its index is recounted or rebuilt")
	// ErrSlow describes one that is late with every answer.
	ErrSlow = fmt.Errorf("each write to the store takes over %v", slowFrom)
)

// IsFault reports whether err comes from a full or failing disk.
func IsFault(err error) bool {
	return IsDamagedIndex(err) || isAny(err, store.ErrFull, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS)
}

// IsDamagedIndex reports whether err is a fault that the store mends by itself, if its disk works.
func IsDamagedIndex(err error) bool { return isAny(err, store.ErrIndexDamaged, store.ErrRebuilding) }

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// Health is what a node knows of its disk. It is safe for concurrent use.
type Health struct {
	fs  *watchedFS
	dir string

	probed       atomic.Pointer[store.Store] // nil before the first probe
	probeBegan   atomic.Pointer[time.Time]   // nil unless a probe is under way
	probes       atomic.Pointer[probes]
	uploadFailed atomic.Pointer[time.Time] // when the disk last failed an upload
	fetchFailed  atomic.Pointer[time.Time] // when it failed a log entry's fetch; nil once one succeeds

	makeWay atomic.Pointer[func(context.Context)] // see [Health.BeforeLongRecount]
}

// probes are the results of those that have ended.
type probes struct {
	took [recentProbes]time.Duration // the latest first
	err  error                       // of the latest, unless the disk was merely full
}

// New returns the health of the disk that holds dir.
func New(fs store.FS, dir string) *Health {
	h := &Health{fs: newWatchedFS(fs), dir: dir}
	h.probes.Store(new(probes))
	return h
}

// FS returns the file system for the store, through which Health sees its reads.
func (h *Health) FS() store.FS { return h.fs }

// Free returns the bytes that the file system has left.
func (h *Health) Free() (uint64, error) { return h.fs.Free(h.dir) }

// Room is Free for a disk that works. It is 0 for one that is stalled or failing,
// can't store a log entry's objects, or has failed an upload within backoff.
func (h *Health) Room(backoff time.Duration) (uint64, error) {
	failing := h.Stalled() || h.probes.Load().err != nil
	if failing || within(backoff, h.uploadFailed.Load()) || within(fetchFailureLasts, h.fetchFailed.Load()) {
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
func (h *Health) Stalled() bool { return h.probingFor() > stalledAfter }

func (h *Health) probingFor() time.Duration {
	if began := h.probeBegan.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

// Fast reports whether the disk has lately answered every probe promptly.
func (h *Health) Fast() bool {
	return max(h.probingFor(), slices.Max(h.probes.Load().took[:])) < fastBelow
}

// Problem returns nil, or says that the disk is hung, failing or slow.
func (h *Health) Problem() error {
	last := h.probes.Load()
	switch {
	case h.Stalled() && h.probed.Load().IsRecounting():
		return ErrRecounting
	case h.probingFor() >= hungAfter:
		return ErrHung
	case last.err != nil:
		return last.err
	case slices.Min(last.took[:]) >= slowFrom:
		return ErrSlow
	}
	return nil
}

// Watch probes the disk now and then, until ctx ends. A probe is a small durable write, and
// a wait for the reads under way. A large sync shows no sign of life until it is over, but a
// probe beside it does.
func (h *Health) Watch(ctx context.Context, s *store.Store) {
	s.BeforeRecount(h.beforeRecount)
	for delay.For(ctx, probeEvery) {
		h.probe(s)
	}
}

// BeforeLongRecount has makeWay called before one holds up the store's writes.
func (h *Health) BeforeLongRecount(makeWay func(context.Context)) { h.makeWay.Store(&makeWay) }

func (h *Health) beforeRecount(ctx context.Context, objects int64) {
	if makeWay := h.makeWay.Load(); makeWay != nil && objects >= longRecount {
		(*makeWay)(ctx)
	}
}

func (h *Health) probe(s *store.Store) {
	began := time.Now()
	h.probed.Store(s)
	h.probeBegan.Store(&began)
	defer h.probeBegan.Store(nil)
	var result probes
	err := s.SetMeta("probe", fmt.Append(nil, began.Unix()))
	if !errors.Is(err, store.ErrFull) || errors.Is(err, syscall.EROFS) {
		result.err = err
	}
	h.fs.awaitReads()
	result.took[0] = time.Since(began)
	copy(result.took[1:], h.probes.Load().took[:])
	h.probes.Store(&result)
}
