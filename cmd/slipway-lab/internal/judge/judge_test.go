package judge_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
)

type (
	files = history.Files
	// story is a history being written, with times in seconds.
	story struct{ history.History }
)

func at(start, end float64) history.Span {
	return history.Span{Start: time.Duration(start * 1e9), End: time.Duration(end * 1e9)}
}

// land adds the next root, which comes from the attempt with the tag.
func (s *story) land(tag string) {
	var last history.Note
	if len(s.Roots) > 0 {
		last = history.ParseNote(s.Roots[len(s.Roots)-1].Text)
	}
	text := fmt.Sprintf("slipway root v1\nversion %d\nparent %s\nstamp %d\nretention 10000\nmessage %q\n", last.Version+1, last.ID, last.Stamp+1, tag)
	s.Roots = append(s.Roots, history.Root{Server: "o1", Text: text})
}

// publish adds an attempt, and returns it for editing until the next is added.
func (s *story) publish(span history.Span, tag string, outcome history.Outcome, version uint64, before, after files) *history.Publish {
	s.Publishes = append(s.Publishes, history.Publish{Span: span, Client: "p", Tag: tag, Change: tag[:len("lab/1")], Old: before, New: after, Outcome: outcome, Version: version})
	return &s.Publishes[len(s.Publishes)-1]
}

func (s *story) read(when float64, who string, ask history.Ask, version uint64, outcome history.Outcome, got files) *history.Read {
	r := history.Read{Span: at(when, when+0.01), Client: who, Ask: ask, Version: version, Outcome: outcome, Files: got}
	if slices.Contains(s.Origins, who) || slices.Contains(s.Mirrors, who) {
		r.Client, r.Server = "", who
	}
	s.Reads = append(s.Reads, r)
	return &s.Reads[len(s.Reads)-1]
}

func (s *story) fault(span history.Span, kind history.FaultKind, server string) {
	s.Faults = append(s.Faults, history.Fault{Span: span, Kind: kind, Server: server})
}

// sound has three versions, the last from a killed attempt whose retry was acknowledged.
func sound() *story {
	s := &story{}
	s.Header = history.Header{Folder: "lab", Origins: []string{"o1", "o2", "o3"}, Mirrors: []string{"m"}, FaultsKnown: true}
	s.publish(at(0, 0.1), "lab/1.1", history.OK, 1, nil, files{"a": "a1", "b": "b1"})
	s.publish(at(1, 1.1), "lab/2.1", history.OK, 2, files{"a": "a1"}, files{"a": "a2"})
	s.publish(at(2, 2.1), "lab/3.1", history.Killed, 0, files{"b": "b1"}, files{"b": ""})
	s.publish(at(2.5, 2.6), "lab/3.2", history.OK, 3, files{"b": "b1"}, files{"b": ""})
	for _, tag := range []string{"lab/1.1", "lab/2.1", "lab/3.1"} {
		s.land(tag)
	}
	s.read(1.2, "c", history.Newest, 2, history.OK, files{"a": "a2", "b": "b1"}).All = "."
	s.read(2.7, "m", history.Newest, 2, history.OK, nil)
	s.read(2.8, "m", history.Newest, 3, history.OK, nil)
	return s
}

func TestJudge(t *testing.T) {
	const ok, named, newest = history.OK, history.Named, history.Newest
	change := func(s *story, span history.Span) {
		s.publish(span, "lab/4.1", ok, 4, nil, files{"c": "c4"})
		s.land("lab/4.1")
	}
	shareStamp := func(s *story) {
		root := &s.Roots[len(s.Roots)-1]
		stamp := history.ParseNote(root.Text).Stamp
		root.Text = strings.Replace(root.Text, fmt.Sprint("stamp ", stamp), fmt.Sprint("stamp ", stamp-1), 1)
	}
	takeDown := func(s *story, complied ...string) {
		s.Takedowns = append(s.Takedowns, history.Takedown{Span: at(3, 3.1), Digest: "a2", Complied: complied})
	}
	refuse := func(s *story, when float64) { s.read(when, "m", named, 3, history.TakenDown, nil).Refused = "a" }
	undoneMeanwhile := func(s *story, killedAt float64) {
		s.publish(at(killedAt, killedAt+0.1), "lab/4.1", history.Killed, 0, files{"b": "b1"}, files{"b": ""})
		s.publish(at(3.1, 3.2), "lab/5.1", ok, 4, nil, nil).Revert = 3
		s.land("lab/5.1")
		s.publish(at(3.5, 3.6), "lab/4.2", ok, 4, files{"b": "b1"}, files{"b": ""})
	}
	revertDeletion := func(s *story) {
		s.publish(at(3.1, 3.2), "lab/4.1", ok, 4, nil, nil).Revert = 3
		s.land("lab/4.1")
	}
	takeForRerun := func(s *story, when float64, tag, path string) {
		s.publish(at(when, when+0.05), tag, history.Other, 0, nil, files{path: ""}).Error = "this key published these very changes"
	}
	outliveRevert := func(s *story, first history.Outcome, later files) {
		revertDeletion(s)
		s.Publishes[len(s.Publishes)-1].Outcome = first
		s.publish(at(3.3, 3.4), "lab/5.1", ok, 5, nil, later).Base = 4
		s.land("lab/5.1")
		p := s.publish(at(3.5, 3.6), "lab/4.2", ok, 4, nil, nil)
		p.Revert, p.Outlived = 3, true
	}
	nameOwnRevert := func(s *story) *history.Publish {
		revertDeletion(s)
		s.Publishes[len(s.Publishes)-1].Client = "reverter"
		p := s.publish(at(3.5, 3.6), "lab/5.1", history.Other, 0, nil, nil)
		p.Client = "reverter"
		p.Revert, p.Error = 4, "is itself the revert that an interrupted run made"
		return &s.Publishes[len(s.Publishes)-2]
	}
	tests := []forgery{
		{"sound", "", func(*story) {}},
		{"a reverted change is refused", "", func(s *story) { revertDeletion(s); takeForRerun(s, 3.3, "lab/5.1", "b") }},
		{"another change is taken for it", judge.ClearErrors, func(s *story) { revertDeletion(s); takeForRerun(s, 3.3, "lab/5.1", "a") }},
		{"it is refused before its revert", judge.ClearErrors, func(s *story) { revertDeletion(s); takeForRerun(s, 3, "lab/5.1", "b") }},
		{"a revert is taken for a reverted one", judge.ClearErrors, func(s *story) {
			revertDeletion(s)
			s.publish(at(3.3, 3.4), "lab/5.1", ok, 5, nil, nil).Revert = 4
			s.land("lab/5.1")
			s.publish(at(3.5, 3.6), "lab/6.1", history.Other, 0, nil, nil).Error = "this key published these very changes"
		}},
		{"a retried revert's change is back", "", func(s *story) { outliveRevert(s, history.Killed, files{"b": ""}) }},
		{"something else has changed", judge.ClearErrors, func(s *story) { outliveRevert(s, history.Killed, files{"c": "c5"}) }},
		{"its path has other content", judge.ClearErrors, func(s *story) { outliveRevert(s, history.Killed, files{"b": "b5"}) }},
		{"it wasn't interrupted", judge.ClearErrors, func(s *story) { outliveRevert(s, ok, files{"b": ""}) }},
		{"an interrupted revert is named", "", func(s *story) { nameOwnRevert(s).KilledLate = true }},
		{"a finished one is", judge.ClearErrors, func(s *story) { nameOwnRevert(s) }},
		{"another client's is", judge.ClearErrors, func(s *story) { p := nameOwnRevert(s); p.KilledLate, p.Client = true, "other" }},
		{"its own retry is refused", judge.ClearErrors, func(s *story) { revertDeletion(s); takeForRerun(s, 3.3, "lab/3.3", "b") }},
		{"someone else's version", "", func(s *story) { s.land("other"); s.read(3, "c", newest, 4, ok, files{"a": "a2"}) }},
		{"acknowledged and lost", judge.Saved, func(s *story) { s.publish(at(3, 3.1), "lab/4.1", ok, 4, nil, files{"c": "c4"}) }},
		{"lost, and only its publisher has the root", judge.Saved, func(s *story) {
			change(s, at(3, 3.1))
			s.Roots[3].Server = "the publisher of lab/4.1"
			s.read(4, "c", history.Head, 3, ok, nil).Final = true
		}},
		{"acknowledged as no change", judge.Saved, func(s *story) { s.publish(at(3, 3.1), "lab/4.1", ok, 3, nil, files{"c": "c4"}) }},
		{"no change, since undone", "", func(s *story) { undoneMeanwhile(s, 3) }},
		{"no change, but undone before", judge.Linearizable, func(s *story) { undoneMeanwhile(s, 3.3) }},
		{"no change, with a stale number", judge.Linearizable, func(s *story) {
			undoneMeanwhile(s, 3)
			s.publish(at(3.3, 3.4), "lab/6.1", ok, 5, nil, files{"c": "c5"})
			s.land("lab/6.1")
		}},
		{"one stamp for two paths", "", func(s *story) { change(s, at(3, 3.1)); shareStamp(s) }},
		{"one stamp for two contents", judge.OneNumber, func(s *story) {
			change(s, at(3, 3.1))
			s.publish(at(3.3, 3.4), "lab/5.1", ok, 5, files{"c": "c4"}, files{"c": "c5"})
			s.land("lab/5.1")
			shareStamp(s)
		}},
		{"two roots", judge.OneNumber, func(s *story) { s.Roots = slices.Insert(s.Roots, 0, history.Root{Text: "version 3\n"}) }},
		{"refused and landed", judge.AppliesOnce, func(s *story) { s.Publishes[1].Outcome = history.Unavailable }},
		{"landed twice", judge.AppliesOnce, func(s *story) { change(s, at(3, 3.1)); s.Publishes[4].Change = "lab/2" }},
		{"another version's file", judge.OneVersion, func(s *story) { s.read(3, "c", named, 2, ok, files{"a": "a1"}) }},
		{"a short listing", judge.OneVersion, func(s *story) { s.read(3, "c", named, 2, ok, files{"a": "a2"}).All = "." }},
		{"nobody's bytes", judge.RightBytes, func(s *story) { s.read(3, "m", named, 2, ok, files{"a": "x"}) }},
		{"a client goes back", judge.NeverBack, func(s *story) { s.read(3, "c", newest, 1, ok, nil) }},
		{"a publisher goes back", judge.NeverBack, func(s *story) { s.read(3, "p", newest, 2, ok, nil) }},
		{"a client names an old version", "", func(s *story) { s.read(3, "c", named, 1, ok, files{"a": "a1"}) }},
		{"a mirror goes back", judge.NeverBack, func(s *story) { s.fault(at(2.9, 3), history.Kill, "m"); s.read(3, "m", newest, 2, ok, nil) }},
		{"a restored mirror goes back", "", func(s *story) { s.fault(at(2.9, 3), history.RollBack, "m"); s.read(3, "m", newest, 2, ok, nil) }},
		{"a mirror goes back as a drill restores it", judge.NeverBack, func(s *story) { s.fault(at(2.9, 3), history.Restore, "m"); s.read(3, "m", newest, 2, ok, nil) }},
		{"a restored origin node goes back", judge.NeverBack, func(s *story) {
			s.read(2.8, "o1", newest, 3, ok, nil)
			s.fault(at(2.9, 3), history.RollBack, "o1")
			s.read(3, "o1", newest, 2, ok, nil)
		}},
		{"offered and not held", judge.Whole, func(s *story) { s.read(3, "m", named, 3, history.NotHeld, nil) }},
		{"offered and cut off", judge.Whole, func(s *story) { s.read(3, "m", named, 3, history.CutOff, nil) }},
		{"skipped", "", func(s *story) { s.read(3, "m", named, 1, history.NotHeld, nil) }},
		{"expired early", judge.Retention, func(s *story) { s.read(10.9, "c", named, 1, history.Expired, nil) }},
		{"expired in time", "", func(s *story) { s.read(12.5, "c", named, 2, history.Expired, nil) }},
		{"expired early for a late mirror", judge.Retention, func(s *story) { s.read(12.5, "m", named, 2, history.Expired, nil) }},
		{"the newest expired", judge.Retention, func(s *story) { s.read(99, "c", named, 3, history.Expired, nil) }},
		{"a stale head", judge.Linearizable, func(s *story) { s.read(2.7, "o2", history.Head, 2, ok, nil) }},
		{"a head during a publish", "", func(s *story) { s.read(2.55, "o2", history.Head, 2, ok, nil) }},
		{"a lost update", judge.Linearizable, func(s *story) {
			s.publish(at(3, 3.1), "lab/4.1", ok, 4, nil, files{"a": "a4"}).Base = 1
			s.land("lab/4.1")
		}},
		{"a true conflict", "", func(s *story) { s.publish(at(3, 3.1), "lab/4.1", history.Conflict, 0, nil, files{"a": "a4"}).Base = 1 }},
		{"a false conflict", judge.Linearizable, func(s *story) { s.publish(at(3, 3.1), "lab/4.1", history.Conflict, 0, nil, files{"a": "a4"}).Base = 2 }},
		{"a revert", "", func(s *story) {
			s.publish(at(3, 3.1), "lab/4.1", ok, 4, nil, nil).Revert = 2
			s.land("lab/4.1")
			s.read(3.2, "c", newest, 4, ok, files{"a": "a1", "b": ""})
			s.publish(at(4, 4.1), "lab/5.1", history.Conflict, 0, nil, files{"a": "a5"}).Base = 1
		}},
		{"changed back, and overwritten", judge.Linearizable, func(s *story) {
			s.publish(at(3, 3.1), "lab/4.1", ok, 4, nil, nil).Revert = 2
			s.land("lab/4.1")
			s.publish(at(4, 4.1), "lab/5.1", ok, 5, nil, files{"a": "a5"}).Base = 1
			s.land("lab/5.1")
		}},
		{"taken down", "", func(s *story) { takeDown(s); s.read(3.2, "m", named, 3, ok, files{"a": "a2"}); refuse(s, 3.3) }},
		{"refused with no order", judge.Takedowns, func(s *story) { refuse(s, 3.3) }},
		{"given after a refusal", judge.Takedowns, func(s *story) { takeDown(s); refuse(s, 3.3); s.read(4, "m", named, 2, ok, files{"a": "a2"}) }},
		{"given after complying", judge.Takedowns, func(s *story) { takeDown(s, "m"); s.read(4, "m", named, 3, ok, files{"a": "a2"}) }},
		{"given long after", judge.NoStall, func(s *story) { takeDown(s); s.read(14, "m", named, 3, ok, files{"a": "a2"}) }},
		{"given after a lift", "", func(s *story) {
			takeDown(s, "m")
			refuse(s, 3.3)
			s.Takedowns[0].Lifted = at(3.9, 4).Start
			s.read(4, "m", named, 3, ok, files{"a": "a2"})
		}},
		{"refused once restored", judge.Takedowns, func(s *story) { takeDown(s); s.Takedowns[0].Restored = 3; refuse(s, 3.3) }},
		{"a mount gives what it has refused", judge.Takedowns, func(s *story) {
			takeDown(s)
			s.read(3.3, "c", named, 3, history.TakenDown, nil).Refused = "a"
			s.read(4, "c", named, 3, ok, files{"a": "a2"}).Mount = true
		}},
		{"an unpinned package is lost", judge.Unpinned, func(s *story) { s.read(3, "m", named, 0, history.NotFound, nil).Owed = 2 }},
		{"a misleading error", judge.ClearErrors, func(s *story) { s.read(3, "c", named, 2, history.NotFound, nil) }},
		{"slow with a minority down", judge.NoStall, func(s *story) { s.fault(at(3, 20), history.Pause, "o1"); change(s, at(3, 8.1)) }},
		{"refused again and again", judge.NoStall, func(s *story) {
			s.publish(at(3, 3.1), "lab/4.0", history.Unavailable, 0, nil, nil)
			s.publish(at(6, 6.1), "lab/5.1", history.Conflict, 0, nil, files{"a": "a5"})
			change(s, at(8, 8.1))
		}},
		{"refused by an old leader", "", func(s *story) { meetOldLeader(s, 7) }},
		{"refused after the upgrade", judge.NoStall, func(s *story) { meetOldLeader(s, 2) }},
		{"slow on a busy machine", "", func(s *story) { s.Hiccups = append(s.Hiccups, history.Hiccup(at(4, 5))); change(s, at(3, 8.1)) }},
		{"slow with a majority down", "", func(s *story) {
			s.fault(at(3, 20), history.Pause, "o1")
			s.fault(at(3, 10), history.Kill, "o2")
			change(s, at(3, 14))
		}},
		{"slow with a majority unproven and a member away", "", func(s *story) {
			s.fault(at(3, 20), history.Kill, "o1")
			s.fault(at(3, 4), history.Reboot, "o2")
			change(s, at(3, 24))
		}},
		{"slow with every member back", judge.NoStall, func(s *story) {
			s.fault(at(3, 4), history.Reboot, "o1")
			s.fault(at(3, 4), history.Reboot, "o2")
			change(s, at(3, 10))
		}},
		{"a mirror stays behind", judge.NoStall, func(s *story) { change(s, at(3, 3.1)); s.read(14, "m", newest, 3, ok, nil) }},
		{"a mirror is cut off", "", func(s *story) {
			change(s, at(3, 3.1))
			s.fault(at(3, 6), history.Cut, "m")
			s.read(14, "m", newest, 3, ok, nil)
		}},
	}
	judgeEach(t, sound, tests)
}

// FuzzJudge checks that any file is either refused or judged.
func FuzzJudge(f *testing.F) {
	path, s := filepath.Join(f.TempDir(), "history.jsonl"), sound()
	recorder, err := history.Create(path, s.Header)
	if err != nil {
		f.Fatal(err)
	}
	for _, p := range s.Publishes {
		recorder.Publish(p)
	}
	for _, r := range s.Reads {
		recorder.Read(r)
	}
	for _, r := range s.Roots {
		recorder.Root(r.Server, r.Text)
	}
	if err := recorder.Close(); err != nil {
		f.Fatal(err)
	}
	if h, err := history.Load(path); err != nil || judge.Judge(h).String() != judge.Judge(&s.History).String() {
		f.Fatalf("the history didn't read back: %v", err)
	}
	saved, _ := os.ReadFile(path)
	f.Add(saved)
	f.Fuzz(func(t *testing.T, file []byte) {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		if err := os.WriteFile(path, file, 0o644); err != nil {
			t.Fatal(err)
		}
		if h, err := history.Load(path); err == nil {
			judge.Judge(h)
		}
	})
}

func meetOldLeader(s *story, upgraded float64) {
	s.fault(at(0, upgraded), history.Upgrade, "")
	s.publish(at(3, 3.1), "lab/4.0", history.Unavailable, 0, nil, nil)
	s.Publishes[len(s.Publishes)-1].Error = "finish upgrading the origin"
	s.publish(at(6, 6.1), "lab/5.1", history.Conflict, 0, nil, files{"a": "a5"})
	s.publish(at(8, 8.1), "lab/4.1", history.Conflict, 0, nil, files{"a": "a4"})
}
