package publish

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/pathlist"
	"github.com/harborline/slipway/internal/workcopy"
)

// runSync is run for a source that may have Sync. That names the excluded paths as they are in its
// base, so forcing it would undo what others publish there meanwhile. To overwrite, it takes the
// head as its base instead, until that doesn't conflict.
func (p *Publisher) runSync(ctx context.Context, read source, box outbox) (err error) {
	if !p.Request.Sync || !p.Request.Overwrite {
		return p.run(ctx, read, box)
	}
	p.Request.Overwrite = false
	p.syncsOverHead = true
	return p.runUntilUnopposed(ctx, read, box)
}

// completeSync adds what a request with Sync must name besides its source: the
// prefix itself, and the excluded paths that are published already, which stay.
func (p *Publisher) completeSync(ctx context.Context, in input, newFilter func() *pathlist.Filter) error {
	if !p.Request.Sync {
		return nil
	}
	prefix := string(p.Request.Scope)
	if prefix != "" {
		if err := in.edits.Add(manifest.Change{New: manifest.Entry{Kind: manifest.Dir}}); err != nil {
			return err
		}
	}
	if p.syncsOverHead {
		head, err := p.Origin.Begin(ctx) // the ticket's is from before the source was read
		if err != nil {
			return err
		}
		p.Request.Base = head.Version
	}
	version := p.Request.Base
	if version == 0 {
		return nil
	}
	base, err := p.Reader.At(ctx, version)
	if errors.Is(err, fail.ErrExpired) {
		if repeated, err := p.idHasLanded(ctx); repeated || err != nil {
			return err // the request will get the earlier one's outcome
		}
	}
	if err != nil {
		return err
	}
	defer base.Close()
	folder, err := base.Tree().Folder(ctx, prefix)
	if err != nil {
		return err
	}
	filter := newFilter()
	guard := p.guard(ctx, newFilter(), base, folder) // a tar's filter caches its rules, and a guard's differ
	guarded := workcopy.NewEdits(p.StateDir)
	defer guarded.Close()
	for c, err := range base.DiffTrees(ctx, object.ID{}, folder) {
		if err != nil {
			return err
		}
		excluded, err := filter.Excludes(c.Path, c.New.Kind == manifest.Dir)
		if err == nil && excluded {
			err = p.kept.Add(c)
		} else if err == nil {
			if excluded, err = guard.Excludes(c.Path, c.New.Kind == manifest.Dir); excluded {
				err = guarded.Add(c)
			}
		}
		if err != nil {
			return err
		}
	}
	for c, err := range guarded.Without(in.edits) {
		if err == nil {
			err = refuseGuarded(guard, c.Path, c.New.Kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
