package redirector

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/trust"
)

// recordReplaced puts on record the files that each new version replaces, until ctx ends.
// Another redirector may have given them, though nobody asked this one.
func (r *Redirector) recordReplaced(ctx context.Context) {
	var last trust.SignedRoot
	for ctx.Err() == nil {
		t := r.table.Load()
		if t.version() > last.Version {
			err := r.recordChanges(ctx, last, t)
			if err == nil || errors.Is(err, fail.ErrExpired) {
				last = t.session.Root()
			}
		}
		select {
		case <-t.replaced:
		case <-ctx.Done():
		}
	}
}

func (r *Redirector) recordChanges(ctx context.Context, from trust.SignedRoot, to *table) error {
	if from.Version == 0 {
		return nil
	}
	old, err := r.reader.At(ctx, from.Version)
	if err != nil {
		return err
	}
	defer old.Close()
	for change, err := range old.DiffTrees(ctx, from.Tree, to.session.Root().Tree) {
		if err != nil {
			return err
		}
		if change.Old.Kind == manifest.Absent {
			continue
		}
		if _, _, err := r.record(ctx, old, change.Path); err != nil && !errors.Is(err, errNoSuchFile) {
			return err
		}
	}
	return nil
}
