package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

var noon = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

// granting returns a key, and the command by which the admin or a publisher grants it at noon.
func granting(by credential.Identity, name string, ttl uint32, prefixes ...control.Path) (credential.Identity, Command) {
	key := credential.Identity{Role: credential.Publisher, Name: name, Key: object.Sum([]byte(by.Key + name)).String()}
	if by.Role == credential.Publisher {
		key.Name, key.Maker = credential.JobName(by.Name, name), by.Key
	}
	return key, Command{By: by, Time: noon, Grant: &control.Grant{Name: key.Name, Role: key.Role, Key: key.Key, TTL: ttl, Prefixes: prefixes}}
}

func (f *fixture) grantKey(by credential.Identity, name string, ttl uint32, prefixes ...control.Path) credential.Identity {
	f.t.Helper()
	key, command := granting(by, name, ttl, prefixes...)
	f.must(command)
	return key
}

// expireMany has so many keys expire that every earlier one is old.
func (f *fixture) expireMany(by credential.Identity, series string) {
	for i := range keptLapsed + forgetEvery {
		f.grantKey(by, fmt.Sprint(series, i), 60, "pool")
	}
	f.must(Command{Time: noon.Add(time.Minute)})
}

func (f *fixture) stageAs(by credential.Identity, name string) {
	f.t.Helper()
	stage := f.Staged.Find(name)
	f.must(Command{Time: noon, Staging: &Staging{
		Stage: name, Last: stage.Last, From: stage.Tree, To: StageTrees{Tree: object.Sum([]byte(by.Key))},
		Additions: []Addition{{By: by, ID: f.NewRequestID(), Made: true}},
	}})
}

func (f *fixture) remembers(key credential.Identity) bool {
	_, known := f.grantOf(key)
	return known
}

func (f *fixture) checkpointHas(key credential.Identity) bool {
	return slices.ContainsFunc(f.contents().Grants, func(g checkpoint.Grant) bool { return g.Key == checkpoint.HashKey(key.Key) })
}

func (f *fixture) mayLand(stage string) bool {
	return f.CheckLanding(f.Staged.Find(stage).Landing()) == nil
}

func TestAnExpiredKeyIsForgottenOnceNoStageHasItsChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.must(f.change(admin, ""))
	idle, revoked, stager, maker := f.grantKey(admin, "idle", 1), f.grantKey(admin, "revoked", 1), f.grantKey(admin, "stager", 1), f.grantKey(admin, "maker", 1)
	job, lasting := f.grantKey(maker, "job", 1), f.grantKey(admin, "lasting", 0)
	f.stageAs(stager, "a")
	f.stageAs(job, "b")
	f.must(Command{By: admin, Revoke: "revoked"})
	f.must(Command{By: admin, Revoke: "lasting"})
	f.must(Command{Time: noon.Add(time.Second)})

	_, delayed := granting(admin, "idle", 1)
	f.must(delayed)
	f.fails(f.change(idle, ""), control.ErrDenied)

	f.expireMany(admin, "first")
	f = f.restored()
	for key, want := range map[credential.Identity]bool{idle: false, revoked: false, stager: true, maker: true, job: true, lasting: true} {
		if f.remembers(key) != want || f.checkpointHas(key) != (want && key != job) {
			t.Errorf("%s: in the state: %v; in the checkpoint: %v", key.Name, f.remembers(key), f.checkpointHas(key))
		}
		f.fails(f.change(key, ""), control.ErrDenied)
	}
	for stage, name := range map[string]string{"a": "stager", "b": "maker"} {
		before := f.mayLand(stage)
		f.must(Command{By: admin, Revoke: name})
		if !before || f.mayLand(stage) {
			t.Errorf("the stage of %s could land before the revocation: %v; and after it: %v", name, before, f.mayLand(stage))
		}
		f.must(Command{By: admin, Drop: &control.StageDrop{Name: stage, Through: 1, OnlyRevoked: true}})
	}
	if f.remembers(stager) || f.remembers(maker) || f.remembers(job) {
		t.Error("a key outlasts its staged changes")
	}

	f.expireMany(admin, "second")
	f.expireMany(builder, "third")
	if len(f.Grants) > keptLapsed+forgetEvery+2 || len(f.contents().Grants) != 2 {
		t.Errorf("%d keys are in the state, and %d in the checkpoint", len(f.Grants), len(f.contents().Grants))
	}
}

func TestAnUpgradeForgetsWhatHadExpired(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Version = Version7
	old := f.grantKey(admin, "old", 1, "some/long/prefix")
	f.must(Command{Time: noon.Add(time.Second)})
	f.expireMany(admin, "job")
	running := f.grantKey(admin, "running", 3600)
	_, byPublisher := granting(builder, "job", 1)
	f.fails(byPublisher, control.ErrDenied) // as it does on a node of 0.7.0
	if !f.checkpointHas(old) {
		t.Fatal("a key was forgotten before every node could follow")
	}
	before, other := f.Checkpoint(), f.restored()
	for _, node := range []*fixture{f, other} {
		node.must(Command{Raise: Version8, Time: noon.Add(time.Minute)})
	}
	if f.remembers(old) || f.checkpointHas(old) || !f.checkpointHas(running) || f.Checkpoint().Signed().Size >= before.Signed().Size {
		t.Errorf("the checkpoint went from %d to %d bytes, with %d keys", before.Signed().Size, f.Checkpoint().Signed().Size, len(f.contents().Grants))
	}
	followed, err := checkpoint.Open(f.chain, before, other.Checkpoint().Encode(before.Position().Seq))
	if err != nil || !bytes.Equal(followed.Encode(0), f.Checkpoint().Encode(0)) {
		t.Errorf("a mirror that follows another node has another checkpoint: %v", err)
	}
}

func TestAJobsKeyIsNoWiderAndNoLongerLivedThanItsMakers(t *testing.T) {
	f := newFixture(t)
	ci, command := granting(admin, "ci", 3600, "pool", "dists/main")
	command.Grant.AddOnly = true
	f.must(command)
	f.grantKey(admin, "ci/retired", 0)
	f.must(Command{By: admin, Revoke: "ci/retired"})
	signed := f.Checkpoint()
	plain, narrow := f.grantKey(ci, "plain", 3600), f.grantKey(ci, "narrow", 60, "pool/arm")
	if f.Checkpoint() != signed {
		t.Error("a job's key changed the checkpoint")
	}
	for key, want := range map[credential.Identity]string{plain: "[pool dists/main]", narrow: "[pool/arm]"} {
		if g, err := f.Authorize(key, control.MayAdd); err != nil || !g.AddOnly || fmt.Sprintf("%s", g.Prefixes) != want {
			t.Errorf("%s has %+v, %v", key.Name, g, err)
		}
	}

	for _, refused := range []struct {
		edit func(*Command)
		kind error
	}{
		{func(c *Command) { c.Grant.TTL = 0 }, fail.ErrUsage},
		{func(c *Command) { c.Grant.TTL = 3601 }, control.ErrDenied},
		{func(c *Command) { c.Grant.Prefixes = []control.Path{"pool", "dists"} }, control.ErrDenied},
		{func(c *Command) { c.Grant.Prefixes = []control.Path{"pool2"} }, control.ErrDenied},
		{func(c *Command) { c.Grant.Role = credential.Auditor }, control.ErrDenied},
		{func(c *Command) { c.Grant.Name = "builder/job" }, control.ErrDenied},
		{func(c *Command) { c.Grant.Name = "ci/a/b" }, control.ErrDenied},
		{func(c *Command) { c.Grant.Key = checkpoint.HashKey("lost").String() }, control.ErrDenied},
		{func(c *Command) { c.By, c.Grant.Name = plain, "ci/plain/job" }, control.ErrDenied},
		{func(c *Command) { c.Grant.Name = "ci/plain" }, fail.ErrConflict},
		{func(c *Command) { c.Grant.Name = "ci/retired" }, fail.ErrConflict},
	} {
		_, command := granting(ci, "job", 60)
		refused.edit(&command)
		f.fails(command, refused.kind)
	}
	adopted := plain
	adopted.Maker = "" // the same key, in another certificate
	f.fails(f.change(adopted, ""), control.ErrDenied)

	// With every clock set back, the maker's running time ends the job too.
	f.must(f.tick(0))
	f.must(f.tick(59 * time.Minute))
	late := f.grantKey(ci, "late", 3600)
	f.must(f.tick(time.Minute))
	f.must(Command{Time: noon})
	f.fails(f.change(late, ""), control.ErrDenied)
	if inForce := f.GrantsInForce(); len(inForce) != 1 {
		t.Errorf("in force: %v", inForce)
	}
}

func TestRevokingAJobOrItsMakerBlocksWhatItStaged(t *testing.T) {
	f := newFixture(t)
	f.must(f.change(admin, ""))
	one, other := f.grantKey(builder, "one", 60), f.grantKey(builder, "other", 60)
	f.stageAs(one, "one")
	f.stageAs(other, "other")
	f.must(Command{By: admin, Revoke: one.Name})
	if f.mayLand("one") || !f.mayLand("other") || !f.checkpointHas(one) {
		t.Error("the revocation of one job missed it, hit another, or is on no mirror")
	}
	f.must(f.change(other, ""))
	f.must(Command{By: admin, Revoke: builder.Name})
	successor := f.grantKey(admin, builder.Name, 0)
	f.fails(f.change(other, ""), control.ErrDenied)
	if f.mayLand("other") {
		t.Error("a job's changes outlast its maker's revocation")
	}
	f.must(f.change(f.grantKey(successor, "other", 60), ""))
}

func TestOnePublishersJobsHaveBoundedRoom(t *testing.T) {
	f := newFixture(t)
	wide := slices.Repeat([]control.Path{control.Path(bytes.Repeat([]byte("p"), 240))}, 4096) // 1 MiB
	apply := func(name string) error {
		_, command := granting(builder, name, 60, wide...)
		return f.Apply(command).Err
	}
	for i := range roomForJobs>>20 - 1 {
		check(t, apply(fmt.Sprint(i)))
	}
	if apply("last") == nil {
		t.Fatal("there is no limit")
	}
	f.grantKey(f.grantKey(admin, "another", 0), "job", 60)
	f.must(Command{Time: noon.Add(time.Minute)})
	check(t, apply("last"))
}

func TestADelayedGrantRevivesNoKeyThatHasBeenForgotten(t *testing.T) {
	f := newFixture(t)
	key, delayed := granting(admin, "job", 60)
	delayed.GrantSeen = new(f.Lapses)
	f.must(delayed)
	f.must(delayed)
	f.expireMany(admin, "other")
	f.expireMany(admin, "later")
	f.fails(delayed, control.ErrHeadMoved)
	if f.remembers(key) {
		t.Error("the key is back")
	}
}
