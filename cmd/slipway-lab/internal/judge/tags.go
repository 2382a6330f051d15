package judge

import (
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// checkTags holds each name to one version, and the origin to keeping that until a retention after the tag is deleted.
func (t *trial) checkTags() {
	made := map[string]history.Tagging{}
	deleted := map[string]history.Span{}
	for _, act := range t.Taggings {
		if _, known := deleted[act.Name]; act.Delete && (!known || act.Start < deleted[act.Name].Start) {
			deleted[act.Name] = act.Span
		}
	}
	deletion := func(name string) history.Span {
		if span, known := deleted[name]; known {
			return span
		}
		return history.Span{Start: history.Never, End: history.Never}
	}
	checkMeaning := func(at time.Duration, who, name string, version uint64) {
		if first, known := made[name]; known && first.Version != version {
			t.fail(at, Tags, "%s took %s for version %d, though it was acknowledged as %d", who, name, version, first.Version)
		}
	}
	for _, act := range t.Taggings {
		if act.Delete || act.Outcome != history.OK || t.mayForget(act.Span, kept) {
			continue
		}
		checkMeaning(act.End, "the origin", act.Name, act.Version)
		if deletion(act.Name).End < act.Start {
			t.fail(act.End, Tags, "%s was made again after it was deleted", act.Name)
		}
		made[act.Name] = act
	}
	t.verdict.Tags = len(made)

	for _, r := range t.Reads {
		if r.Outcome == history.OK {
			checkMeaning(r.End, reader(r), r.Tag, r.Version)
		}
		_, known := made[r.Tag]
		if known && r.Outcome == history.NotFound {
			t.fail(r.End, Tags, "%s has lost %s: %s", reader(r), r.Tag, r.Error)
		}
		if r.Outcome != history.Expired {
			continue
		}
		if known && r.End < deletion(r.Tag).Start {
			t.fail(r.End, Tags, "%s said that %s has expired: %s", reader(r), r.Tag, r.Error)
		}
		v := t.versions.get(r.Version)
		if v == nil || r.Server == "" || t.isMirror(r.Server) {
			continue
		}
		for name, tag := range made {
			if tag.Version == r.Version && r.End < deletion(name).Start+v.Retention {
				t.fail(r.End, Tags, "%s let version %d expire, though %s keeps it", r.Server, r.Version, name)
			}
		}
	}
	t.checkTagsKept(made, deleted)
}

// checkTagsKept wants the audit to have read each tag that was never deleted, wherever it tried.
func (t *trial) checkTagsKept(made map[string]history.Tagging, deleted map[string]history.Span) {
	for _, r := range t.Reads {
		_, owed := made[r.Tag]
		if _, gone := deleted[r.Tag]; r.Final && owed && !gone && r.Outcome != history.OK {
			t.fail(r.End, Tags, "at the end, %s answered for %s with %s: %s", reader(r), r.Tag, r.Outcome, r.Error)
		}
	}
}

// mayBeTagged reports whether anyone had begun to tag a version by a time.
func (t *trial) mayBeTagged(version uint64, at time.Duration) bool {
	return slices.ContainsFunc(t.Taggings, func(act history.Tagging) bool { return act.Version == version && act.Start <= at })
}
