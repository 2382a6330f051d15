package stage

import (
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/state"
)

// A history adds up what a stage's revisions say of one path, while the head moves beneath them.
type history struct {
	manifest.Change
	// held is false if the stage says nothing of the path any more.
	held bool
	last uint64 // the last revision that names the path
	// isNew says that no publisher has meant to replace anything of the head's. A deletion then only takes the path out of the stage.
	isNew    bool
	takenOut bool
	// borrowed is as in each of the steps that have brought New.
	borrowed bool
	// overtaken, unless nil, is what the head had before earlier revisions landed. A step that saw the same
	// may precede that landing too, though its revision was never told of it.
	overtaken *manifest.Entry
}

func (h *history) add(s step, r state.Revision, stage state.Stage) {
	if !s.has(recorded) {
		h.addUnrecorded(s, r, stage)
		return
	}
	if h.last == r.Number { // the assertion that follows a change
		h.held = !h.takenOut
		return
	}
	if h.last == 0 && s.has(restsOnStage) && (r.Follows != 0 || r.Number > stage.ValidFrom) {
		h.overtaken = new(s.published)
	}
	outdated := s.restsOnLanded(r) || (h.overtaken != nil && h.overtaken.Same(s.published) && h.overtaken.Stamp == s.published.Stamp)
	asserts := s.Old.Same(s.New)
	h.borrowed = s.has(borrowed) && (h.borrowed || !h.held || h.New.Sum != s.New.Sum)
	switch {
	case !h.held:
		h.Path, h.Old = s.Path, s.expected(r, stage, h.last == 0)
		h.isNew = asserts && s.Old.Stamp == 0 && !s.restsOnLanded(r)
	case !outdated && s.acceptsHead(h.Old):
		h.Old = s.published
	}
	h.last, h.New = r.Number, s.New
	h.takenOut = (h.isNew && s.mayTakeOut()) || s.has(takesOut)
	h.isNew = h.Old.Kind == manifest.Absent || (h.isNew && h.Old.Same(h.New) && !s.knewItExists())
	h.held = !h.takenOut && (asserts || !h.Old.Same(h.New))
}

// restsOnLanded reports whether a landing may have given the path an earlier revision's entry, since the step looked at the head.
func (s step) restsOnLanded(r state.Revision) bool { return s.has(restsOnStage) && r.Follows != 0 }

// expected returns what the head must have for a step that no held change precedes. If the stage has no
// earlier step at all, any revision that it rests on has ended.
func (s step) expected(r state.Revision, stage state.Stage, isFirst bool) manifest.Entry {
	switch {
	case s.restsOnLanded(r):
		s.Old.Stamp = r.Follows
	case !s.has(restsOnStage), !isFirst && s.Old.Same(s.published), r.Number < stage.ValidFrom && s.has(knewContent):
		return s.published
	default:
		s.Old.Stamp = 0
	}
	return s.Old
}

// acceptsHead reports whether a later step settles what has happened to the head since the stage came to expect an entry.
// An overwrite alone doesn't: it was given for what the stage had, which hid the head's.
func (s step) acceptsHead(expected manifest.Entry) bool {
	if s.has(knewVersion) || s.published.Same(s.Old) || s.published.Same(s.New) {
		return true
	}
	return s.has(knewContent) && !s.published.Same(expected) // or else it may have missed a revert
}
