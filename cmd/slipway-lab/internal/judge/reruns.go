package judge

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// The manual lets a command fail where it can't tell a rerun from a new request. This file checks that each such failure had that cause.

// mayBeRerun reports whether an attempt was rightly refused. Its change has made the version own, if any.
func (t *trial) mayBeRerun(p *history.Publish, own *version) bool {
	return t.repeatsReverted(p, own) || t.revertsInterrupted(p)
}

// repeatsReverted reports whether an attempt was rightly taken for a rerun: another change had asked for just the same,
// and was reverted. A retry of a change that has landed, as own, must be given that version.
func (t *trial) repeatsReverted(p *history.Publish, own *version) bool {
	if !p.TakenForRerun() || len(p.New) == 0 || own != nil && own.madeBy.Start < p.Start {
		return false
	}
	return slices.ContainsFunc(t.versions.list, func(v *version) bool {
		if v.madeBy == nil || v.madeBy.Start > p.End {
			return false
		}
		undone := t.versions.get(v.madeBy.Revert)
		return undone != nil && undone.madeBy != nil && maps.Equal(undone.madeBy.New, p.New)
	})
}

// isOutlived reports whether an attempt retries a change that no longer stands.
func (t *trial) isOutlived(p *history.Publish, own *version) bool {
	switch first := t.firstTry(p); {
	case first == p:
		return false
	case p.Revert != 0:
		return t.revertedIsBack(p, first, own)
	}
	return t.stageGrewSince(p, own) || t.overwritten(p.New, p.End)
}

// overwritten reports whether a publish that began by a time has changed one of the files, once a version had it.
func (t *trial) overwritten(files history.Files, by time.Duration) bool {
	return slices.ContainsFunc(t.versions.list[1:], func(v *version) bool {
		for path, digest := range files {
			if t.versions.get(v.Version - 1).files[path] == digest && v.files[path] != digest {
				return v.madeBy != nil && v.madeBy.Start <= by
			}
		}
		return false
	})
}

// revertedIsBack reports whether one of a revert's paths has had the reverted content again since its first try.
func (t *trial) revertedIsBack(p, first *history.Publish, own *version) bool {
	reverted, restored := t.versions.change(p)
	for _, v := range t.versions.list[1:] {
		since := v.Version > p.Revert && (own == nil || v.Version > own.Version)
		if !since || v.madeBy == nil || v.madeBy.Start > p.End || v.madeBy.Outcome == history.OK && v.madeBy.End < first.Start {
			continue
		}
		for path := range restored {
			if v.files[path] == reverted[path] && t.versions.get(v.Version - 1).files[path] != reverted[path] {
				return true
			}
		}
	}
	return false
}

// revertsInterrupted reports whether an attempt names a revert that its own client made, in a run that didn't finish.
func (t *trial) revertsInterrupted(p *history.Publish) bool {
	named := t.versions.get(p.Revert)
	if !p.TakenForOwnRevert() || named == nil || named.madeBy == nil {
		return false
	}
	by := named.madeBy
	return by.Revert != 0 && by.Client != "" && by.Client == p.Client && (by.Outcome != history.OK || by.KilledLate)
}

// stageGrewSince reports whether an attempt repeats a landing of a whole stage, names the version own that this made,
// and may have found later revisions in the stage. No other job of the workload asks for more the second time.
func (t *trial) stageGrewSince(p *history.Publish, own *version) bool {
	if !p.WholeStage || own == nil || own.madeBy.Start >= p.Start || own.Version != p.Version {
		return false
	}
	gone := t.landedThrough(p.Stage, func(other history.Publish) bool { return other.Change == p.Change || other.End < p.Start })
	return slices.ContainsFunc(t.additions(p.Stage, p.Start), func(a history.StageAct) bool { return a.Revision > gone && a.Start <= p.End })
}
