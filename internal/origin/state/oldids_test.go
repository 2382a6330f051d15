package state

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// age has later requests displace all that have been decided.
func (f *fixture) age() {
	for range MaxRequests {
		f.Requests.refuse("other", f.NewRequestID(), errWithdrawn)
	}
}

// index moves the old ids to a map, as the leader does to the record.
func (f *fixture) index(to map[string]string) {
	ids, through := f.UnindexedIDs(maxUnindexed)
	for _, id := range ids {
		to[id.Key] = id.Outcome
	}
	f.must(Command{Archive: &Archive{Tree: object.Sum(fmt.Append(nil, through)), Segment: f.Record.Segments + 1, IDs: through}})
}

func (f *fixture) oldDecision(index map[string]string, name string) Result {
	f.t.Helper()
	outcome, found := index[strings.Join(f.OldIDKeys(builder, f.NewRequestID(), name), " ")]
	if !found {
		f.t.Fatalf("the index lacks %q", name)
	}
	return f.OldDecision(outcome)
}

func TestAnOldIDKeepsItsOutcomeUntilTheIndexHasIt(t *testing.T) {
	f, index := newFixture(t), map[string]string{}
	f.must(f.change(builder, "made"))
	unchanged := f.change(builder, "unchanged")
	unchanged.Publish.Next = nil
	f.must(unchanged)
	f.age()
	f = f.restored()
	if got := f.must(f.change(builder, "unchanged")); got.Version != 1 || got.Made || !got.Repeated {
		t.Errorf("before the index has it, it gives %+v", got)
	}
	judgedBefore := f.change(builder, "made")
	f.index(index)
	f.fails(judgedBefore, ErrStale)
	if got := f.oldDecision(index, "made").Outcome; got.Version != 1 || !got.Made || !got.Repeated || got.Added != 1 {
		t.Errorf("the index gives %+v", got)
	}
	if len(f.Requests.byDigest) != MaxRequests {
		t.Errorf("%d digests are in memory", len(f.Requests.byDigest))
	}
}

func TestNoNewIDIsTakenForAUsedOne(t *testing.T) {
	f := newFixture(t)
	f.Requests.Spent.Add("", false)
	for i := range f.Requests.Spent { // as after many millions of ids
		f.Requests.Spent[i] = 0xff
	}
	f.index(map[string]string{})
	job := f.change(builder, "new")
	if _, known := f.Decision(builder, job.Publish.ID, "new"); known || len(f.OldIDKeys(builder, job.Publish.ID, "new")) == 0 {
		t.Fatal("the filter has decided, and not the index")
	}
	job.Publish.Segments = f.Record.Segments
	if got := f.must(job); !got.Made || got.Repeated {
		t.Errorf("got %+v", got)
	}
}

func TestAnOldStagedIDFollowsItsStage(t *testing.T) {
	r, index := &recorder{fixture: newFixture(t), used: map[string]bool{}}, map[string]string{}
	landed, dropped := r.addRevision("landed", builder, "lands"), r.addRevision("dropped", builder, "goes")
	r.age()
	r.index(index)
	r.fixture = r.restored()
	if got, _ := r.Decision(builder, r.NewRequestID(), "goes"); len(index) > 0 || got.Outcome.Staged == nil {
		t.Fatalf("while it is staged, it gives %+v, and the index has %v", got, index)
	}
	landing := r.change(admin, "")
	landing.Publish.Landing = &Landing{StageRevision: landed, Count: 1}
	r.add(landing)
	r.add(Command{By: admin, Drop: &control.StageDrop{Name: dropped.Name, Through: dropped.Revision}})
	r.index(index)
	if got := r.oldDecision(index, "lands").Outcome; got.LandedIn != 1 || *got.Staged != landed {
		t.Errorf("once landed, it gives %+v", got)
	}
	_, indexed := index[strings.Join(r.OldIDKeys(builder, r.NewRequestID(), "goes"), " ")]
	if _, known := r.Decision(builder, r.NewRequestID(), "goes"); known || indexed {
		t.Error("the dropped job can't be run again")
	}
}

func TestAnIDIsRefusedIfItsOutcomeIsLost(t *testing.T) {
	for name, lose := range map[string]func(*fixture){
		"before the upgrade": func(f *fixture) {
			f.Version, f.Requests.Old = Version7, nil
			f.age()
			f.must(Command{Raise: Version8})
		},
		"while no segment could be written": func(f *fixture) {
			for i := range MaxRequests + maxUnindexed {
				f.noteLanded(credential.Identity{Name: "other"}, f.NewRequestID(), fmt.Sprint(i), decision{})
			}
		},
		"with the record": func(f *fixture) {
			f.age()
			f.index(map[string]string{})
			f.restoreOldIDs(Recover{Descent: Descent{Through: 1}}, 1, Record{})
		},
	} {
		f := newFixture(t)
		f.must(f.change(builder, "old"))
		lose(f)
		if got, _ := f.restored().Decision(builder, f.NewRequestID(), "old"); !errors.Is(got.Err, control.ErrForgotten) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestARecoveryDoubtsTheIndexedIDsOfAHistoryThatItLeft(t *testing.T) {
	f, index := newFixture(t), map[string]string{}
	f.must(f.change(builder, "kept"))
	f.must(f.change(builder, "forked"))
	f.age()
	f.index(index)
	f.restoreOldIDs(Recover{Descent: Descent{Through: 1}, OldIDs: checkpoint.Filter{1}, OldIDsLogged: true}, 2, f.Record)
	if kept, forked := f.oldDecision(index, "kept"), f.oldDecision(index, "forked"); kept.Err != nil || forked.Err == nil {
		t.Errorf("got %+v and %+v", kept, forked)
	}
	if len(f.Requests.Old.Lost) > 0 {
		t.Error("new ids may be refused, though the index is whole")
	}
}
