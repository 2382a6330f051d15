package publish

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
)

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
		for c, err := range sent {
			if err == nil {
				c.Old, err = head.Lookup(ctx, c.Path)
			}
			if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
				err = nil
			}
			if (err != nil || !c.Old.Same(c.New)) && !yield(c, err) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	return p.Report(outcome)
}
