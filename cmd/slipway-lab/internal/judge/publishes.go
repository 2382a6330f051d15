package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// landings returns the version that each change made.
func (t *trial) landings() map[string]*version {
	landed := map[string]*version{}
	for _, v := range slices.Backward(t.versions.list) {
		if v.madeBy != nil {
			landed[v.madeBy.Change] = v
		}
	}
	return landed
}

// checkPublishes compares what each publisher was told with what became of its change.
func (t *trial) checkPublishes() {
	landed := t.landings()
	for _, v := range t.versions.list {
		p := v.madeBy
		switch {
		case p == nil:
		case landed[p.Change] != v:
			t.fail(p.End, AppliesOnce, "%s made version %d, and %s made it again as %d", landed[p.Change].Message, landed[p.Change].Version, p.Tag, v.Version)
		case p.Outcome == history.OK && p.Version != v.Version:
			t.fail(p.End, Saved, "%s was acknowledged as version %d, but is version %d", p.Tag, p.Version, v.Version)
		case p.Outcome != history.OK && p.Outcome != history.Unknown && p.Outcome != history.Killed:
			t.fail(p.End, AppliesOnce, "%s is version %d, but was told %s: %s", p.Tag, v.Version, p.Outcome, p.Error)
		}
	}
	var acked uint64
	for i := range t.Publishes {
		p := &t.Publishes[i]
		t.verdict.Publishes[p.Outcome]++
		switch p.Outcome {
		case history.OK:
			acked = max(acked, p.Version)
			if p.Outlived && !t.isOutlived(p, landed[p.Change]) {
				t.fail(p.End, ClearErrors, "%s was refused, though its change stands: %s", p.Tag, p.Error)
			}
			if made := landed[p.Change]; made != nil && made.Version <= p.Version && !t.versions.beyond(p.Version) {
				continue
			}
			if !slices.ContainsFunc(t.versions.list, func(v *version) bool { return t.idleAt(p, v) }) || t.versions.beyond(p.Version) {
				t.fail(p.End, Saved, "%s was acknowledged as version %d, which doesn't hold its change", p.Tag, p.Version)
			}
		case history.Rebuilt:
			if !t.stageGrewSince(p, landed[p.Change]) {
				t.fail(p.End, ClearErrors, "%s was told that its id had landed with less, as version %d: %s", p.Tag, p.Version, p.Error)
			}
		case history.Other, history.NotFound, history.Corrupt:
			if !t.diskTrouble(p.Span) && !t.mayBeRerun(p, landed[p.Change]) {
				t.fail(p.End, ClearErrors, "%s failed with %s: %s", p.Tag, p.Outcome, p.Error)
			}
		}
	}
	for _, r := range t.Reads {
		if r.Final && r.Ask == history.Head && r.Outcome == history.OK && r.Version < acked {
			t.fail(r.End, Saved, "the head ended at %d, though %d was acknowledged", r.Version, acked)
		}
	}
}

// firstTry returns the earliest of an attempt and the undecided ones that it retries.
func (t *trial) firstTry(p *history.Publish) *history.Publish {
	first := p
	for i := len(t.Publishes) - 1; i >= 0; i-- {
		earlier := &t.Publishes[i]
		switch {
		case earlier.Change != p.Change || earlier.Start >= p.Start:
		case earlier.Decided():
			return first
		case earlier.Outcome == history.Killed || earlier.Outcome == history.Unknown:
			first = earlier
		}
	}
	return first
}

// idleAt reports whether an acknowledged attempt that made no version is explained
// by a head that already held its change. A retry prints the current number, even
// if an earlier try met that head and the change has been undone since.
func (t *trial) idleAt(p *history.Publish, head *version) bool {
	return head.Version <= p.Version && t.effect(p, head) == nothing && (head.Version == p.Version || t.firstTry(p) != p)
}

// diskTrouble reports whether an origin node's disk was full during a span, or
// could have been.
func (t *trial) diskTrouble(during history.Span) bool {
	return slices.ContainsFunc(t.Faults, func(f history.Fault) bool {
		return f.Kind == history.Fill && !t.isMirror(f.Server) && f.Overlaps(history.Span{Start: during.Start - time.Second, End: during.End})
	})
}

type effect int

const (
	nothing effect = iota
	newVersion
	conflict
)

// effect is the whole model of a publish: what it does to a head. Over a base, a
// file that was changed and changed back is still a conflict.
func (t *trial) effect(p *history.Publish, head *version) (e effect) {
	base := t.versions.get(p.Base)
	before, after := t.versions.change(p)
	for path, digest := range after {
		held := head.files[path]
		switch {
		case held == digest:
		case held == before[path] && (base == nil || base.changedIn[path] == head.changedIn[path]):
			e = newVersion
		default:
			return conflict
		}
	}
	return e
}

// checkLinearizable looks for one order of all publishes and reads of the head
// that agrees with real time and explains every answer.
func (t *trial) checkLinearizable() {
	publishes, observations := t.operations()
	if misfit, found := findMisfit(t.versions.first, publishes, observations); found {
		t.fail(misfit.Start, Linearizable, "no order explains %s", misfit.name)
	}
}

func (t *trial) operations() (publishes, observations []operation) {
	observe := func(span history.Span, name string, fits func(head uint64) bool) {
		observations = append(observations, operation{span, name, fits})
	}
	made := map[*history.Publish]bool{&t.Publishes[0]: true}
	for _, v := range t.versions.list[1:] {
		p := v.madeBy
		span := history.Span{End: history.Never}
		made[p] = true
		if p != nil {
			span.Start = p.Start
			if p.Outcome == history.OK { // otherwise it may land at any later time
				span.End = p.End
			}
		}
		publishes = append(publishes, operation{span, fmt.Sprintf("%q becoming version %d", v.Message, v.Version), func(head uint64) bool {
			return p == nil || t.effect(p, t.versions.get(head)) == newVersion
		}})
	}
	landed := t.landings()
	for i := range t.Publishes {
		p := &t.Publishes[i]
		name := fmt.Sprintf("%s being told %s %d", p.Tag, p.Outcome, p.Version)
		earlier := landed[p.Change]
		switch {
		case made[p]:
		case p.Outcome == history.Conflict: // a retry of a change that has landed is no conflict
			observe(p.Span, name, func(head uint64) bool {
				return (earlier == nil || earlier.Version > head) && t.effect(p, t.versions.get(head)) == conflict
			})
		case p.Outcome == history.OK && earlier != nil && earlier.Version <= p.Version:
			observe(p.Span, name, func(head uint64) bool { return head >= p.Version })
		case p.Outcome == history.OK:
			// The number is that of the head that held the change, or else the current one.
			tries := history.Span{Start: t.firstTry(p).Start, End: p.End}
			printed := p.Span
			if v := t.versions.get(p.Version); v != nil && t.idleAt(p, v) {
				printed = tries
			}
			observe(tries, name, func(head uint64) bool { return t.idleAt(p, t.versions.get(head)) })
			observe(printed, name, func(head uint64) bool { return head == p.Version })
		}
	}
	for _, r := range t.Reads {
		if r.Ask == history.Head && r.Outcome == history.OK {
			observe(r.Span, fmt.Sprintf("%s giving the head as %d", reader(r), r.Version), func(head uint64) bool { return head == r.Version })
		}
	}
	return publishes, observations
}
