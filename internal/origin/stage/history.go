package stage

import (
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
)

// A history adds up what a stage's revisions say of one path, while the head moves beneath them.
type history struct {
	manifest.Change
	commit.Naming
	// accepted says which versions' changes to the path its publishers have taken into account.
	accepted acceptance
	// undated says that Old is what an ended revision brought, so that no step knows its stamp.
	undated bool
	// unlessLanded, if set, is what a step has accepted in place of Old. It counts unless a landing has written the path since.
	unlessLanded *manifest.Entry
	// isNew says that no publisher has meant to replace anything of the head's. A deletion then only takes the path out of the stage.
	isNew    bool
	takenOut bool
	// borrowed is as in each of the steps that have brought New.
	borrowed bool
	// followsEnded says that revisions which have ended may have named the path.
	followsEnded bool
	// overtaken, unless nil, is what the head had before earlier revisions landed. A step that saw the same may precede that landing too.
	overtaken *manifest.Entry
}

// An acceptance covers the versions below one. Release 0.8.0 kept none with a revision, so that goes by its place in the audit log.
type acceptance struct{ before, revision uint64 }

func acceptanceOf(r state.Revision) acceptance { return acceptance{r.Before, r.Number} }

func (a acceptance) precedes(m moment) bool {
	if a.before != 0 {
		return a.before <= m.version
	}
	return a.revision < m.nextRevision
}

func (h *history) add(s step, r state.Revision, stage state.Stage) {
	if !h.Held && h.Last != r.Number {
		h.HeldFrom = r.Number
	}
	if !s.Old.Same(s.New) {
		h.Changed = r.Number
	}
	if !s.has(recorded) {
		h.addUnrecorded(s, r, stage)
		return
	}
	if h.Last == r.Number { // the assertion that follows a change
		h.Held = !h.takenOut
		return
	}
	if h.Last == 0 && s.has(restsOnStage) {
		h.followsEnded = true
		if r.Follows != 0 || r.Number > stage.ValidFrom {
			h.overtaken = new(s.published)
		}
	}
	// A landing may have given the path an earlier revision's entry, since the step looked at the head.
	onLanded := h.followsEnded && s.has(restsOnStage) && r.Follows != 0
	asserts := s.Old.Same(s.New)
	h.borrowed = s.has(borrowed) && (h.borrowed || !h.Held || h.New.Sum != s.New.Sum)
	if !h.Held {
		h.begin(s, r, stage, onLanded)
		h.isNew = asserts && s.Old.Stamp == 0 && !onLanded
	} else if accepted, accepts := h.acceptedBy(s, r); accepts {
		h.accepted = accepted
		if onLanded || h.mayPrecedeLanding(s, r, stage) {
			h.unlessLanded = new(s.published)
		} else {
			h.Old, h.undated, h.unlessLanded = s.published, false, nil
		}
	}
	h.Last, h.New = r.Number, s.New
	h.takenOut = (h.isNew && s.mayTakeOut()) || s.has(takesOut)
	h.isNew = h.Old.Kind == manifest.Absent || (h.isNew && h.Old.Same(h.New) && !s.knewItExists())
	h.Held = !h.takenOut && (asserts || !h.Old.Same(h.New))
}

// mayPrecedeLanding is for a revision that may not have been told of one: under release 0.8.0, or before a recovery.
func (h *history) mayPrecedeLanding(s step, r state.Revision, stage state.Stage) bool {
	untold := r.Before == 0 || trust.Epoch(r.Number) < trust.Epoch(stage.Last)
	return untold && h.overtaken != nil && h.overtaken.Same(s.published) && h.overtaken.Stamp == s.published.Stamp
}

// begin sets what the head must have for a step that no held change precedes. If the stage has no
// earlier step at all, any revision that it rests on has ended.
func (h *history) begin(s step, r state.Revision, stage state.Stage, onLanded bool) {
	h.Path, h.accepted, h.unlessLanded = s.Path, acceptanceOf(r), nil
	sawHead := !s.has(restsOnStage) || (h.Last != 0 && s.Old.Same(s.published)) || (r.Number < stage.ValidFrom && s.has(knewContent))
	if h.undated = onLanded || !sawHead; !h.undated {
		h.Old = s.published
		return
	}
	h.Old, h.Old.Stamp = s.Old, 0
	if onLanded {
		h.Old.Stamp = r.Follows
	}
}

// acceptedBy reports whether a later step settles what has happened to the head since the stage came to expect an entry, and up to when.
// An overwrite alone doesn't: it was given for what the stage had, which hid the head's. Nor does a step that repeats the stage's.
func (h *history) acceptedBy(s step, r state.Revision) (_ acceptance, accepts bool) {
	own := acceptanceOf(r)
	switch {
	case s.published.Same(s.Old), s.published.Same(s.New):
		return own, true
	case s.published.Kind != manifest.Absent: // a working copy knows only content, and so may have missed a revert
		return own, s.has(knewVersion) || (s.has(knewContent) && r.Base == 0 && !s.published.Same(h.Old))
	case !s.has(knewVersion): // any source with no base expects nothing there
		return own, false
	case r.Before == 0, r.Base+1 == r.Before:
		return own, true
	}
	// An older base may be from before the file existed, or before an earlier landing brought it.
	return acceptance{before: r.Base + 1}, (!h.undated || h.Old.Kind == manifest.Absent) && h.accepted.before != 0 && h.accepted.before <= r.Base
}
