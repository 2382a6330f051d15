package origin

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/indexguard"
)

// indexesDirName has what the guard keeps of the head's indexes.
const indexesDirName = "indexes"

// warmInterval bounds how much of the head's indexes a new leader has yet to read.
const warmInterval = 30 * time.Second

func (r *replica) indexSource() indexguard.Source {
	objects := r.store
	return indexguard.Source{Nodes: objects.Nodes(), Files: filecheck.Uploaded{Store: objects}, Withdrawn: func(file manifest.Entry) bool {
		ref, _ := file.Ref()
		return objects.Withdrawn(ref)
	}}
}

// keepIndexesWarm reads the head's indexes on every node, so that the first publish after an election need not.
func (r *replica) keepIndexesWarm(ctx context.Context) {
	source := r.indexSource()
	delay.Every(ctx, warmInterval, func() {
		if root, release, err := r.store.Acquire(r.head().Version); err == nil {
			defer release()
			r.noteUndated(root.Version)
			_ = r.indexes.Warm(ctx, source, root.Tree) // a publish that needs them meets the same error
		}
	})
}
