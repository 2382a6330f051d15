package plan_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

const doubts = "asks [{--without doubted-checkpoints} {--trust-checkpoints }]"

// after adds what the admin's files have of a recovery whose node has run, and is lost.
func (s *scene) after(recovered origin) *scene {
	s.Keys.Held = append(s.Keys.Held, plan.HeldList{By: "repo.toml", Note: recovered.Chain().Note(recovered.Chain().Seq())})
	return s.withListsOf(recovered)
}

func TestASecondRecoveryFromOneBackupKeepsWhatTheFirstDid(t *testing.T) {
	o := newOrigin(true).publish().staged(1, 1).tagged("x", 1)
	o.grant(credential.Mirror)
	o.do(state.Command{Revoke: o.grant(credential.Publisher).Name})
	o.takeDown()
	alone := func() *scene { return onBackup(o.empty()).withBackup(o) }
	kept := func(p plan.Plan, _ origin) string {
		return fmt.Sprint(p.Unmirrored, p.Recorded, p.Grants, p.Takedowns, p.IDs, p.Checkpoint.Tags)
	}
	rows{"again": {alone().after(alone().recovered(t)), alone().outcome(kept)}}.check(t, kept)
}

func TestARevokedKeyDisplacesItsReplacementOnlyOnTheAdminsWord(t *testing.T) {
	snapshot := newOrigin(true).publish()
	leaked := snapshot.grant(credential.Publisher)
	later := snapshot.clone()
	later.do(state.Command{Revoke: leaked.Name})
	later.do(state.Command{Grant: &control.Grant{Name: leaked.Name, Role: leaked.Role, Key: "new"}})
	named := "[false] [" + leaked.Name + "]"
	found := func() *scene { return onOwnDisks(snapshot).withMirror(later, 1) }
	rows{
		"no flag":  {found(), doubts},
		"trusted":  {found().with("--trust-checkpoints"), "[true] []"},
		"given up": {found().with("--without", plan.DoubtedCheckpoints), named},
		"stolen":   {found().with("--stolen"), named},
	}.check(t, func(p plan.Plan, after origin) string {
		var isNew []bool
		for _, g := range after.SuspendedGrants() {
			isNew = append(isNew, checkpoint.HashKey(g.Key) == checkpoint.HashKey("new"))
		}
		return fmt.Sprint(isNew, p.MaybeRevoked)
	})
}

func TestASpreadingStageThatASnapshotLacksIsNamed(t *testing.T) {
	snapshot := newOrigin(true).publish()
	later := snapshot.staged(1, 1)
	later.do(state.Command{Spread: &control.StageRevision{Name: "s", Revision: 1}})
	rows{"a snapshot": {onOwnDisks(snapshot).withMirror(later, 1), "1"}}.check(t, func(p plan.Plan, _ origin) string { return fmt.Sprint(len(p.LostStages)) })
}

func TestTheOtherSideOfAForkIsSavedOrAskedAbout(t *testing.T) {
	a, b := twoHistories()
	expired := a[4].clone()
	expired.expire()
	expired.expire()
	rows{
		"only a checkpoint names it":    {onOwnDisks(a[4]).withMirror(b[3]), "asks [{--without acknowledged-versions}]"},
		"only its start is found":       {onOwnDisks(a[5]).withMirror(b[4], 3), "asks [{--without acknowledged-versions}]"},
		"only a backup has their base":  {onOwnDisks(expired).withBackup(b[3]), "3 since 2: true"},
		"nobody has their base":         {onOwnDisks(expired).withMirror(b[3], 3), "3 since 4: false"},
		"only an earlier one was found": {onOwnDisks(expired).withMirror(b[3], 1, 3), "3 since 1: false"},
	}.check(t, func(p plan.Plan, _ origin) (text string) {
		for _, e := range p.Exports {
			text += fmt.Sprintf("%d since %d: %v", e.Head.Version, e.Base.Version, e.Exact)
		}
		return text
	})
}

func TestAnInterruptedRecoveryOfAForkCanBeRunAgain(t *testing.T) {
	a, b := twoHistories()
	for _, flags := range [][]string{nil, {"--adopt", "3"}, {"--up-to", "3"}} {
		first := onOwnDisks(a[4]).withMirror(b[3], 3).with(flags...)
		done := first.recovered(t)
		again := func() *scene {
			s := onOwnDisks(done).withMirror(b[3], 3).with(flags...)
			s.Keys.Announced, s.Roots, s.Settled = a[4].Chain(), first.Roots, map[object.ID]bool{}
			for _, root := range first.Roots {
				s.Settled[root.ID()] = root.Version > 2
			}
			return s
		}
		tree := func(_ plan.Plan, after origin) string { return after.Head().Tree.String() }
		rows{fmt.Sprint(flags): {again(), done.Head().Tree.String()}}.check(t, tree)
		if flags == nil {
			rows{"the old origin went on": {again().withMirror(a[5], 5), "asks [{--abandon-list 2} {--up-to 2}]"}}.check(t, tree)
		}
	}
}

func TestADamagedFileOfTheNewestVersionCostsOnlyThatFile(t *testing.T) {
	a, _ := twoHistories()
	damaged := func() *scene {
		return onBackup(a[0].empty()).withBackup(a[2]).edit(func(s *scene) {
			s.Incomplete[a[2].Head().Tree] = plan.Damage{Err: errors.New("missing"), Paths: []string{"f"}}
		})
	}
	rows{
		"no flag":  {damaged(), "asks [{--up-to 1} {--without damaged-files}]"},
		"given up": {damaged().with("--without", plan.DamagedFiles), "2 true [1]"},
	}.check(t, func(p plan.Plan, _ origin) string { return fmt.Sprint(p.Content.Version, p.Pruned, p.Retained) })
}

func TestVersionsWhoseRootsABackupHasLostAreAskedAbout(t *testing.T) {
	a, _ := twoHistories()
	rootless := func(s *scene) { s.Rootless = []uint64{1, 2} }
	rows{
		"a mirror has the head": {onBackup(a[0].empty()).withMirror(a[2], 2).edit(rootless), "asks [{--without damaged-files}]"},
		"it has both":           {onBackup(a[0].empty()).withMirror(a[2], 1, 2).edit(rootless), "[1 2]"},
	}.check(t, func(p plan.Plan, _ origin) string { return fmt.Sprint(p.Retained) })
}

func TestALimitThatHasExpiredDoesNotFallBackToATag(t *testing.T) {
	o := newOrigin(true).publish().tagged("x", 1).publish().publish().publish()
	o.expire()
	o.expire()
	rows{
		"expired": {onOwnDisks(o).with("--up-to", "3"), "asks [{--without acknowledged-versions}]"},
		"the tag": {onOwnDisks(o).with("--up-to", "1"), "1"},
	}.check(t, func(p plan.Plan, _ origin) string { return fmt.Sprint(p.Content.Version) })
}

func TestAThiefsEarlyVersionNeitherEndsTagsNorIsAdopted(t *testing.T) {
	founded := newOrigin(true)
	thief, o := founded.clone().publish(), founded.clone().publish().publish().tagged("x", 2).publish()
	halted, expired := o.clone(), founded.clone().publish().publish().publish()
	halted.do(state.Command{Witness: thief.Head().Note})
	expired.expire()
	expired.expire()
	stolen := func(s *scene) *scene { return s.with("--up-to", "3", "--stolen") }
	rows{
		"it halted the origin":  {stolen(onOwnDisks(halted)), "[1 2 3], 0 tags lost"},
		"a mirror still has it": {stolen(onOwnDisks(halted).withMirror(thief, 1)), "asks [{--without tagged-versions}]"},
		"beside a backup":       {stolen(onBackup(o.empty()).withBackup(expired).withMirror(thief, 1)), "asks [{--adopt 3} {--adopt 1}]"},
		"the backup is adopted": {stolen(onBackup(o.empty()).withBackup(expired).withMirror(thief, 1)).with("--adopt", "3"), "[], 0 tags lost"},
	}.check(t, func(p plan.Plan, _ origin) string {
		return fmt.Sprintf("%v, %d tags lost", p.Retained, len(p.LostTags))
	})
}

func TestANotedOrderDoesNotUndoALaterLift(t *testing.T) {
	o := newOrigin(true).publish().publish()
	o.takeDown()
	var notes plan.Account
	notes.Takedowns.Orders = slices.Clone(o.Takedowns().Orders)
	notes.Takedowns.Orders[0].Stamp-- // as it was first given, before a recovery
	o.lift(1)
	noted := func() *scene { return onOwnDisks(o).edit(func(s *scene) { s.Accounts = append(s.Accounts, notes) }) }
	file := notes.Takedowns.Orders[0].File
	rows{
		"no flag": {noted(), fmt.Sprintf("asks [{--keep-takedown %s} {--drop-takedown %[1]s}]", file)},
		"kept":    {noted().with("--keep-takedown", file.String()), "true"},
		"dropped": {noted().with("--drop-takedown", file.String()), "false"},
	}.check(t, func(_ plan.Plan, after origin) string { return fmt.Sprint(after.Takedowns().Check(file) != nil) })
}

func TestANotedRevocationOutlastsALateGrant(t *testing.T) {
	backup := newOrigin(true).publish()
	later := backup.clone()
	rogue := later.grant(credential.Mirror)
	var notes plan.Account
	notes.Grants = []checkpoint.Grant{{Key: checkpoint.HashKey(rogue.Key), State: checkpoint.Revoked}}
	after := onBackup(backup).edit(func(s *scene) { s.Accounts = append(s.Accounts, notes) }).recovered(t).clone()
	for _, c := range after.LateCommands(later.Checkpoint().Position(), must(later.Contents())) {
		after.do(c)
	}
	if after.admits(rogue) {
		t.Error("the revoked key is in force")
	}
}

func TestARecoveryEndsNoKeyByAStamp(t *testing.T) {
	s := onBackup(newOrigin(true).publish())
	p, _, err := s.decide()
	must(0, err)
	now := p.Time.Unix()
	p.Grants = []checkpoint.Grant{{Name: "job", Role: string(credential.Publisher), State: checkpoint.Suspended, TTL: 100, Expires: now + 100}}
	p.Stamp = now + 150
	if left := s.execute(p).SuspendedGrants(); len(left) != 1 {
		t.Errorf("%d keys can be resumed, want 1", len(left))
	}
}

func TestNoIDCountsAsSavedOnceARecoveryHasLeftFilesOut(t *testing.T) {
	o := newOrigin(true).publish()
	for _, s := range []*scene{onBackup(o.empty()).withBackup(o), onBackup(o)} {
		s.Incomplete[o.Head().Tree] = plan.Damage{Err: errors.New("missing"), Paths: []string{"f"}}
		after := s.with("--without", plan.DamagedFiles).recovered(t)
		if fate := after.fateOf(o.Head().Message); fate != state.Unknown {
			t.Errorf("the job's fate is %v, want unknown", fate)
		}
	}
}

func TestAVersionThatOnlyATagKeptStaysSoAfterARecovery(t *testing.T) {
	o := newOrigin(true).publish().tagged("x", 1).publish()
	for age, want := range map[time.Duration]bool{time.Minute: false, 2 * time.Hour: true} {
		s := onBackup(o.empty()).withBackup(o)
		s.Accounts[0].Tags[0].Until = s.Now.Add(-age).Unix()
		if got := s.recovered(t).Ledger.IsTagOnly(1); got != want {
			t.Errorf("%v after it was superseded: only tagged %v, want %v", age, got, want)
		}
	}
}

func TestALateCheckpointEndsATagButFreesNoVersion(t *testing.T) {
	start := newOrigin(true).publish().publish()
	backup := start.tagged("x", 1)
	for name, later := range map[string]origin{"a deletion": backup.tagged("x", 0), "another meaning": start.tagged("x", 2)} {
		after := onBackup(backup).recovered(t)
		for range 2 {
			for _, c := range after.LateCommands(later.Checkpoint().Position(), must(later.Contents())) {
				after.do(c)
			}
		}
		if tag, _ := after.Checkpoint().Tag("x"); !tag.Deleted || !after.Checkpoint().Keeps(1) || len(after.Checkpoint().Tags()) != 2 {
			t.Errorf("%s left %+v", name, after.Checkpoint().Tags())
		}
	}
}

func TestTheRecordOfAForksOtherSideIsSaved(t *testing.T) {
	a, b := twoHistories()
	rows{
		"the log's is dropped":    {onBackup(a[3]).withBackup(b[4]).with("--adopt", "4"), "3"},
		"the backup's is dropped": {onOwnDisks(a[5]).withBackup(b[4]), "4"},
		"there is no fork":        {onBackup(a[3]).withBackup(a[4]), ""},
	}.check(t, func(p plan.Plan, _ origin) (heads string) {
		for _, other := range p.OtherRecords {
			heads += fmt.Sprint(other.Head.Number)
		}
		return heads
	})
}
