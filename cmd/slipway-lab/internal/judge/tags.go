package judge

import (
	"fmt"
	"slices"
	"strings"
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
		if act.Delete || act.Outcome != history.OK || t.mayForget(act.Span, kept) || t.lostWithVersion(act) {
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
		if r.Tag != "" && r.Outcome == history.NotFound && (known || !t.originLostBy(r.End)) {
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
	for name, tag := range made {
		t.checkTagHeld(tag, deletion(name).Start)
	}
}

// lostWithVersion reports whether a recovery said that it gave a tag up, and no survivor is known to have had
// its version. Mirrors skip versions, and those that keep tags take a moment to fetch one afterwards.
func (t *trial) lostWithVersion(tag history.Tagging) bool {
	return slices.ContainsFunc(t.Faults, func(f history.Fault) bool {
		return slices.Contains(f.LostTags, tag.Name) && tag.Version > f.Logged && !slices.ContainsFunc(t.Reads, func(r history.Read) bool {
			held := r.Outcome == history.OK && r.Version == tag.Version && (r.Ask == history.Newest || r.Tag != "")
			return held && t.isMirror(r.Server) && r.End < f.Start
		})
	})
}

// originLostBy reports whether the disaster that a recovery follows had begun by a time.
func (t *trial) originLostBy(at time.Duration) bool {
	return slices.ContainsFunc(t.Faults, func(f history.Fault) bool {
		lostDisk := (f.Kind == history.Wipe || f.Kind == history.RollBack) && !t.isMirror(f.Server)
		return f.Start <= at && (lostDisk || f.Kind == history.Recover)
	})
}

// checkTagHeld wants a server that keeps tags, and has answered for one, to hold its version until it is deleted.
func (t *trial) checkTagHeld(tag history.Tagging, deletedAt time.Duration) {
	given := sightingsOf{}
	for _, r := range t.Reads {
		if r.Tag == tag.Name && r.Outcome == history.OK && r.Server != "" && t.KeepsTags(r.Server) {
			given.add(r.Server, r.Span, tag.Version)
		}
	}
	for _, r := range t.Reads {
		asked := r.Tag == tag.Name || (r.Ask == history.Named && r.Version == tag.Version)
		if !asked || r.End >= deletedAt || (r.Outcome != history.NotHeld && r.Outcome != history.Expired) {
			continue
		}
		if t.awaitsCheckpoint(r) {
			continue
		}
		last, gave := given.of(r.Server).before(r.Start).each[tag.Version]
		if gave && !t.forgot(r, last) && !t.faulted(r.Server, history.Span{Start: last.Start, End: r.End}, history.Restore) {
			t.fail(r.End, Tags, "%s has dropped %s, which it gave at %.3f s: %s", r.Server, tag.Name, last.End.Seconds(), r.Error)
		}
	}
}

// awaitsCheckpoint reports whether a mirror may know no tags because the key of its checkpoint has
// retired. The next checkpoint is due as soon as a version would be.
func (t *trial) awaitsCheckpoint(r history.Read) bool {
	retired := (t.Drill != "" && t.originLostBy(r.End)) || t.faulted("", history.Span{End: r.End}, history.Rotate)
	lately := func(f history.Fault) bool {
		return f.Kind != history.Jump && f.Start <= r.End && r.Start-CatchUpLimit <= f.End
	}
	return strings.Contains(r.Error, "knows no tag") && t.isMirror(r.Server) && retired && slices.ContainsFunc(t.Faults, lately)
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

// mayBeTagged reports whether anyone had begun to tag a version by a time, unless all who ever tried were refused.
func (t *trial) mayBeTagged(version uint64, at time.Duration) bool {
	var begun, taken bool
	for _, act := range t.Taggings {
		if act.Version == version {
			begun = begun || act.Start <= at
			taken = taken || (act.Outcome != history.Conflict && act.Outcome != history.Expired)
		}
	}
	return begun && taken
}

// checkStillTagged takes a mirror's 409 for a version that has expired there. That is right only
// while a tag keeps the version elsewhere. It must hear of a tag's end as soon as of a version.
func (t *trial) checkStillTagged(r history.Read) {
	var ended time.Duration
	for _, made := range t.Taggings {
		if made.Delete || made.Version != r.Version || made.Outcome == history.Conflict || made.Outcome == history.Expired {
			continue
		}
		i := slices.IndexFunc(t.Taggings, func(act history.Tagging) bool {
			return act.Delete && act.Name == made.Name && act.Outcome == history.OK
		})
		if i < 0 {
			return
		}
		ended = max(ended, t.Taggings[i].End)
	}
	if t.FaultsKnown && t.Drill == "" { // a recovery may lose the deletion
		fit := without(merge(t.calms()), t.hindrances(r.Server))
		what := fmt.Sprintf("%s said 409 for version %d after its tag was deleted", r.Server, r.Version)
		t.checkWait(history.Span{Start: ended, End: r.Start}, fit, CatchUpLimit, what)
	}
}

// tooSoonInDrill stands in for checkExpiry, which needs an unbroken line of roots.
// A version is superseded only after the publish that made it began.
func (t *trial) tooSoonInDrill(r history.Read) bool {
	if t.Drill == "" || len(t.Roots) == 0 {
		return false
	}
	retention := history.ParseNote(t.Roots[0].Text).Retention
	return slices.ContainsFunc(t.Publishes, func(p history.Publish) bool {
		return p.Outcome == history.OK && p.Version == r.Version && r.End < t.firstTry(&p).Start+retention
	})
}
