package origin

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/protocol/control"
)

// unfold lists the changes beneath the directories that the request renames or copies,
// which a publisher leaves out as "folds". It reads them from the present head. They
// stay the same if the head then moves, and are checked like any others.
func (p *publication) unfold(ctx context.Context) error {
	if len(p.Folding.Folds) > control.MaxFolds {
		return fail.As(fail.ErrUsage, "the request has %d folds; the limit is %d", len(p.Folding.Folds), control.MaxFolds)
	}
	defer p.activity.begin()()
	root, err := p.acquire(ctx, p.replica.head().Version)
	if err != nil {
		return err
	}
	head := manifest.Tree{Nodes: commit.Retained(p.replica.store.Nodes()), Root: root.Tree}
	listed := p.changes
	p.changes = func(ctx context.Context) changeSeq { return p.Folding.Unfold(ctx, head, listed(ctx)) }

	digest, err := control.DigestChanges(p.changes(ctx))
	if err != nil {
		return err
	}
	if digest != p.Folding.Digest {
		return fail.As(control.ErrIncomplete, "a directory that the request renames or copies has changed; send its changes in full")
	}
	return nil
}
