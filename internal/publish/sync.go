package publish

import (
	"context"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/pathlist"
)

// completeSync adds what a request with Sync must name besides its source: the
// prefix itself, and the excluded paths that are published already, which stay.
func (p *Publisher) completeSync(ctx context.Context, in input, filter *pathlist.Filter) error {
	if !p.Request.Sync {
		return nil
	}
	prefix := string(p.Request.Scope)
	if prefix != "" {
		if err := in.edits.Add(manifest.Change{New: manifest.Entry{Kind: manifest.Dir}}); err != nil {
			return err
		}
	}
	version := p.Request.Base
	if p.Request.Overwrite {
		ticket, err := in.ticket()
		if err != nil {
			return err
		}
		version = ticket.Version
	}
	if version == 0 {
		return nil
	}
	base, err := p.Reader.At(ctx, version)
	if err != nil {
		return err
	}
	defer base.Close()
	folder, err := base.Tree().Folder(ctx, prefix)
	if err != nil {
		return err
	}
	for c, err := range base.DiffTrees(ctx, object.ID{}, folder) {
		if err != nil {
			return err
		}
		excluded, err := filter.Excludes(c.Path, c.New.Kind == manifest.Dir)
		if err == nil && excluded {
			err = in.edits.Add(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
