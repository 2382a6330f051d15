package mirror

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// maxReplaced bounds the files that are put off, at about 60 bytes each.
const maxReplaced = 1 << 16

// replaced holds the files that are in a first copy's target, but no longer in the newest version. The sync
// fetches them last. Until then all that it fetches serves both versions, so the mirror can finish whichever
// needs less.
type replaced struct {
	files atomic.Pointer[map[object.ID]bool]
	by    object.ID // the newer tree, whose nodes are held
	next  time.Time // when to look again, at the soonest
}

func (r *replaced) has(id object.ID) bool {
	files := r.files.Load()
	return files != nil && (*files)[id]
}

// noteReplaced compares a first copy's target with a newer tree.
func (f *follower) noteReplaced(ctx context.Context, t *syncJob, newer object.ID) {
	r := &t.replaced
	start := time.Now()
	if f.version() > 0 {
		r.files.Store(nil)
		return
	}
	if newer.IsZero() || (newer == r.by && r.files.Load() != nil) || start.Before(r.next) {
		return
	}
	defer func() { r.next = time.Now().Add(scanShare * time.Since(start)) }()
	files := map[object.ID]bool{}
	for change, err := range manifest.Diff(ctx, f.store.Nodes(), t.target.Tree, newer) {
		if err != nil {
			return // the next announcement or scan brings the missing node
		}
		if old, _ := change.Old.Ref(); change.Old.Kind == manifest.File && change.Old.Sum != change.New.Sum {
			files[old.ID] = true
			if len(files) == maxReplaced {
				break
			}
		}
	}
	r.files.Store(&files)
	r.by = newer
}
