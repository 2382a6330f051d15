package origin

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/replication"
)

// maxActiveUploads bounds the memory that abandoned uploads hold. Past it, the upload
// that has been quiet longest loses its head start, but none of its objects.
const maxActiveUploads = 32

// An activeUpload is the work that a leader does on an upload while it arrives.
// All of it is a head start: the publish does whatever is left.
type activeUpload struct {
	name      string // see [lease.UploadName]
	forwarder *replication.Forwarder
	prehasher *filecheck.Prehasher
	stop      context.CancelFunc
}

// activeUploads are those of one term as leader.
type activeUploads struct {
	term       context.Context // ends when the node stops leading
	leases     *lease.Table
	replicator *replication.Leader
	checker    *filecheck.Checker

	adding sync.Mutex
	byName *lru.Cache[string, *activeUpload]
}

func newActiveUploads(term context.Context, leases *lease.Table, replicator *replication.Leader, checker *filecheck.Checker) *activeUploads {
	onEvict := func(_ string, upload *activeUpload) { upload.stop() }
	byName, _ := lru.NewWithEvict(maxActiveUploads, onEvict) // fails only for a size below 1
	return &activeUploads{term: term, leases: leases, replicator: replicator, checker: checker, byName: byName}
}

// get returns the named upload, and starts it if it is not active.
func (a *activeUploads) get(name string) *activeUpload {
	a.adding.Lock()
	defer a.adding.Unlock()
	if upload, active := a.byName.Get(name); active {
		return upload
	}
	ctx, stop := context.WithCancel(a.term)
	upload := &activeUpload{
		name:      name,
		forwarder: a.replicator.NewForwarder(a.term, ctx, name),
		prehasher: a.checker.NewPrehasher(ctx, a.replicator.Go),
		stop:      stop,
	}
	a.byName.Add(name, upload)
	return upload
}

// remove stops the work on an upload.
func (a *activeUploads) remove(name string) { a.byName.Remove(name) }

// prune removes the uploads that have been dropped or abandoned, and names the others.
func (a *activeUploads) prune() (left []string) {
	for _, name := range a.byName.Keys() {
		if a.leases.Unfinished(name) {
			left = append(left, name)
		} else {
			a.remove(name)
		}
	}
	return left
}
