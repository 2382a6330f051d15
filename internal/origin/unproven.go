package origin

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
)

// noteUnproven lists the private content that a dry run names. A dry run shows no possession, so
// the rules mustn't read that for a key which is held to some folders.
func (p *publication) noteUnproven(ctx context.Context) error {
	if !p.DryRun || len(p.grant.Prefixes) == 0 {
		return nil
	}
	p.unproven = map[object.ID]bool{}
	usable := p.possession.For(p.grant, p.upload)
	for c, err := range p.uploaded(ctx) {
		if err != nil {
			return err
		}
		if ref, _ := c.New.Ref(); c.New.Kind == manifest.File && p.replica.store.Holds(ref.ID) && usable.CheckFile(ctx, c) != nil {
			p.unproven[ref.ID] = true
		}
	}
	return nil
}

// filesWithout is files, less some objects.
type filesWithout struct {
	files  commit.Files
	absent map[object.ID]bool
}

var errNotUploaded = fail.As(fail.ErrNotFound, "the dry run has not uploaded it")

func (f filesWithout) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if f.absent[id] {
		return nil, filecheck.Incomplete(errNotUploaded)
	}
	return f.files.Load(ctx, id)
}

func (f filesWithout) Get(ctx context.Context, id object.ID) (object.Object, error) {
	if f.absent[id] {
		return object.Object{}, errNotUploaded
	}
	return f.files.Get(ctx, id)
}
