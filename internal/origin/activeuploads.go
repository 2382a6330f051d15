package origin

import (
	"context"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
)

// These bound the memory that abandoned uploads hold. Past them, the upload that has been
// quiet longest loses its head start, but none of its objects.
const (
	maxForwarded = 1024
	maxPrehashed = 32
)

// activeUploads forwards uploads to the followers and hashes them while they arrive, during one term as leader.
// That only saves time: the publish does whatever is left.
type activeUploads struct {
	leases     *lease.Table
	replicator *replication.Leader
	forwarders *headStarts[*replication.Forwarder]
	prehashers *headStarts[*filecheck.Prehasher]
}

func newActiveUploads(term context.Context, leases *lease.Table, replicator *replication.Leader, checker *filecheck.Checker) *activeUploads {
	return &activeUploads{
		leases: leases, replicator: replicator,
		forwarders: newHeadStarts(term, maxForwarded, func(ctx context.Context, name string) *replication.Forwarder {
			if _, request, _ := strings.Cut(name, "/"); state.IsForStage(request) {
				return replicator.NewStagedForwarder(term, ctx, name)
			}
			return replicator.NewForwarder(term, ctx, name)
		}),
		prehashers: newHeadStarts(term, maxPrehashed, func(ctx context.Context, _ string) *filecheck.Prehasher {
			return checker.NewPrehasher(ctx, replicator.Go)
		}),
	}
}

// remove stops the work on an upload.
func (a *activeUploads) remove(name string) {
	a.forwarders.byName.Remove(name)
	a.prehashers.byName.Remove(name)
}

// prune removes the uploads that have been dropped or abandoned.
func (a *activeUploads) prune() {
	for _, name := range append(a.forwarders.byName.Keys(), a.prehashers.byName.Keys()...) {
		if !a.leases.Unfinished(name) {
			a.remove(name)
		}
	}
}

// headStarts holds the forwarders or the prehashers of active uploads, by [lease.UploadName].
type headStarts[T any] struct {
	term  context.Context
	start func(ctx context.Context, name string) T

	adding sync.Mutex
	byName *lru.Cache[string, headStart[T]]
}

type headStart[T any] struct {
	work T
	stop context.CancelFunc
}

func newHeadStarts[T any](term context.Context, limit int, start func(context.Context, string) T) *headStarts[T] {
	byName, _ := lru.NewWithEvict(limit, func(_ string, h headStart[T]) { h.stop() }) // fails only for a size below 1
	return &headStarts[T]{term: term, start: start, byName: byName}
}

// get returns the work on an upload, and starts it if need be.
func (h *headStarts[T]) get(name string) T {
	h.adding.Lock()
	defer h.adding.Unlock()
	if begun, active := h.byName.Get(name); active {
		return begun.work
	}
	ctx, stop := context.WithCancel(h.term)
	work := h.start(ctx, name)
	h.byName.Add(name, headStart[T]{work, stop})
	return work
}
