package publish

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func overwriting(p *Publisher) { p.Request.Overwrite = true }

func named(id string) option { return func(p *Publisher) { p.Request.Name = id } }

// syncing makes the root equal to the source, but for the folder contrib.
func syncing(t *testing.T, base uint64) option {
	rules, err := pathlist.NewRules([]string{"/contrib"})
	check(t, err)
	return func(p *Publisher) {
		p.Request.Sync, p.Request.Base, p.Request.AllowMassDelete, p.Exclude = true, base, true, rules
	}
}

// mustTar publishes members over whatever is there.
func (u *user) mustTar(members ...string) uint64 {
	u.t.Helper()
	outcome, err := u.tar(makeTar(u.t, members...), overwriting, allowingUndo)
	check(u.t, err)
	return outcome.Version
}

func wantUnknown(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, fail.ErrUnknownOutcome) {
		t.Fatalf("got %v, want an unknown outcome", err)
	}
}

func TestARetrySucceedsOnlyWhileTheHeadHasItsChanges(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(*user, ...option) (control.Outcome, error){
		"tar": func(u *user, o ...option) (control.Outcome, error) {
			return u.tar(makeTar(u.t, "f=1"), append(o, overwriting)...)
		},
		"revert": func(u *user, o ...option) (control.Outcome, error) { return u.revert(2, append(o, overwriting)...) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			u, other := r.user(t), r.user(t)
			other.mustTar("f=1")
			other.mustTar("f=2")
			_, err := send(u, failing(loseReply))
			wantUnknown(t, err)
			other.mustTar("unrelated=")
			if got, err := send(u); err != nil || got.Version != 3 {
				t.Fatalf("the retry gave version %d, %v", got.Version, err)
			}

			other.mustTar("f=2")
			_, err = send(u, failing(loseReply))
			wantUnknown(t, err)
			other.mustTar("f=2")
			for range 2 {
				if _, err := send(u); err == nil || u.head()["f"] != file("2") {
					t.Fatalf("got %v, and the head holds %q", err, u.head())
				}
			}
			// An id says that it is meant anew, and ends the doubt.
			for _, options := range [][]option{{named("again")}, nil} {
				if _, err := send(u, options...); err != nil || u.head()["f"] != file("1") {
					t.Fatalf("got %v, and the head holds %q", err, u.head())
				}
				other.mustTar("f=2")
			}
		})
	}
}

func TestASyncIsKnownAgainThoughExcludedPathsHaveChanged(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	archive := makeTar(t, "bad=")
	_, err := u.tar(archive, syncing(t, other.mustTar("contrib/x=1")), failing(loseReply))
	wantUnknown(t, err)
	_, err = other.revert(2)
	check(t, err)
	if _, err := u.tar(archive, syncing(t, other.mustTar("contrib/x=2"))); err == nil || u.head()["bad"] != "" {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

func TestARetryWithAnotherKeyDoesNotLandAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	r := &rig{c.Repo, c.Client(c.AdminKey)}
	newKey := c.Client(c.Grant(credential.Publisher, "new"))
	for name, send := range map[string]func(*user, ...option) (control.Outcome, error){
		"tree": func(u *user, o ...option) (control.Outcome, error) { return u.publish(nil, o...) },
		"tar":  func(u *user, o ...option) (control.Outcome, error) { return u.tar(makeTar(u.t, "bad=1"), o...) },
	} {
		u, other := r.user(t), r.user(t)
		u.write("bad", "1")
		before := other.mustTar(name + "=")
		_, err := send(u, failing(loseReply), allowingUndo)
		wantUnknown(t, err)
		_, err = other.revert(before + 1)
		check(t, err)
		if _, err := send(u, func(p *Publisher) { p.Origin = newKey }); err == nil || u.head()["bad"] != "" {
			t.Errorf("%s: got %v, and the head holds %q", name, err, u.head())
		}
	}
}

func TestRevertingTheHeadAgainDoesNotUndoTheRevert(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("good=")
	_, err := u.revert(u.mustTar("bad="), failing(loseReply))
	wantUnknown(t, err)
	if _, err := u.revert(3); err == nil || !strings.Contains(err.Error(), "itself the revert") || u.head()["bad"] != "" {
		t.Fatalf("got %v, and the head holds %q", err, u.head())
	}
	if _, err := u.revert(3, named("meant")); err != nil || u.head()["bad"] == "" {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

// preceded lets another publish land just before a publisher's first request.
func preceded(overtake func()) option {
	return func(p *Publisher) { p.Origin = &overtaken{Origin: p.Origin, requests: 1, overtake: overtake} }
}

func TestAnOverwritingSyncKeepsWhatLandsInAnExcludedFolder(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	base := other.mustTar("a=1", "contrib/x=1")
	_, err := u.tar(makeTar(t, "a=mine"), syncing(t, base), overwriting,
		preceded(func() { other.mustTar("a=theirs", "contrib/x=2", "contrib/y=2") }))
	want := tree{"a": file("mine"), "contrib": dir, "contrib/x": file("2"), "contrib/y": file("2")}
	if err != nil || !maps.Equal(u.head(), want) {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

func TestASecondCopyRecordsWhatItsIDHasPublished(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	first, second := r.user(t), r.user(t)
	first.mustTar("keep=")
	second.write("own", "")
	for _, u := range []*user{first, second} {
		u.write("bad", "")
		if got, err := u.publish(nil, named("job"), func(p *Publisher) { p.AllowRebuilt = true }); err != nil || got.Version != 2 {
			t.Fatalf("got version %d, %v", got.Version, err)
		}
	}
	_, err := first.revert(2)
	check(t, err)
	if _, err := second.publish(nil); err != nil || !maps.Equal(second.head(), tree{"keep": file(""), "own": file("")}) {
		t.Errorf("got %v, and the head holds %q", err, second.head())
	}
}

func TestARollbackUnderAUsedIDIsNotTakenForPublished(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	for _, release := range []string{"A", "BB", "CCC", "BB"} {
		u.write("conf", release)
		u.mustPublish(named(release))
	}
	_, err := u.publish(nil, named("rollback"))
	u.wantConflict(err)

	check(t, u.checkout(steady()))
	u.write("conf", "BB")
	u.mustPublish(named("rollback"), allowingUndo)
	if !maps.Equal(u.head(), tree{"conf": file("BB")}) {
		t.Errorf("the head holds %q", u.head())
	}
}

func TestAJobThatIsRunAgainOnAnotherCopyDoesNotHoldThatUp(t *testing.T) {
	t.Parallel()
	first, second := twoCopies(t)
	for _, job := range []struct {
		on   *user
		name string
	}{{first, "j1"}, {second, "j2"}, {second, "j1"}, {second, "j3"}} {
		job.on.write(job.name, job.name)
		job.on.mustPublish(named(job.name))
	}
}

// blinded gives a publisher a reader that reaches no server.
func (u *user) blinded() option {
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	u.t.Cleanup(down.Close)
	unreadable := u.repo
	unreadable.PublicURLs = []string{down.URL}
	blind, err := session.Open(session.Options{Repo: unreadable, StateDir: u.t.TempDir(), Timeout: time.Second})
	check(u.t, err)
	u.t.Cleanup(func() { _ = blind.Close() })
	return func(p *Publisher) { p.Reader = blind }
}

func TestARepeatedJobThatCouldReadNoVersionUndoesNoRevert(t *testing.T) {
	t.Parallel()
	for _, stillBlind := range []bool{false, true} {
		first, second := twoCopies(t)
		first.write("bad", "x")
		second.write("bad", "x")
		landed, err := first.publish(nil, named("job"))
		check(t, err)
		second.mustPublish(named("job"), second.blinded())

		_, err = first.revert(landed.Version)
		check(t, err)
		second.write("next", "")
		if !stillBlind {
			second.mustPublish()
		} else if _, err := second.publish(nil, second.blinded()); err == nil {
			t.Error("a copy that still can't tell what landed has published")
		}
		if _, back := first.head()["bad"]; back {
			t.Errorf("still blind %v: the reverted file is back", stillBlind)
		}
	}
}

func TestAJobCanFollowARepeatedOneThatCouldReadNoVersion(t *testing.T) {
	t.Parallel()
	first, second := twoCopies(t)
	first.write("list", "one")
	second.write("list", "one")
	first.mustPublish(named("job"))
	second.mustPublish(named("job"), second.blinded())

	second.write("list", "one two")
	second.mustPublish()
	if got := first.head()["list"]; got != file("one two") {
		t.Errorf("the head has %q", got)
	}
}

func TestASyncsIDOutlivesItsBase(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Retention: 2 * time.Second})
	u := (&rig{c.Repo, c.Client(c.AdminKey)}).user(t)
	options := []option{syncing(t, u.mustTar("a=1")), named("job")}
	_, err := u.tar(makeTar(t, "a=2"), options...)
	check(t, err)
	testcluster.Eventually(t, func() error {
		if _, err := (testcluster.Change{Request: control.Request{Base: 1, DryRun: true}}).Send(t.Context(), u.origin); !errors.Is(err, fail.ErrExpired) {
			return errors.Join(errors.New("version 1 has yet to expire"), err)
		}
		return nil
	})
	if got, err := u.rig.user(t).tar(makeTar(t, "a=2"), options...); err != nil || got.Version != 2 {
		t.Errorf("got version %d, %v", got.Version, err)
	}
}

func TestARetryOverItsOwnBaseSucceedsThoughOthersHaveMovedOn(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	base := other.mustTar("index=1")
	based := func(p *Publisher) { p.Request.Base = base }
	_, err := u.tar(makeTar(t, "index=2"), based, failing(loseReply))
	wantUnknown(t, err)
	other.mustTar("index=3")
	if got, err := u.tar(makeTar(t, "index=2"), based); err != nil || got.Version != 2 || u.head()["index"] != file("3") {
		t.Errorf("got version %d, %v, and the head holds %q", got.Version, err, u.head())
	}
}

func TestARevertIsNotTakenForARetryOnceItsFileIsBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	other.mustTar("index=1")
	_, err := u.revert(other.mustTar("index=2", "bad="), failing(loseReply))
	wantUnknown(t, err)
	other.mustTar("index=3", "bad=")
	if got, err := u.revert(2); err == nil {
		t.Errorf("got version %d, and the head holds %q", got.Version, u.head())
	}
}

func TestARevertThatChangedNothingIsRetriedLikeAnyOther(t *testing.T) {
	t.Parallel()
	for later, stands := range map[string]bool{"unrelated=": true, "index=3": true, "index=2": false} {
		r := newRig(t)
		u, other := r.user(t), r.user(t)
		other.mustTar("index=1")
		bad := other.mustTar("index=2")
		other.mustTar("index=1")
		_, err := u.revert(bad, failing(loseReply))
		wantUnknown(t, err)
		head := other.mustTar(later)
		if got, err := u.revert(bad); (err == nil) != stands || got.Version > head {
			t.Errorf("after %s, got version %d, %v", later, got.Version, err)
		}
	}
}

func TestARevertsLateRetryWaitsForNoSilentServer(t *testing.T) {
	const retention = time.Minute
	testcluster.Simulate(t, testcluster.Options{Retention: retention}, func(t *testing.T, c *testcluster.Cluster) {
		silent := testcluster.Network.Listen()
		defer silent.Close()
		repo := c.Repo
		repo.Origins = append([]string{silent.Addr().String()}, repo.Origins...)
		u := (&rig{repo, c.Client(c.AdminKey)}).user(t)
		c.Publish(map[string]string{"a": "1"})
		bad := c.Publish(map[string]string{"a": "2"})
		_, err := u.revert(bad, failing(loseReply))
		wantUnknown(t, err)
		c.Publish(map[string]string{"b": "1"})
		time.Sleep(5 * retention)

		began := time.Now()
		if got, err := u.revert(bad); err != nil || got.Version != bad+1 || time.Since(began) > time.Second {
			t.Errorf("got version %d, %v, after %v", got.Version, err, time.Since(began))
		}
	})
}

func TestAnIdleRevertsLateRetryStillSeesThatTheChangeIsBack(t *testing.T) {
	const retention = time.Minute
	testcluster.Simulate(t, testcluster.Options{Retention: retention}, func(t *testing.T, c *testcluster.Cluster) {
		u := (&rig{c.Repo, c.Client(c.AdminKey)}).user(t)
		c.Publish(map[string]string{"a": "good"})
		bad := c.Publish(map[string]string{"a": "bad"})
		c.Publish(map[string]string{"a": "good"})
		_, err := u.revert(bad, failing(loseReply))
		wantUnknown(t, err)
		time.Sleep(5 * retention)
		c.Publish(map[string]string{"a": "bad"})
		if got, err := u.revert(bad); err == nil {
			t.Errorf("got version %d, and the head holds %q", got.Version, u.head())
		}
	})
}

func TestALandingsRetrySaysThatItsStageHasGrown(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, builder := r.user(t), r.user(t)
	stage := func(file string) {
		_, err := builder.tar(makeTar(t, file), toStage("s"))
		check(t, err)
	}
	land := func(options ...option) error {
		_, err := u.tar(makeTar(t, "index="), append(options, landingStage("s"))...)
		return err
	}
	stage("a=")
	wantUnknown(t, land(failing(loseReply)))
	stage("b=")
	if err := land(); err == nil || !strings.Contains(err.Error(), "as version 1 from stage s@1, and the stage has grown since") {
		t.Errorf("got %v", err)
	}
}

func TestARevertedAdditionsRetryNamesItsRevision(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	other.mustTar("a=")
	_, err := u.tar(makeTar(t, "b="), toStage("s"), failing(loseReply))
	wantUnknown(t, err)
	landed, err := other.tar(makeTar(t, "index="), landingStage("s"))
	check(t, err)
	_, err = other.revert(landed.Version)
	check(t, err)
	if _, err := u.tar(makeTar(t, "b="), toStage("s")); err == nil || !strings.Contains(err.Error(), "already published these changes, as stage s@1") {
		t.Errorf("got %v", err)
	}
	_, err = u.tar(makeTar(t, "b="), toStage("s"), named("anew")) // as it advises
	check(t, err)
}

func TestASyncThatExcludesLessIsNotTakenForARetry(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	archive := makeTar(t, "a=2")
	base := u.mustTar("a=1", "contrib/x=")
	_, err := u.tar(archive, syncing(t, base), failing(loseReply))
	wantUnknown(t, err)
	whole := func(p *Publisher) { p.Exclude = nil }
	for _, base := range []uint64{base, base + 1} {
		if _, err := u.tar(archive, syncing(t, base), whole); err == nil {
			t.Fatalf("over %d it succeeded, and the head holds %q", base, u.head())
		}
	}
	if _, err := u.tar(archive, syncing(t, base+1), whole, named("anew")); err != nil || u.head()["contrib"] != "" {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

func TestASyncsRetrySucceedsThoughExcludedPathsHaveChanged(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	archive := makeTar(t, "a=2")
	_, err := u.tar(archive, syncing(t, u.mustTar("a=1", "contrib/x=1")), failing(loseReply))
	wantUnknown(t, err)
	if got, err := u.tar(archive, syncing(t, u.rig.user(t).mustTar("contrib/x=2"))); err != nil || got.Version != 2 {
		t.Errorf("got version %d, %v", got.Version, err)
	}
}

func TestARevertWithAnotherCommandIsNotTakenForARetry(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("dists/a=1")
	u.mustTar("dists/a=2")
	revert := func(r Reversal, options ...option) (control.Outcome, error) {
		r.Version, r.Since = 1, true
		return u.run(options, func(p *Publisher) error { return p.Revert(t.Context(), r) })
	}
	first := Reversal{Amend: passes, AmendText: "true"}
	_, err := revert(first, failing(loseReply))
	wantUnknown(t, err)
	for _, other := range []Reversal{{}, {Amend: passes, AmendText: "sign"}, {Amend: passes, AmendText: "true", AmendIn: "dists"}} {
		if _, err := revert(other); err == nil {
			t.Fatalf("%q in %q passed for a retry", other.AmendText, other.AmendIn)
		}
	}
	if got, err := revert(first); err != nil || got.Version != 3 {
		t.Errorf("the retry gave version %d, %v", got.Version, err)
	}
}

func TestAListedDeletionAppliesOnceThoughUndoneSince(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	other := u.user(t)
	other.mustTar("a=", "b=", "c=", "old/pkg=")
	check(t, errors.Join(u.checkout(steady()), os.RemoveAll(u.at("old"))))
	list := []string{"old"}
	_, err := u.publish(list, overwriting, failing(loseReply))
	wantUnknown(t, err)
	other.mustRevert(2)

	// The first retry learns the outcome, and can't report it.
	_, err = u.publish(list, overwriting, func(p *Publisher) { p.Report = func(control.Outcome) error { return errInterrupted } })
	wantUnknown(t, err)
	if _, err := u.publish(list, overwriting); err != nil || u.head()["old/pkg"] == "" {
		t.Fatalf("got %v, and the head holds %q", err, u.head())
	}
	// After a success, the list asks anew.
	_, err = u.publish(list)
	u.wantConflict(err)
}

func TestAListedDeletionsRetryGivesItsOwnVersion(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("a=", "b=", "c=")
	check(t, errors.Join(u.checkout(steady()), os.Remove(u.at("a"))))
	_, err := u.publish([]string{"a"}, failing(loseReply))
	wantUnknown(t, err)
	u.mustTar("unrelated=")
	if got, err := u.publish([]string{"a"}); err != nil || got.Version != 2 {
		t.Errorf("got version %d, %v", got.Version, err)
	}
}

func TestAListedFolderWithExcludedPathsIsKnownAgainWhateverItHolds(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	other := u.user(t)
	u.write(".slipwayignore", "db/")
	u.write("new", "")
	send := func(base uint64, options ...option) (control.Outcome, error) {
		return u.run(append(options, ignoring), func(p *Publisher) error {
			p.Request.Base = base
			return p.Overlay(t.Context(), u.dir, listOf([]string{"new", "old"}))
		})
	}
	_, err := send(other.mustTar("a=", "b=", "old/db/x=", "old/p="), failing(loseReply))
	wantUnknown(t, err)
	unreported := func(p *Publisher) {
		p.Report = func(o control.Outcome) error {
			if o.Version != 2 {
				t.Errorf("the retry gave version %d", o.Version)
			}
			return errInterrupted
		}
	}
	_, err = send(other.mustTar("unrelated="), unreported)
	wantUnknown(t, err)

	other.mustRevert(2)
	if _, err := send(other.mustTar("old/q=")); err == nil || u.head()["new"] != "" {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

func TestAListWithNewChangesDropsNoRepeatedDeletion(t *testing.T) {
	t.Parallel()
	for _, cameBack := range []bool{false, true} {
		u := newRig(t).user(t)
		u.mustTar("a=1", "b=", "c=")
		check(t, errors.Join(u.checkout(steady()), os.Remove(u.at("a"))))
		_, err := u.publish([]string{"a"}, failing(loseReply))
		wantUnknown(t, err)
		u.write("new", "")
		var options []option
		if cameBack {
			u.mustTar("a=2")
			if _, err := u.publish([]string{"a", "new"}, overwriting); !errors.Is(err, fail.ErrConflict) {
				t.Fatalf("got %v, and the head holds %q", err, u.head())
			}
			options = []option{overwriting, named("second")}
		}
		if _, err := u.publish([]string{"a", "new"}, options...); err != nil || u.head()["a"] != "" || u.head()["new"] == "" {
			t.Errorf("got %v, and the head holds %q", err, u.head())
		}
	}
}

func TestAListedDeletionWithAnotherIDIsNoRetry(t *testing.T) {
	t.Parallel()
	for id, want := range map[string]string{"first": file("2"), "second": ""} {
		u := newRig(t).user(t)
		u.mustTar("a=1", "b=", "c=")
		check(t, errors.Join(u.checkout(steady()), os.Remove(u.at("a"))))
		_, err := u.publish([]string{"a"}, named("first"), failing(loseReply))
		wantUnknown(t, err)
		u.mustTar("a=2")
		if _, err := u.publish([]string{"a"}, named(id), overwriting); err != nil || u.head()["a"] != want {
			t.Errorf("%s: got %v, and the head holds %q", id, err, u.head())
		}
	}
}

func TestTheRetryOfAJobThatReplacesAFileReportsItsVersion(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	base := u.mustTar("a=old")
	replacing := func(p *Publisher) {
		p.Delete = []string{"a"}
		p.Request.Base = base
	}
	_, err := u.tar(makeTar(t, "a=new"), replacing, failing(loseReply))
	wantUnknown(t, err)
	base++
	if outcome, err := u.tar(makeTar(t, "a=new"), replacing); err != nil || outcome.Version != base {
		t.Errorf("the retry gave version %d: %v", outcome.Version, err)
	}
}
