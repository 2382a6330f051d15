package origin_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A landingModel has the manual's rules for stages, reverts, ids and embargoes, and none of the origin's means: it
// keeps every version whole, and for each staged path only the last version whose file its authors have accepted.
type landingModel struct {
	t       *testing.T
	c       *cluster
	random  *rand.Rand
	admin   *control.Client
	addOnly *control.Client
	count   int // for new names

	versions []files // by number; "" is absent
	reverts  map[int]bool

	// The stage "s" has a few paths that everyone changes.
	revisions []stagedStep
	last      uint64
	rewritten map[string]bool // by a landing, under revisions that stay

	// The stage "farm" has jobs, each with an id and a key of its own.
	maker *admin.Admin
	jobs  []*modelJob
	farm  []*farmRevision

	secrets  files // of the embargo "cve"
	outcomes map[string]int
}

// A stagedStep is a revision, and what the stage then says of its path.
type stagedStep struct {
	number       uint64
	path, brings string
	takesOut     bool
	accepted     int
	isNew        bool // the version that was accepted lacks the path
}

type modelJob struct {
	id     string
	landed bool
}

type farmRevision struct {
	job  *modelJob
	keys []string // that have sent it, and are not revoked
}

func (r *farmRevision) isRevoked() bool { return len(r.keys) == 0 }

var contested = []string{"a", "b", "d/a"}

func anyOf[T any](m *landingModel, from ...T) T { return from[m.random.IntN(len(from))] }

func (m *landingModel) now() int    { return len(m.versions) - 1 }
func (m *landingModel) head() files { return m.versions[m.now()] }

func (m *landingModel) fresh(prefix string) string {
	m.count++
	return fmt.Sprint(prefix, m.count)
}

// send takes "" for a deletion, and reports whether the request passed, as it must unless want is set.
func (m *landingModel) send(by *control.Client, what string, r request, content files, want error) (control.Outcome, bool) {
	m.t.Helper()
	r.AllowMassDelete, r.AllowUndo = true, true
	ch := change{Request: r, Files: files{}}
	for path, text := range content {
		if text == "" {
			ch.Delete = append(ch.Delete, path)
		} else {
			ch.Files[path] = text
		}
	}
	outcome, err := ch.Send(m.t.Context(), by)
	m.t.Logf("on version %d, %s %.60s with base %d, from %q, overwrite %v: %v", m.now(), what, fmt.Sprint(content), r.Base, r.FromStage, r.Overwrite, err)
	m.outcomes[fmt.Sprint(what, ": ", want)]++
	if !errors.Is(err, want) {
		m.t.Fatalf("%s gave %v, and the model %v", what, err, want)
	}
	return outcome, err == nil
}

func (m *landingModel) advance(outcome control.Outcome, changed files) {
	m.t.Helper()
	next := maps.Clone(m.head())
	maps.Copy(next, changed)
	if outcome.Made {
		m.versions = append(m.versions, next)
	}
	if int(outcome.Version) != m.now() {
		m.t.Fatalf("got version %d, and the model %d", outcome.Version, m.now())
	}
	wantFiles(m.t, m.c.Nodes[0], outcome.Version, changed)
}

func (m *landingModel) publish() {
	content := files{anyOf(m, contested...): anyOf(m, "", "1", "2", "3")}
	outcome, _ := m.send(m.admin, "publish", request{Base: uint64(m.now())}, content, nil)
	m.advance(outcome, content)
}

func (m *landingModel) revert() {
	if m.now() < 2 {
		return
	}
	undone := files{}
	for path, content := range m.head() {
		if before := m.versions[m.now()-1][path]; before != content {
			undone[path] = before
		}
	}
	m.t.Log("revert")
	r := request{ID: begin(m.t, m.admin), Revert: uint64(m.now()), AllowMassDelete: true, AllowUndo: true}
	m.advance(testrepo.Must(m.admin.Publish(m.t.Context(), r, nil)), undone)
	m.reverts[m.now()] = true
}

// changedSince reports whether a later version has changed a path, and whether a revert has.
func (m *landingModel) changedSince(path string, version int) (changed, reverted bool) {
	for v := version + 1; v <= m.now(); v++ {
		if m.versions[v][path] != m.versions[v-1][path] {
			changed, reverted = true, reverted || m.reverts[v]
		}
	}
	return changed, reverted
}

// held returns what some revisions say of each path.
func held(revisions []stagedStep) map[string]stagedStep {
	all := map[string]stagedStep{}
	for _, r := range revisions {
		if all[r.path] = r; r.takesOut || r.path == "" {
			delete(all, r.path)
		}
	}
	return all
}

func (m *landingModel) addRevision(outcome control.Outcome, step stagedStep) {
	m.t.Helper()
	if m.last++; outcome.Staged.Revision != m.last {
		m.t.Fatalf("got revision %d, and the model %d", outcome.Staged.Revision, m.last)
	}
	step.number = m.last
	m.revisions = append(m.revisions, step)
}

func (m *landingModel) stage() {
	path := anyOf(m, contested...)
	earlier, isHeld := held(m.revisions)[path]
	published := m.head()[path]
	shown := published
	if isHeld {
		shown = earlier.brings
	}
	content, by, want := anyOf(m, "", "1", "2", "3", shown, shown), m.admin, error(nil)
	r := request{Stage: "s", Base: anyOf(m, 0, 0, uint64(m.now()), uint64(max(1, m.now()-m.random.IntN(4)))), Overwrite: m.random.IntN(4) > 0}
	switch {
	case content == "" && published == "":
		return
	case content == "" || (r.Base != 0 && m.rewritten[path]):
		r.Base, r.Overwrite = uint64(m.now()), true
	case m.random.IntN(4) == 0:
		by, r.Overwrite = m.addOnly, true
		want = when(content != shown && shown+published != "", control.ErrDenied)
	case r.Base != 0:
		r.Overwrite = true
	case !r.Overwrite:
		want = when(shown != "" && shown != content, fail.ErrConflict)
	}
	outcome, passed := m.send(by, "stage", r, files{path: content}, want)
	if !passed {
		return
	}
	step := stagedStep{path: path, brings: content, accepted: m.now(), isNew: published == ""}
	changed, _ := m.changedSince(path, int(r.Base))
	switch {
	case !isHeld, published == shown, published == content: // the stage hid nothing, or takes a copy
	case r.Base != 0 && published != "" && !changed && by != m.addOnly:
	case r.Base != 0 && published == "" && m.versions[r.Base][path] == "" && int(r.Base) >= earlier.accepted:
		step.accepted = int(r.Base)
	default:
		step.accepted, step.isNew = earlier.accepted, earlier.isNew
	}
	m.addRevision(outcome, step)
}

func (m *landingModel) takeOut() {
	path := anyOf(m, contested...)
	if step, isHeld := held(m.revisions)[path]; isHeld && step.brings+m.head()[path] != "" {
		outcome, _ := m.send(m.admin, "take out", takeOut("s", path).Request, files{path: ""}, nil)
		m.addRevision(outcome, stagedStep{path: path, takesOut: true})
	}
}

// enlarge makes the stage one that is rehearsed, and at times prepared.
func (m *landingModel) enlarge() {
	ballast, folder := files{}, m.fresh("ballast")
	for path, content := range rebuild(files{}) {
		ballast[folder+"/"+path] = content
	}
	outcome, _ := m.send(m.admin, "enlarge", request{Stage: "s"}, ballast, nil)
	m.addRevision(outcome, stagedStep{})
	if m.random.IntN(2) == 0 {
		testrepo.Must(control.SpreadStage.Do(m.t.Context(), m.admin, *outcome.Staged))
	}
}

func (m *landingModel) land() {
	if len(m.revisions) == 0 {
		return
	}
	count := anyOf(m, len(m.revisions), 1, 1+m.random.IntN(len(m.revisions)))
	landing, rest := held(m.revisions[:count]), m.revisions[count:]
	r := request{FromStage: control.StageRevision{Name: "s", Revision: m.revisions[count-1].number}, Overwrite: m.random.IntN(6) == 0}
	brought, conflict := files{}, false
	for path, step := range landing {
		changed, reverted := m.changedSince(path, step.accepted)
		isPutBack := step.isNew && m.head()[path] == "" && !reverted
		conflict = conflict || (changed && step.brings != m.head()[path] && !isPutBack && !r.Overwrite)
		conflict = conflict || slices.ContainsFunc(rest, func(later stagedStep) bool { return later.path == path && later.takesOut })
		brought[path] = step.brings
	}
	before := m.head()
	outcome, passed := m.send(m.admin, fmt.Sprint("land, leaving some ", len(rest) > 0), r, nil, when(conflict, fail.ErrConflict))
	if !passed {
		return
	}
	m.advance(outcome, brought)
	maps.DeleteFunc(m.rewritten, func(path string, _ bool) bool {
		return !slices.ContainsFunc(rest, func(later stagedStep) bool { return later.path == path })
	})
	for i, later := range rest {
		if content, landed := brought[later.path]; landed {
			rest[i].isNew, m.rewritten[later.path] = content == "", true
			if content != before[later.path] {
				rest[i].accepted = m.now()
			}
		}
	}
	m.revisions = rest
}

func (m *landingModel) wait() { time.Sleep(anyOf(m, time.Second, 10*time.Second, 2*time.Minute)) }

func (m *landingModel) stepClock() {
	m.c.Nodes[0].ClockError.Store(int64(anyOf(m, 0, 10*time.Minute)))
}

func (m *landingModel) restart() {
	m.c.Nodes[0].Stop()
	m.c.Nodes[0].Start()
	m.c.Leader()
}

// runJob runs a new job, or an earlier one again under a new key.
func (m *landingModel) runJob() {
	if len(m.jobs) == 0 || m.random.IntN(2) == 0 {
		m.jobs = append(m.jobs, &modelJob{id: m.fresh("pkg/")})
	}
	job, name := anyOf(m, m.jobs[max(0, len(m.jobs)-3):]...), m.fresh("job")
	key := m.t.TempDir() + "/key"
	check(m.t, m.maker.Grant(m.t.Context(), credential.Publisher, name, admin.Limits{TTL: new(30 * 24 * time.Hour)}, key))
	waiting := slices.IndexFunc(m.farm, func(r *farmRevision) bool { return r.job == job && !r.isRevoked() })
	repeats := job.landed || waiting >= 0
	outcome, _ := m.send(m.c.Client(key), fmt.Sprint("job, repeated ", repeats), request{Stage: "farm", Name: job.id, TakesRebuilt: true}, files{job.id: job.id}, nil)
	if outcome.Repeated != repeats {
		m.t.Fatalf("the job gave %+v", outcome)
	}
	if !repeats {
		m.farm = append(m.farm, &farmRevision{job, []string{"ci/" + name}})
	} else if waiting >= 0 {
		m.farm[waiting].keys = append(m.farm[waiting].keys, "ci/"+name)
	}
}

func (m *landingModel) revokeJob() {
	if len(m.farm) == 0 {
		return
	}
	if r := anyOf(m, m.farm...); !r.isRevoked() {
		i := m.random.IntN(len(r.keys))
		check(m.t, m.c.Admin.Revoke(m.t.Context(), r.keys[i]))
		r.keys = slices.Delete(r.keys, i, i+1)
	}
}

func (m *landingModel) landJobs() {
	isRevoked := (*farmRevision).isRevoked
	all := request{FromStage: control.StageRevision{Name: "farm"}}
	if slices.ContainsFunc(m.farm, isRevoked) {
		m.send(m.admin, "land jobs", all, nil, control.ErrDenied)
		found := testrepo.Must(m.admin.FindStage(m.t.Context(), "farm"))
		testrepo.Must(control.DropStage.Do(m.t.Context(), m.admin, control.StageDrop{Name: "farm", Through: found.Revision, OnlyRevoked: true}))
		m.farm = slices.DeleteFunc(m.farm, isRevoked)
	}
	if len(m.farm) == 0 {
		return
	}
	brought := files{}
	for _, r := range m.farm {
		brought[r.job.id], r.job.landed = r.job.id, true
	}
	outcome, _ := m.send(m.admin, "land jobs", all, nil, nil)
	m.advance(outcome, brought)
	m.farm = nil
}

func (m *landingModel) hide() {
	secret := files{m.fresh("secret/"): m.fresh("the secret ")}
	m.send(m.admin, "hide", request{Stage: "cve"}, secret, nil)
	maps.Copy(m.secrets, secret)
}

// leak sends a secret to a version, to an open stage, or by way of a second embargo.
func (m *landingModel) leak() {
	if len(m.secrets) == 0 {
		return
	}
	leaked := files{"leaked": m.secrets[anyOf(m, slices.Sorted(maps.Keys(m.secrets))...)]}
	m.send(m.admin, "leak", request{Stage: anyOf(m, "", "s", "farm")}, leaked, fail.ErrConflict)

	second, name := m.fresh("second"), m.fresh("manager")
	manager := m.c.Client(m.c.Grant(credential.Publisher, name))
	leaked[second] = "no secret"
	m.send(m.admin, "borrow", request{Stage: second}, leaked, nil)
	out, _ := m.send(manager, "take the secret out", takeOut(second, "leaked").Request, files{"leaked": ""}, nil)
	testrepo.Must(control.SpreadStage.Do(m.t.Context(), manager, *out.Staged))
	check(m.t, m.c.Admin.Revoke(m.t.Context(), name))
	drop := control.StageDrop{Name: second, Through: out.Staged.Revision, OnlyRevoked: true}
	testrepo.Must(control.DropStage.Do(m.t.Context(), m.admin, drop))
	m.check()
	m.send(m.admin, "land the secret", request{FromStage: control.StageRevision{Name: second}}, nil, fail.ErrConflict)
	testrepo.Must(control.DropStage.Do(m.t.Context(), m.admin, control.StageDrop{Name: second, Through: drop.Through + 1}))
}

func (m *landingModel) disclose() {
	if len(m.secrets) > 0 {
		outcome, _ := m.send(m.admin, "disclose", request{FromStage: control.StageRevision{Name: "cve"}}, nil, nil)
		m.advance(outcome, m.secrets)
		m.secrets = files{}
	}
}

func (m *landingModel) check() {
	for _, secret := range m.secrets {
		wantPrivate(m.t, m.c.Nodes[0], object.Sum([]byte(secret)))
	}
}

func TestLandingsIDsAndEmbargoesAgainstAModel(t *testing.T) {
	t.Parallel()
	// Each mix dwells on some of the rules, so that a run of a few hundred steps meets their rare orders.
	for name, mix := range map[string]struct {
		length int
		steps  func(*landingModel) []func()
	}{
		"parts": {400, func(m *landingModel) []func() {
			return []func(){m.publish, m.publish, m.revert, m.revert, m.stage, m.stage, m.stage, m.stage, m.land, m.land, m.land}
		}},
		"clocks and restarts": {300, func(m *landingModel) []func() {
			return append(slices.Repeat([]func(){m.publish, m.revert, m.stage, m.stage, m.land, m.stepClock}, 3), m.takeOut, m.wait, m.restart)
		}},
		"large": {150, func(m *landingModel) []func() {
			return append(slices.Repeat([]func(){m.publish, m.revert, m.stage, m.stage, m.land, m.wait}, 4), m.takeOut, m.enlarge)
		}},
		"jobs and embargoes": {100, func(m *landingModel) []func() {
			return []func(){m.runJob, m.runJob, m.runJob, m.revokeJob, m.landJobs, m.revert, m.hide, m.leak, m.disclose, m.stage, m.land}
		}},
	} {
		for seed := range *stageSeeds {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				testcluster.Simulate(t, testcluster.Options{Nodes: 1, Sound: true}, func(t *testing.T, c *cluster) {
					m := newLandingModel(t, c, seed)
					for range mix.length {
						anyOf(m, mix.steps(m)...)()
						m.check()
					}
					t.Log(m.outcomes)
				})
			})
		}
	}
}

func newLandingModel(t *testing.T, c *cluster, seed uint64) *landingModel {
	first := files{"d/first": "version"}
	m := &landingModel{
		t: t, c: c, random: rand.New(rand.NewPCG(seed, 1)), admin: c.Client(c.AdminKey),
		addOnly:  c.Client(c.GrantWith(credential.Publisher, "builder", admin.Limits{AddOnly: true})),
		maker:    testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci"), time.Minute)),
		versions: []files{{}, first}, reverts: map[int]bool{}, rewritten: map[string]bool{}, secrets: files{}, outcomes: map[string]int{},
	}
	t.Cleanup(m.maker.Close)
	c.Publish(first)
	for _, name := range []string{"s", "farm"} {
		testrepo.Must(control.OpenStage.Do(t.Context(), m.admin, control.StageMark{Name: name}))
	}
	return m
}
