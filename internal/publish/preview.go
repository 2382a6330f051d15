package publish

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
)

// Each node that a lookup lacks costs a round trip. Neighbours share theirs, so
// a goroutine takes a run of them.
const lookupsAtOnce, lookupWindow = 32, 4096

// preview shows a dry run's changes as they would fall on the head: with what
// each would really replace, and without those that would do nothing.
func (p *Publisher) preview(ctx context.Context, outcome control.Outcome, sent changes) error {
	var head manifest.Tree
	if outcome.Version != 0 {
		s, err := p.Reader.At(ctx, outcome.Version)
		if err != nil {
			return err
		}
		defer s.Close()
		head = s.Tree()
	}
	err := p.Preview(func(yield func(manifest.Change, error) bool) {
		window := make([]manifest.Change, 0, lookupWindow)
		flush := func(err error) bool {
			if err = cmp.Or(err, lookUpOld(ctx, head, window)); err != nil {
				yield(manifest.Change{}, err)
				return false
			}
			for _, c := range window {
				if !c.Old.Same(c.New) && !yield(c, nil) {
					return false
				}
			}
			window = window[:0]
			return true
		}
		for c, err := range sent {
			if window = append(window, c); (err != nil || len(window) == cap(window)) && !flush(err) {
				return
			}
		}
		flush(nil)
	})
	if err != nil {
		return err
	}
	return p.Report(outcome)
}

// lookUpOld sets each change's Old to what the tree holds.
func lookUpOld(ctx context.Context, tree manifest.Tree, changes []manifest.Change) error {
	lookups, ctx := errgroup.WithContext(ctx)
	for run := range slices.Chunk(changes, len(changes)/lookupsAtOnce+1) {
		lookups.Go(func() (err error) {
			for i := 0; i < len(run) && err == nil; i++ {
				run[i].Old, err = tree.Lookup(ctx, run[i].Path)
				if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
					err = nil
				}
			}
			return err
		})
	}
	return lookups.Wait()
}
