package state

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// stageJobs adds revisions of one byte each, whose requests are named by their numbers.
func (f *fixture) stageJobs(name string, count int) {
	f.t.Helper()
	stage := f.Staged.Find(name)
	group := Staging{Stage: name, Last: stage.Last, From: stage.Tree, To: StageTrees{Tree: object.Sum(fmt.Append(nil, stage.Last))}}
	for i := range count {
		job := fmt.Sprint(stage.Last + 1 + uint64(i))
		group.Additions = append(group.Additions, Addition{By: builder, ID: f.NewRequestID(), Name: job, Made: true, Size: 1})
	}
	if err := f.Apply(Command{Staging: &group}).Err; err != nil {
		f.t.Fatalf("%v", err)
	}
}

func TestAFullStageCanLoseAFileAndIsThenRestored(t *testing.T) {
	full := Stage{Name: "full", Revisions: make([]Revision, MaxRevisions)}
	all := Stages{}.with(full)
	if all.CheckRoom("full", 1) == nil {
		t.Error("it takes another addition")
	}
	if err := all.CheckSpareRoom("full", 1); err != nil {
		t.Error(err)
	}
	full.Revisions = append(full.Revisions, Revision{})
	if _, _, err := (Stages{}).Restore(full); err != nil {
		t.Error(err)
	}
}

func TestEveryJobOfAHundredThousandKeepsItsOutcome(t *testing.T) {
	const jobs = 100_000
	f := newFixture(t)
	for range jobs / 10_000 {
		if err := f.Staged.CheckRoom("rebuild", 10_000); err != nil {
			t.Fatal(err)
		}
		f.stageJobs("rebuild", 10_000)
	}
	landing := f.change(admin, "landing")
	landing.Publish.Landing = f.Staged.Find("rebuild").Landing()
	version := f.must(landing).Version
	for _, job := range []int{1, jobs / 2, jobs} {
		if got, _ := f.Decision(builder, f.NewRequestID(), fmt.Sprint(job)); got.Err != nil || got.Outcome.LandedIn != version {
			t.Errorf("job %d has %+v", job, got)
		}
	}
}

func TestNewSizesReachTheirRevisionsThoughEarlierOnesHaveLanded(t *testing.T) {
	for _, cluster := range []ClusterVersion{Version7, Version8} {
		f := newFixture(t)
		f.stageJobs("rebuild", 3)
		stage := f.Staged.Find("rebuild")
		recount := Staging{Stage: stage.Name, Last: stage.Last, From: stage.Tree, To: stage.StageTrees}
		recount.SetSizes(stage, map[uint64]uint64{1: 100, 3: 7}, cluster)
		landing := f.change(admin, "landing")
		landing.Publish.Landing = &Landing{StageRevision: control.StageRevision{Name: stage.Name, Revision: 1}, Count: 1}
		f.must(landing)
		f.must(Command{Staging: &recount})
		if left := f.Staged.Find("rebuild").Revisions; len(left) != 2 || left[0].Size != 0 || left[1].Size != 7 {
			t.Errorf("cluster version %d leaves %+v", cluster, left)
		}
	}
}

func TestAJobsOwnDigestIsTheOneThatRelease8Kept(t *testing.T) {
	f, job := newFixture(t), credential.Identity{Role: credential.Publisher, Name: "ci/nightly", Maker: "key"}
	kept, own := f.RequestDigests(job, []byte("sum"))
	f.Version = Version8
	if old, _ := f.RequestDigests(job, []byte("sum")); old != own || kept == own {
		t.Errorf("it was %s, and is %s and %s", old, kept, own)
	}
}

func TestAJobThatOnlyItsRevisionTellsOfIsKnownUnderAnotherKey(t *testing.T) {
	f := newFixture(t)
	first, second := f.grantKey(builder, "first", 60), f.grantKey(builder, "second", 60)
	shared := f.SharedName(first, "build-7", []byte("paths"))
	f.must(Command{Time: noon, Staging: &Staging{
		Stage: "s", To: StageTrees{Tree: object.Sum(nil)},
		Additions: []Addition{{By: first, ID: f.NewRequestID(), Name: "build-7", Shared: shared, Digest: "asked", Made: true}},
	}})
	f.Requests = requests{} // as after a recovery from a backup
	f.restoreStagedNames()
	if got, known := f.Decision(second, f.NewRequestID(), "build-7", shared); !known || !got.Outcome.Repeated || got.Digest != "asked" {
		t.Errorf("the rerun got %+v", got)
	}
}

func TestALastingKeysRequestThatOnlyItsRevisionTellsOfKeepsItsDigest(t *testing.T) {
	f := newFixture(t)
	f.must(Command{Time: noon, Staging: &Staging{
		Stage: "s", To: StageTrees{Tree: object.Sum(nil)},
		Additions: []Addition{{By: builder, ID: f.NewRequestID(), Name: "build-7", Digest: "asked", Made: true}},
	}})
	f.Requests = requests{}
	f.restoreStagedNames()
	if got, known := f.Decision(builder, f.NewRequestID(), "build-7"); !known || got.Digest != "asked" {
		t.Errorf("the rerun got %+v", got)
	}
}
