package commit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A listedStage is a [Stage] with one revision.
type listedStage struct {
	changes    []manifest.Change
	conditions []Condition
	readings   int
}

// stage returns one that makes some changes to a head.
func (m *memory) stage(head Head, text string) *listedStage {
	s := new(listedStage)
	for c, err := range manifest.Diff(m.t.Context(), m, head.Tree, m.force(head, text).Tree) {
		m.check(err)
		s.changes = append(s.changes, manifest.Change{Path: c.Path, Old: withoutChildren(c.Old), New: withoutChildren(c.New)})
	}
	return s
}

func (s *listedStage) Changes(ctx context.Context) Changes {
	s.readings++
	return sequence(s.changes)(ctx)
}

func (s *listedStage) Conditions(context.Context) iter.Seq2[Condition, error] {
	return func(yield func(Condition, error) bool) {
		for _, c := range s.conditions {
			if !yield(c, nil) {
				return
			}
		}
	}
}

func (s *listedStage) Copies(context.Context) iter.Seq2[Copied, error] {
	return func(func(Copied, error) bool) {}
}

func (s *listedStage) Unseen() Unseen               { return Unseen{} }
func (s *listedStage) TakenOutLater(string) TakeOut { return TakeOut{} }

func (s *listedStage) Naming(_ context.Context, path string) (Naming, error) {
	if slices.ContainsFunc(s.changes, func(c manifest.Change) bool { return c.Path == path }) {
		return Naming{Held: true, HeldFrom: 1, Last: 1, Changed: 1}, nil
	}
	return Naming{}, nil
}

func (m *memory) landing(base Head, s Stage, own, flags string) *Commit {
	request := m.request(base, own, flags)
	request.Staged = s
	return New(m, request)
}

func (m *memory) rehearse(head Head, s Stage) (*Rehearsal, error) {
	return Rehearse(m.t.Context(), m, control.Request{}, s, head, head.NextStamp(0))
}

// carry returns nil for a rehearsal that a version has ended.
func (m *memory) carry(r *Rehearsal, next Head) *Rehearsal {
	if r == nil || r.IsOn(next) {
		return r
	}
	carried, err := r.Carry(m.t.Context(), m, next)
	if _, overlaps := errors.AsType[*manifest.OverlapError](err); !overlaps {
		m.check(err)
	}
	return carried
}

// readersTimes has what each of many paths last gave.
type readersTimes map[string]manifest.Entry

// see fails if a path gives an earlier time than it has, or other content under the same.
func (seen readersTimes) see(m *memory, head Head) error {
	for path, last := range seen {
		now, err := asRead(m.t.Context(), manifest.Tree{Nodes: m, Root: head.Tree}, path)
		if m.check(err); now.Kind != manifest.File {
			continue
		}
		if now.Stamp < last.Stamp || (now.Stamp == last.Stamp && !now.Same(last)) || now.Stamp > head.Stamp {
			return fmt.Errorf("%s went from time %d to %d, in a version of %d", path, last.Stamp, now.Stamp, head.Stamp)
		}
		seen[path] = now
	}
	return nil
}

func TestARehearsedLandingAgreesWithAFreshJudgementAndTimesRise(t *testing.T) {
	t.Parallel()
	landed := 0
	for seed := range uint64(12_000) {
		d, m := dice{rand.New(rand.NewPCG(seed, 2))}, newMemory(t)
		story := []string{d.changes(25), d.changes(3)}
		head := m.force(Head{}, story[0])
		staged := m.stage(head, story[1])
		if seed%8 == 0 {
			folder := d.pick("a", "b", "a/b")
			node, _ := manifest.Tree{Nodes: m, Root: head.Tree}.Folder(t.Context(), folder)
			staged.conditions = []Condition{{Revision: 1, Kind: checked, Scope: control.Path(folder), Folder: control.Path(folder), Seen: node}}
		}
		r, _ := m.rehearse(head, staged)
		seen := readersTimes{}
		for range 150 {
			seen[d.path()] = manifest.Entry{}
		}
		m.check(seen.see(m, head))
		publishFix := func() {
			story = append(story, d.changes(1))
			head = m.publishAtNoon(head, story[len(story)-1])
			m.check(seen.see(m, head))
			r = m.carry(r, head)
		}
		for range d.IntN(4) {
			publishFix()
		}
		if r == nil {
			continue
		}
		base, own, flags := head, d.pick("", d.changes(2)), "base "+d.pick("", "", "overwrite", "grant=a", "grant=a/b grant=b")
		story = append(story, "landing "+own+" with "+flags)
		c := m.landing(base, staged, own, flags)
		c.Rehearsal = r
		got, err := c.Apply(t.Context(), head, noon+d.Int64N(6))
		if err == nil && d.IntN(2) == 0 {
			publishFix()
			c.Rehearsal = r
			got, err = c.Rebase(t.Context(), got, head, noon)
		}
		if _, overlaps := errors.AsType[*manifest.OverlapError](err); overlaps {
			continue
		}
		want, wantErr := m.landing(base, staged, own, flags).Apply(t.Context(), head, noon)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("after %q it gives %v, and a fresh judgement %v", story, err, wantErr)
		}
		if err != nil {
			continue
		}
		landed++
		counts := func(r Result) string { return fmt.Sprint(r.Added, r.Changed, r.Deleted, r.Root.Count, r.Root.Size) }
		if differs := m.diff(want.Root.Tree, got.Root.Tree); differs != "" || counts(got) != counts(want) {
			t.Fatalf("after %q it counts %s, not %s, and differs in %q", story, counts(got), counts(want), differs)
		}
		if err := seen.see(m, got.Next()); err != nil {
			t.Fatalf("after %q, %v", story, err)
		}
	}
	if landed < 2500 {
		t.Errorf("only %d landed", landed)
	}
}

func TestARehearsalEndsWhereAReadersTimeCouldGoBack(t *testing.T) {
	for _, c := range []struct {
		staged string
		fixes  []string
		lasts  bool
	}{
		{"d/f=2 d/new=1", []string{"d/other=1", "-d/other", "g=2", "alias>g"}, true},
		{"d/new=1", []string{"d/new=0", "-d/new"}, false},
		{"d/f=2", []string{"alias>d/f"}, false},
		{"d/f=2", []string{"folder>d"}, false},
	} {
		m := newMemory(t)
		head := m.force(Head{}, "d/f=1 g=1")
		r, err := m.rehearse(head, m.stage(head, c.staged))
		m.check(err)
		for _, fix := range c.fixes {
			head = m.publishAtNoon(head, fix)
			r = m.carry(r, head)
		}
		if (r != nil) != c.lasts {
			t.Errorf("after %q, whether the rehearsal of %q lasts is %v", c.fixes, c.staged, r != nil)
		}
	}
}

func TestARepointedSymlinkAndAnIndexGetTheLandingsTime(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "42/f=1 Packages= current>42")
	staged := m.stage(head, "43/f=2 Packages=, current>43")
	r, err := m.rehearse(head, staged)
	m.check(err)
	head = m.publishAtNoon(head, "42/f=3")
	c := m.landing(head, staged, "", "")
	c.Rehearsal = m.carry(r, head)
	result, err := c.Apply(t.Context(), head, 2*noon)
	m.check(err)
	if got := m.leaves(result); got != "42/f@1000 43/f@2 Packages@2000 current@2000" {
		t.Errorf("the landing has %s", got)
	}
}

func TestARehearsedLandingCostsOnlyWhatHasChangedSince(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "index= pool/7/old=")
	staged := m.stage(head, wide(300, "p"))
	r, err := m.rehearse(head, staged)
	m.check(err)
	fixed := m.force(head, "pool/7/new=")
	m.loads, staged.readings = 0, 0
	c := m.landing(fixed, staged, "index=2", "base grant=pool grant=index")
	c.Rehearsal = m.carry(r, fixed)
	result, err := c.Apply(t.Context(), fixed, 100)
	if m.check(err); m.loads > 150 || staged.readings > 0 || result.Added != r.result.Added || result.Changed != 1 {
		t.Errorf("it loaded %d nodes, read the stage %d times, and counts %+v", m.loads, staged.readings, result.Result)
	}
}

func TestARehearsedStageNeedsItsIndexWhenItLands(t *testing.T) {
	const list = "dists/s/Packages=Filename:pool/"
	for _, c := range []struct{ staged, fix, own, want string }{
		{"-pool/a.deb pool/b.deb=", "", "", `names "pool/a.deb"`},
		{"-pool/a.deb pool/b.deb=", "", list + "b.deb", ""},
		{"-pool/a.deb pool/b.deb=", "", list + "c.deb", `names "pool/c.deb"`},
		{"-pool/spare.deb", "", "", ""},
		{"-pool/spare.deb", list + "spare.deb", "", `names "pool/spare.deb"`},
		{list + "spare.deb", "-pool/spare.deb", "", `names "pool/spare.deb"`},
	} {
		m := newMemory(t)
		head := m.force(Head{}, "pool/a.deb= pool/spare.deb= "+list+"a.deb")
		staged := m.stage(head, c.staged)
		r, err := m.rehearse(head, staged)
		m.check(err)
		head = m.force(head, c.fix)
		landing := m.landing(head, staged, c.own, "base")
		if landing.Rehearsal = m.carry(r, head); landing.Rehearsal == nil {
			t.Fatalf("%q ended the rehearsal of %q", c.fix, c.staged)
		}
		if _, err = landing.Apply(t.Context(), head, 100); c.want == "" {
			m.check(err)
		} else {
			wantRefusal(t, err, fail.ErrConflict, c.want)
		}
	}
}

func TestNoStampIsWithinATakedownsReach(t *testing.T) {
	m := newMemory(t)
	head := m.publishAtNoon(Head{}, "f=1")
	staged := m.stage(head, "again=bad")
	head.Takedowns.Orders = []trust.Order{{File: m.putFile("bad").Sum, Stamp: noon + 5, Lifted: true}} // that of a prepared stage
	if stamp := m.publishAtNoon(head, "again=bad").Stamp; stamp <= noon+5 {
		t.Errorf("the file came back with stamp %d, which the order covers", stamp)
	}
	if _, err := Rehearse(t.Context(), m, control.Request{}, staged, head, noon+5); err == nil {
		t.Error("the file was rehearsed under a stamp that the order covers")
	}
}
