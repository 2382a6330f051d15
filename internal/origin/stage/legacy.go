package stage

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/origin/state"
)

// This file is only for what earlier releases have stored.

// addUnrecorded adds a step as release 0.6.0 meant it.
func (h *history) addUnrecorded(s step, r state.Revision, stage state.Stage) {
	asserts := s.Old.Same(s.New)
	h.followsEnded = true
	if !h.Held {
		h.Path, h.Old, h.accepted = s.Path, s.Old, acceptanceOf(r)
		h.isNew = asserts && s.Old.Stamp == 0
		if stage.Revisions[0].Number != stage.Opened { // the stamp may be a preview's
			h.Old.Stamp = 0
		}
		if h.isNew && r.Number < stage.ValidFrom { // it may rest on a revision that was dropped
			h.Old = manifest.Entry{}
		}
	}
	h.Last, h.New = r.Number, s.New
	h.isNew = h.Old.Kind == manifest.Absent || (h.isNew && asserts)
	h.Held = asserts || !h.Old.Same(h.New)
}

// WouldLoseChanges reports whether a takedown of a file would erase one of a stage's lists of changes too.
// That is so only for a tree of release 0.6.0, until it is extended or pruned.
func (o Objects) WouldLoseChanges(ctx context.Context, stage state.Stage, file object.ID) bool {
	tree := manifest.Tree{Nodes: o.nodes(), Root: stage.Tree}
	folder, _ := tree.Find(ctx, changesDir) // damage mustn't hold up a takedown
	for list, err := range o.Files(ctx, folder.Tree) {
		if err == nil && list.Sum == file && list.Stamp != takedown.Exempt {
			return true
		}
	}
	return false
}
