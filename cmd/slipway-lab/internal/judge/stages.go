package judge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// additions returns what was acknowledged into a stage, by revision, but for what was being dropped by a time.
func (t *trial) additions(stage string, at time.Duration) (added []history.StageAct) {
	dropped := map[string]bool{} // by key
	for _, act := range t.StageActs {
		switch {
		case act.Stage != stage:
		case act.Verb == history.Add && act.Outcome == history.OK:
			added = append(added, act)
		case act.Verb == history.Drop && act.Start <= at:
			dropped[act.Key] = true
		}
	}
	slices.SortStableFunc(added, func(a, b history.StageAct) int { return cmp.Compare(a.Revision, b.Revision) })
	return slices.DeleteFunc(added, func(a history.StageAct) bool { return dropped[""] || dropped[a.Key] })
}

// landedThrough returns the highest revision that some of a stage's landings took.
func (t *trial) landedThrough(stage string, counts func(history.Publish) bool) (revision uint64) {
	for _, p := range t.stageLandings {
		if p.Stage == stage && counts(p) {
			revision = max(revision, p.Revision)
		}
	}
	return revision
}

// mayHaveLanded returns the highest revision that a landing begun by a time took.
func (t *trial) mayHaveLanded(stage string, at time.Duration) uint64 {
	return t.landedThrough(stage, func(p history.Publish) bool { return p.Start <= at })
}

// expandLandings adds to each landing what builders were told is in its revisions. The
// checks of publishes and reads then hold it to being whole, and its paths to being absent before.
func (t *trial) expandLandings() {
	t.stageLandings = map[string]history.Publish{}
	for _, p := range slices.Backward(t.Publishes) {
		if landing, known := t.stageLandings[p.Change]; known {
			landing.Start = p.Start
			t.stageLandings[p.Change] = landing
		} else if p.Stage != "" && p.Outcome == history.OK {
			t.stageLandings[p.Change] = p
		}
	}
	staged := history.Files{} // each path is added once
	for _, act := range t.StageActs {
		for path, digest := range act.Files {
			if act.Verb == history.Add && digest != "" {
				staged[path] = digest
			}
		}
	}
	for i := range t.Publishes {
		p := &t.Publishes[i]
		landing, landed := t.stageLandings[p.Change]
		if !landed || t.Drill != "" { // a recovery may lose revisions, so a drill's landings name their files
			continue
		}
		earlier := t.landedThrough(p.Stage, func(other history.Publish) bool { return other.Version < landing.Version })
		own := p.New
		p.Old, p.New = history.Files{}, history.Files{}
		for _, a := range t.additions(p.Stage, landing.End) {
			if earlier < a.Revision && a.Revision <= landing.Revision {
				addStaged(p, a.Files, staged)
			}
		}
		maps.Copy(p.New, own)
	}
}

// addStaged adds a revision to a landing.
func addStaged(p *history.Publish, revision, staged history.Files) {
	for path, digest := range revision {
		switch {
		case digest != "":
			p.New[path] = digest
		case p.New[path] != "": // it was taken out of the stage again
			delete(p.New, path)
		default:
			p.Old[path], p.New[path] = staged[path], ""
		}
	}
}

// checkStages holds each command about a stage to the others.
func (t *trial) checkStages() {
	for _, act := range t.StageActs {
		t.verdict.StageActs[act.Verb]++
		switch {
		case act.Verb == history.Misland:
			if act.Outcome == history.OK {
				t.fail(act.End, Stages, "%s@%d landed, though it had to be refused", act.Stage, act.Revision)
			}
		case act.Verb == history.Get && (act.Outcome == history.OK || act.Outcome == history.NotFound):
			t.checkStageRead(act)
		case act.Verb == history.Get && act.Outcome == history.Conflict:
			during := func(p history.Publish) bool { return p.Start <= act.End && act.Start <= p.End }
			if t.landedThrough(act.Stage, during) == 0 {
				t.fail(act.End, Stages, "a read of stage %s was refused, though no landing overtook it: %s", act.Stage, act.Error)
			}
		case act.Outcome != history.OK:
			t.fail(act.End, ClearErrors, "%s of stage %s ended with %s: %s", act.Verb, act.Stage, act.Outcome, act.Error)
		case act.Outlived && !t.overwritten(act.Files, act.End):
			t.fail(act.End, ClearErrors, "an addition to %s was refused, though it stands: %s", act.Stage, act.Error)
		case act.Verb == history.Add:
			t.checkRevision(act)
		}
	}
	for _, p := range t.stageLandings {
		t.checkLanding(p)
	}
	landed := t.landings()
	for _, p := range t.Publishes {
		rival := func(other history.Publish) bool {
			return other.Start <= p.End && (other.Revision >= p.Revision || other.End >= t.firstTry(&p).Start)
		}
		if p.Outcome == history.Preempted && (landed[p.Change] != nil || t.landedThrough(p.Stage, rival) == 0) {
			t.fail(p.End, Stages, "%s was refused, though no other landing took its revisions: %s", p.Tag, p.Error)
		}
	}
	t.checkEmbargo()
}

// checkRevision wants an addition's number to be its own, and above those given before it began.
func (t *trial) checkRevision(a history.StageAct) {
	for _, other := range t.additions(a.Stage, 0) {
		shared := other.Revision == a.Revision && other.Start < a.Start
		if (shared || (other.End < a.Start && other.Revision > a.Revision)) && !t.mayForget(other.Span, logged) {
			t.fail(a.End, Stages, "%s@%d was acknowledged after revision %d, which has other files", a.Stage, a.Revision, other.Revision)
		}
	}
}

// checkLanding wants a landing to take new revisions and, unless it named one, all that were acknowledged before it.
func (t *trial) checkLanding(p history.Publish) {
	earlier := t.landedThrough(p.Stage, func(other history.Publish) bool { return other.Change != p.Change && other.Version <= p.Version })
	if earlier >= p.Revision {
		t.fail(p.End, Stages, "%s landed %s@%d, after revision %d had landed", p.Tag, p.Stage, p.Revision, earlier)
	}
	for _, a := range t.additions(p.Stage, p.End) {
		if p.WholeStage && a.End < p.Start && a.Revision > p.Revision {
			t.fail(p.End, Stages, "%s landed %s only up to revision %d, though %d had been acknowledged", p.Tag, p.Stage, p.Revision, a.Revision)
		}
	}
}

// checkStageRead wants a stage to have what was acknowledged into it and has not landed, and nothing else.
func (t *trial) checkStageRead(read history.StageAct) {
	mayBeGone := t.mayHaveLanded(read.Stage, read.End)
	gone := t.landedThrough(read.Stage, func(p history.Publish) bool { return p.End < read.Start })
	allowed, owed := history.Files{}, history.Files{}
	for _, a := range t.additions(read.Stage, read.End) {
		if gone < a.Revision && a.Revision <= read.Revision {
			maps.Copy(allowed, a.Files)
		}
		if mayBeGone < a.Revision && (a.End < read.Start || a.Revision <= read.Revision) && !t.mayForget(a.Span, logged) {
			maps.Copy(owed, a.Files)
		}
	}
	t.verdict.Reads += len(read.Files)
	for path, digest := range owed {
		if read.Files[path] != digest {
			t.fail(read.End, Saved, "%s@%d has %s as %q, though %q was acknowledged", read.Stage, read.Revision, path, read.Files[path], digest)
		}
	}
	for path, digest := range read.Files {
		if allowed[path] != digest {
			t.fail(read.End, Stages, "%s@%d has %s as %q, which is in none of its revisions", read.Stage, read.Revision, path, digest)
		}
	}
}

// checkEmbargo looks for a file that was given by its hash before anyone began to spread or land it.
func (t *trial) checkEmbargo() {
	disclosed := map[string]time.Duration{} // by digest
	for _, a := range t.StageActs {
		if a.Verb != history.Add {
			continue
		}
		at := t.disclosure(a)
		for _, digest := range a.Files {
			disclosed[digest] = at
		}
	}
	for _, probe := range t.Probes {
		switch {
		case probe.End >= disclosed[probe.Digest]:
			if probe.Given {
				t.verdict.Disclosed++
			}
		case probe.Given:
			t.fail(probe.End, Embargo, "%s answered %s with %s, which was only staged", probe.Server, probe.Request, probe.Digest)
		default:
			t.verdict.Withheld++
		}
	}
}

// disclosure returns the earliest time at which an addition may be public.
func (t *trial) disclosure(a history.StageAct) time.Duration {
	at := history.Never
	for _, act := range t.StageActs {
		ended := func(f history.Fault) bool {
			return f.Kind == history.Recover && act.End < f.Start && a.Revision > f.Fresh && t.originLostBy(a.Start) // or its first run may have spread
		}
		if act.Stage == a.Stage && act.Verb == history.Spread && !slices.ContainsFunc(t.Faults, ended) {
			at = min(at, act.Start)
		}
	}
	for _, p := range t.Publishes {
		for path, digest := range a.Files {
			if p.Stage == a.Stage && digest != "" && p.New[path] == digest {
				at = min(at, p.Start)
			}
		}
	}
	return at
}

func logged(f history.Fault) uint64 { return f.Logged }
func kept(f history.Fault) uint64   { return f.Kept }

// mayForget reports whether a recovery was entitled to lose a command. It was not
// if a later publish made a version that the recovery's sources reached.
func (t *trial) mayForget(command history.Span, reached func(history.Fault) uint64) bool {
	return slices.ContainsFunc(t.Faults, func(f history.Fault) bool {
		return f.Kind == history.Recover && command.Start < f.End && reached(f) != history.Everything && !t.madeAfter(reached(f), command.End)
	})
}
