package judge_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
)

// stage adds a command that succeeded, and returns it for editing until the next is added.
func (s *story) stage(when float64, verb history.StageVerb, revision uint64, got files) *history.StageAct {
	s.StageActs = append(s.StageActs, history.StageAct{Span: at(when, when+0.05), Stage: "s", Verb: verb, Revision: revision, Files: got, Outcome: history.OK})
	return &s.StageActs[len(s.StageActs)-1]
}

// landStage adds a landing, which is refused if version is 0.
func (s *story) landStage(when float64, tag string, revision, version uint64) {
	p := s.publish(at(when, when+0.1), tag, history.Preempted, version, nil, files{"index of " + tag: "i"})
	p.Stage, p.Revision = "s", revision
	if version != 0 {
		p.Outcome = history.OK
		s.land(tag)
	}
}

func (s *story) giveByHash(when float64, digest string) {
	s.Probes = append(s.Probes, history.Probe{Span: at(when, when+0.01), Server: "o1", Digest: digest, Given: true})
}

// tag makes the tag "t", or with version 0 deletes it.
func (s *story) tag(when float64, version uint64) {
	s.Taggings = append(s.Taggings, history.Tagging{Span: at(when, when+0.05), Name: "t", Version: version, Delete: version == 0, Outcome: history.OK})
}

type forgery struct {
	name string
	want judge.Promise // or none
	edit func(s *story)
}

func judgeEach(t *testing.T, begin func() *story, forgeries []forgery) {
	for _, f := range forgeries {
		t.Run(f.name, func(t *testing.T) {
			s := begin()
			f.edit(s)
			verdict := judge.Judge(&s.History)
			caught := slices.ContainsFunc(verdict.Violations, func(v judge.Violation) bool { return v.Promise == f.want })
			if !caught && (f.want != "" || len(verdict.Violations) > 0) {
				t.Errorf("want %q broken, and got:\n%v", f.want, verdict)
			}
		})
	}
}

// staged has three revisions, of which two have landed as version 4.
func staged() *story {
	s := sound()
	s.FaultsKnown = false
	s.stage(3, history.Add, 1, files{"x": "x1"})
	s.stage(3.1, history.Add, 2, files{"y": "y1"})
	s.stage(3.2, history.Add, 3, files{"z": "z1"})
	s.landStage(4, "lab/4.1", 2, 4)
	return s
}

// repeatLanding lands the rest of the stage as version 5 in a run that is killed. The next run exits 10, and is returned.
// The last allows that.
func repeatLanding(s *story) *history.Publish {
	for i, outcome := range []history.Outcome{history.Killed, history.Rebuilt, history.OK} {
		p := s.publish(at(5+float64(i), 5.1+float64(i)), fmt.Sprint("lab/5.", i+1), outcome, 5, nil, files{"index": "i"})
		p.Stage, p.Revision, p.WholeStage = "s", 3, true
	}
	s.land("lab/5.1")
	return &s.Publishes[len(s.Publishes)-2]
}

func TestRepeatedLanding(t *testing.T) {
	grow := func(s *story, when float64) { s.stage(when, history.Add, 4, files{"w": "w1"}) }
	withoutID := func(s *story) {
		p := repeatLanding(s)
		p.Outcome, p.Outlived = history.OK, true
		s.Publishes = s.Publishes[:len(s.Publishes)-1]
	}
	revert := func(s *story, when float64, version, as uint64) {
		s.publish(at(when, when+0.1), "lab/6.1", history.OK, as, nil, nil).Revert = version
		s.land("lab/6.1")
	}
	slowAddition := func(s *story) { s.StageActs[0].End, s.StageActs[0].Outlived = at(0, 6).End, true }
	judgeEach(t, staged, []forgery{
		{"with no id, the stage has grown", "", func(s *story) { withoutID(s); grow(s, 5.5) }},
		{"with no id, it was reverted", "", func(s *story) { withoutID(s); revert(s, 5.5, 5, 6) }},
		{"with no id, it is reverted afterwards", judge.ClearErrors, func(s *story) { withoutID(s); revert(s, 6.5, 5, 6) }},
		{"with no id, it stands", judge.ClearErrors, withoutID},
		{"an addition has landed and was reverted", "", func(s *story) { slowAddition(s); revert(s, 5.5, 4, 5) }},
		{"it has only landed", judge.ClearErrors, slowAddition},
		{"the stage has grown", "", func(s *story) { repeatLanding(s); grow(s, 5.5) }},
		{"it hasn't", judge.ClearErrors, func(s *story) { repeatLanding(s) }},
		{"it grows afterwards", judge.ClearErrors, func(s *story) { repeatLanding(s); grow(s, 6.5) }},
		{"what it gained has landed", judge.ClearErrors, func(s *story) { repeatLanding(s); grow(s, 5.5); s.landStage(5.7, "lab/6.1", 4, 6) }},
		{"a revision was named", judge.ClearErrors, func(s *story) { repeatLanding(s).WholeStage = false; grow(s, 5.5) }},
		{"another version is printed", judge.ClearErrors, func(s *story) { repeatLanding(s).Version = 4; grow(s, 5.5) }},
		{"it never landed", judge.ClearErrors, func(s *story) {
			p := s.publish(at(5, 5.1), "lab/5.1", history.Rebuilt, 4, nil, files{"index": "i"})
			p.Stage, p.WholeStage = "s", true
		}},
	})
}

func TestStages(t *testing.T) {
	const ok, named = history.OK, history.Named
	judgeEach(t, staged, []forgery{
		{"sound", "", func(s *story) {
			s.stage(3.5, history.Get, 3, files{"x": "x1", "y": "y1", "z": "z1"})
			s.stage(5, history.Get, 3, files{"z": "z1"})
			s.read(5, "c", named, 4, ok, files{"a": "a2", "x": "x1", "y": "y1", "index of lab/4.1": "i"}).All = "."
			s.giveByHash(5, "y1")
			s.landStage(6, "lab/5.1", 2, 0)
		}},
		{"half landed", judge.OneVersion, func(s *story) { s.read(5, "m", named, 4, ok, files{"y": ""}) }},
		{"a path before its landing", judge.OneVersion, func(s *story) { s.read(3.5, "m", named, 3, ok, files{"x": "x1"}) }},
		{"a later revision landed too", judge.RightBytes, func(s *story) { s.read(5, "m", named, 4, ok, files{"z": "z1"}) }},
		{"a later revision lost", judge.Saved, func(s *story) { s.stage(5, history.Get, 0, nil).Outcome = history.NotFound }},
		{"a read that a landing overtakes", "", func(s *story) { s.stage(4, history.Get, 0, nil).Outcome = history.Conflict }},
		{"a read refused for no landing", judge.Stages, func(s *story) { s.stage(5, history.Get, 0, nil).Outcome = history.Conflict }},
		{"a stale read", judge.Saved, func(s *story) { s.stage(3.5, history.Get, 2, files{"x": "x1", "y": "y1"}) }},
		{"landed and still staged", judge.Stages, func(s *story) { s.stage(5, history.Get, 3, files{"y": "y1", "z": "z1"}) }},
		{"landed twice", judge.Stages, func(s *story) { s.landStage(5, "lab/5.1", 2, 5) }},
		{"all of it, less a revision", judge.Stages, func(s *story) { s.Publishes[len(s.Publishes)-1].WholeStage = true }},
		{"refused for no rival", judge.Stages, func(s *story) { s.landStage(5, "lab/5.1", 3, 0) }},
		{"a forbidden landing", judge.Stages, func(s *story) { s.stage(5, history.Misland, 3, nil) }},
		{"one number for two additions", judge.Stages, func(s *story) { s.stage(5, history.Add, 3, files{"w": "w1"}) }},
		{"a revoked key's file landed", judge.RightBytes, func(s *story) {
			s.stage(5, history.Add, 4, files{"w": "w1"}).Key = "thief"
			s.stage(6, history.Drop, 0, nil).Key = "thief"
			s.landStage(7, "lab/5.1", 5, 5)
			s.read(8, "m", named, 5, ok, files{"z": "z1", "w": "w1"})
		}},
		{"by hash, before it landed", judge.Embargo, func(s *story) { s.giveByHash(3.5, "x1") }},
		{"by hash, beside what landed", judge.Embargo, func(s *story) { s.giveByHash(5, "z1") }},
		{"by hash, before it was spread", judge.Embargo, func(s *story) { s.giveByHash(5, "z1"); s.stage(6, history.Spread, 0, nil) }},
		{"by hash, once it was spread", "", func(s *story) { s.stage(5, history.Spread, 0, nil); s.giveByHash(6, "z1") }},
	})
}

func TestTags(t *testing.T) {
	const ok, named, expired = history.OK, history.Named, history.Expired
	tagged := func() *story {
		s := sound()
		s.FaultsKnown = false
		s.tag(3, 2)
		return s
	}
	giveAndDrop := func(server string) func(*story) {
		return func(s *story) {
			s.read(4, server, named, 2, ok, nil).Tag = "t"
			s.read(30, server, named, 0, history.NotHeld, nil).Tag = "t"
			if server == "m" {
				s.read(31, server, named, 2, history.NotHeld, nil)
			}
		}
	}
	forgetAt := func(when float64) func(*story) {
		return func(s *story) {
			s.Drill, s.Reads = "backup", nil
			s.Faults = append(s.Faults, history.Fault{Span: at(5, 6), Kind: history.Recover, Kept: 3, Fresh: 1000})
			s.read(when, "o1", named, 0, history.NotFound, nil).Tag = "t"
		}
	}
	unknownAt := func(when float64) func(*story) {
		return func(s *story) {
			s.Drill, s.Reads, s.TagKeepers = "backup", nil, s.Mirrors
			s.Faults = append(s.Faults, history.Fault{Span: at(5, 6), Kind: history.Recover, Kept: history.Everything, Fresh: 1000})
			s.read(4, "m", named, 2, ok, nil).Tag = "t"
			r := s.read(when, "m", named, 0, history.NotHeld, nil)
			r.Tag, r.Error = "t", `this server knows no tag "t"`
		}
	}
	unknownAfter := func(kind history.FaultKind, struck, server string) func(*story) {
		return func(s *story) {
			s.TagKeepers = s.Mirrors
			s.fault(at(5, 6), kind, struck)
			s.read(4, server, named, 2, ok, nil).Tag = "t"
			r := s.read(7, server, named, 0, history.NotHeld, nil)
			r.Tag, r.Error = "t", `this server knows no tag "t"`
		}
	}
	restoreAt := func(when float64) func(*story) {
		return func(s *story) {
			s.TagKeepers = s.Mirrors
			s.fault(at(when, when), history.Restore, "m")
			giveAndDrop("m")(s)
		}
	}
	judgeEach(t, tagged, []forgery{
		{"sound", "", func(s *story) {
			s.read(30, "o1", named, 2, ok, files{"b": "b1"}).Tag = "t"
			s.read(30, "m", named, 2, history.NotHeld, nil)
			s.tag(40, 0)
			s.read(41, "o1", named, 0, expired, nil).Tag = "t"
			s.read(51, "o1", named, 2, expired, nil)
		}},
		{"made for a second version", judge.Tags, func(s *story) { s.tag(4, 3) }},
		{"made again", judge.Tags, func(s *story) { s.tag(4, 0); s.tag(5, 2) }},
		{"read as a second version", judge.Tags, func(s *story) { s.read(4, "m", named, 3, ok, nil).Tag = "t" }},
		{"forgotten", judge.Tags, func(s *story) { s.read(4, "o1", named, 0, history.NotFound, nil).Tag = "t" }},
		{"expired by name", judge.Tags, func(s *story) { s.read(30, "m", named, 0, expired, nil).Tag = "t" }},
		{"expired by number", judge.Tags, func(s *story) { s.read(30, "o1", named, 2, expired, nil) }},
		{"expired with its tag", judge.Tags, func(s *story) { s.tag(40, 0); s.read(41, "o1", named, 2, expired, nil) }},
		{"let go early by a mirror", judge.Retention, func(s *story) { s.read(5, "m", named, 2, history.NotHeld, nil) }},
		{"not held, though its tag was refused", judge.Whole, func(s *story) {
			s.Taggings[0].Outcome = history.Conflict
			s.read(30, "m", named, 2, history.NotHeld, nil)
		}},
		{"let go in time by a mirror", "", giveAndDrop("m")},
		{"dropped by a mirror that keeps tags", judge.Tags, func(s *story) { s.TagKeepers = s.Mirrors; giveAndDrop("m")(s) }},
		{"lost with that mirror's disk", "", func(s *story) {
			s.TagKeepers = s.Mirrors
			s.fault(at(10, 11), history.Wipe, "m")
			giveAndDrop("m")(s)
		}},
		{"lost as that mirror is restored", "", restoreAt(10)},
		{"dropped after it was restored", judge.Tags, restoreAt(2)},
		{"dropped by an origin node", judge.Tags, giveAndDrop("o1")},
		{"let go in time in a drill", "", func(s *story) { s.Drill, s.Reads = "backup", nil; giveAndDrop("m")(s) }},
		{"let go early in a drill", judge.Whole, func(s *story) {
			s.Drill, s.Reads = "backup", nil
			s.read(4, "m", named, 2, ok, nil)
			s.read(5, "m", named, 2, history.NotHeld, nil)
		}},
		{"unknown to a keeper after a recovery", "", unknownAt(7)},
		{"unknown to it before", judge.Tags, unknownAt(4.5)},
		{"unknown to it long after", judge.Tags, unknownAt(17)},
		{"unknown to a keeper after a rotation", "", unknownAfter(history.Rotate, "", "m")},
		{"unknown to an origin node after a rotation", judge.Tags, unknownAfter(history.Rotate, "", "o1")},
		{"unknown to a keeper after an origin node lost its disk", judge.Tags, unknownAfter(history.Wipe, "o1", "m")},
		{"forgotten by a recovery", "", forgetAt(7)},
		{"forgotten before the disaster", judge.Tags, forgetAt(4)},
		{"409 until a mirror hears of the deletion", "", func(s *story) {
			s.FaultsKnown = true
			s.tag(40, 0)
			s.read(49, "m", named, 2, history.NotHeld, nil)
		}},
		{"409 long after it", judge.NoStall, func(s *story) {
			s.FaultsKnown = true
			s.tag(40, 0)
			s.read(51, "m", named, 2, history.NotHeld, nil)
		}},
		{"gone at the end", judge.Tags, func(s *story) {
			r := s.read(30, "m", named, 0, history.NotHeld, nil)
			r.Tag, r.Final = "t", true
		}},
	})
}

func TestARecoveryMayLoseATagWhoseVersionNoSurvivorHas(t *testing.T) {
	lost := func() *story {
		s := sound()
		s.Drill, s.FaultsKnown, s.Reads = "backup", false, nil
		s.tag(0.5, 2)
		s.Faults = []history.Fault{{Span: at(5, 6), Kind: history.Recover, Kept: 3, Logged: 1, Fresh: 1000, LostTags: []string{"t"}}}
		s.read(9, "o1", history.Named, 0, history.Expired, nil).Tag = "t"
		return s
	}
	judgeEach(t, lost, []forgery{
		{"every mirror skipped it", "", func(*story) {}},
		{"one offered it", judge.Tags, func(s *story) { s.read(2, "m", history.Newest, 2, history.OK, nil) }},
		{"one gave it by the tag", judge.Tags, func(s *story) { s.read(2, "m", history.Named, 2, history.OK, nil).Tag = "t" }},
		{"the backup has it", judge.Tags, func(s *story) { s.Faults[0].Logged = 2 }},
		{"it was lost in silence", judge.Tags, func(s *story) { s.Faults[0].LostTags = nil }},
	})
}

func TestARecoveryEndsTheSpreadingOfLaterAdditions(t *testing.T) {
	spread := func() *story {
		s := sound()
		s.Drill, s.FaultsKnown, s.Reads = "backup", false, nil
		s.stage(3, history.Spread, 0, nil)
		s.Faults = []history.Fault{{Span: at(5, 6), Kind: history.Recover, Kept: 3, Logged: 1, Fresh: 1000}}
		s.stage(7, history.Add, 1001, files{"x": "x1"})
		return s
	}
	judgeEach(t, spread, []forgery{
		{"one that began afterwards", judge.Embargo, func(s *story) { s.giveByHash(8, "x1") }},
		{"one whose first run the lost origin took", "", func(s *story) { s.StageActs[1].Start = at(4, 4).Start; s.giveByHash(4.5, "x1") }},
	})
}

func TestWhatARecoveryMayForget(t *testing.T) {
	lost := func() *story {
		s := sound()
		s.Drill, s.FaultsKnown, s.Reads = "backup", false, nil
		s.stage(0.5, history.Add, 1, files{"x": "x1"})
		s.stage(9, history.Get, 0, nil).Outcome = history.NotFound
		return s
	}
	recoverFrom := func(logged uint64) func(*story) {
		return func(s *story) {
			s.Faults = append(s.Faults, history.Fault{Span: at(5, 6), Kind: history.Recover, Kept: 3, Logged: logged, Fresh: 1000})
		}
	}
	judgeEach(t, lost, []forgery{
		{"an addition after the backup", "", recoverFrom(1)},
		{"one before it", judge.Saved, recoverFrom(3)},
		{"one that a survivor has", judge.Saved, recoverFrom(history.Everything)},
	})
}
