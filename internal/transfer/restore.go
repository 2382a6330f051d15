package transfer

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// restoreLease keeps the objects of restored files until the store has given them to their entries.
const restoreLease = "restored files"

// Restore fetches the files that were taken down and have been published anew, and gives them back to their old entries.
// Until it succeeds the store's versions are whole without them. coming are trees that it is about to hold.
func Restore(ctx context.Context, s *store.Store, p Source, coming ...object.ID) (failures error) {
	for file, wanted := range s.MissedFiles(ctx, coming...) {
		if err := s.Lease(restoreLease); err != nil {
			return err
		}
		err := FetchRestored(ctx, s, p, wanted.Objects(file))
		if err == nil {
			err = s.Restore(file)
		}
		failures = errors.Join(failures, err)
	}
	if slices.Contains(s.Leases(), restoreLease) {
		failures = errors.Join(failures, s.Release(restoreLease))
	}
	return failures
}

// FetchRestored fetches such a file's objects. The caller holds a lease.
func FetchRestored(ctx context.Context, s *store.Store, p Source, due []manifest.Ref) error {
	const batch = 64 // few, since a version's transfer may be bringing the same
	for len(due) > 0 {
		some := due[:min(batch, len(due))]
		due = due[len(some):]
		if err := fetchLacking(ctx, s, p, some); err != nil {
			return err
		}
		for _, ref := range some {
			if !ref.Node {
				continue
			}
			node, err := s.Nodes().Load(ctx, ref.ID)
			if err != nil {
				return err
			}
			due = slices.AppendSeq(due, node.Refs())
		}
	}
	return s.Sync()
}

func fetchLacking(ctx context.Context, s *store.Store, p Source, refs []manifest.Ref) error {
	var ids []object.ID
	for _, ref := range refs {
		if held, _ := s.Has(ref.ID); !held && !slices.Contains(ids, ref.ID) { // the put meets any error again
			ids = append(ids, ref.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return p.Stream(ctx, fetch.Batch{Items: fetch.Unsized(ids...)}, s.Put)
}
