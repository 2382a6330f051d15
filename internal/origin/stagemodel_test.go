package origin_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// A stageModel says what the origin must answer about stages, from whole copies of everything.
type stageModel struct {
	t      *testing.T
	c      *cluster
	random *rand.Rand
	admin  *control.Client

	head     files
	version  uint64
	changed  map[string]uint64 // the version that last changed each path
	reverted map[string]uint64 // and the last revert
	before   files             // the head before the last version, while that can be reverted
	stages   map[string]*modelStage
	builders [2]*modelBuilder
	written  []string        // every content so far
	public   map[string]bool // the contents that a version or a spreading stage has had
	erased   map[string]bool
	granted  int
	outcomes map[string]int
	objects  map[string][]object.ID // by content, since cutting it at every check is slow
}

type modelBuilder struct {
	name    string
	client  *control.Client
	revoked bool
}

type modelStage struct {
	last, validFrom, landed uint64
	revisions               []modelRevision
	spreading               bool
	brought                 []string // all its contents since it was opened
}

type modelRevision struct {
	number uint64
	by     *modelBuilder
	edits  map[string]edit
	// follows is the last version that landed earlier revisions without this one.
	follows uint64
}

// An edit is a path's content before and after. "" is absent.
type edit struct {
	from, to string
	// published is what the head had, in the version asOf. In a sum, no later version may have changed the path.
	published string
	asOf      uint64
	onStage   bool // an earlier revision had named the path
	takesOut  bool // its request said that its deletions are only for the stage
	isNew     bool // in a sum: nobody meant to replace the head's file
}

func (s *modelStage) through(revision uint64) (sum map[string]edit, count int) {
	sum = map[string]edit{}
	named, wasAbsent := map[string]bool{}, map[string]bool{}
	for _, r := range s.revisions {
		if r.number > revision {
			break
		}
		count++
		for path, e := range r.edits {
			onLanded := e.onStage && r.follows > 0
			wasAbsent[path] = wasAbsent[path] || (!named[path] && onLanded && e.published == "")
			outdated := onLanded || (wasAbsent[path] && e.published == "")
			total, held := sum[path]
			switch {
			case held && !outdated && (e.published == e.from || e.published == e.to || e.published == ""):
				total.from, total.asOf = e.published, e.asOf
			case held:
			case onLanded:
				total = edit{from: e.from, asOf: r.follows}
			case !e.onStage, named[path] && e.from == e.published, r.number < s.validFrom && e.published == "":
				total = edit{from: e.published, asOf: e.asOf, isNew: e.from == e.to}
			default:
				total = edit{from: e.from, asOf: math.MaxUint64, isNew: e.from == e.to}
			}
			takenOut := e.to == "" && ((e.from != "" && total.isNew) || e.takesOut)
			total.to = e.to
			total.isNew = total.from == "" || (total.isNew && total.from == e.to)
			sum[path], named[path] = total, true
			if takenOut || (total.from == "" && e.from != "" && e.to == "") {
				delete(sum, path)
			}
		}
	}
	return sum, count
}

func (s *modelStage) keep(revisions []modelRevision) {
	s.revisions = revisions
	if len(revisions) == 0 {
		*s = modelStage{last: s.last, landed: s.landed}
	}
}

var modelPaths = []string{"a/1", "a/2", "a/b/3", "c/4", "c/5", "6", "7", "8", "9", "10"}

func pick[T any](m *stageModel, from ...T) T { return from[m.random.IntN(len(from))] }

func (m *stageModel) anyStage() (string, *modelStage) {
	name := pick(m, "x", "y")
	return name, m.stages[name]
}

// content is new, or now and then a recent one again.
func (m *stageModel) content() string {
	if again := pick(m, m.written[max(0, len(m.written)-2):]...); m.random.IntN(3) == 0 && !m.erased[again] {
		return again
	}
	fresh := make([]byte, pick(m, 30, 30, 5000, 700_000))
	for i := range fresh {
		fresh[i] = byte(m.random.Uint32())
	}
	m.written = append(m.written, string(fresh))
	return string(fresh)
}

func (m *stageModel) newBuilder() *modelBuilder {
	m.granted++
	name := fmt.Sprint("builder", m.granted)
	return &modelBuilder{name: name, client: m.c.Client(m.c.Grant(credential.Publisher, name))}
}

// send publishes, and at times stops the leader at some moment of that.
func (m *stageModel) send(ch change, by *control.Client) (outcome control.Outcome, err error) {
	ch.AllowMassDelete = true
	var sending sync.WaitGroup
	ch.Intent = cmp.Or(ch.Intent, new(control.Intent))
	ch.Intent.AllowStaged = []control.Path{""} // it publishes what stages have
	sending.Go(func() { outcome, err = ch.Send(m.t.Context(), by) })
	if m.random.IntN(5) == 0 {
		leader := m.c.Leader()
		time.Sleep(time.Duration(m.random.IntN(100)) * time.Millisecond)
		leader.Stop()
		leader.Start()
		leader.AwaitVersion(m.version)
	}
	sending.Wait()
	return outcome, err
}

// expect checks an error against the first of the kinds that applies, and reports whether none does.
func (m *stageModel) expect(step string, err error, kinds ...error) bool {
	m.t.Helper()
	kind := cmp.Or(kinds...)
	m.outcomes[fmt.Sprint(step, ": ", kind)]++
	if !errors.Is(err, kind) {
		m.t.Fatalf("%s gave %v, and the model %v", step, err, kind)
	}
	return kind == nil
}

func when(applies bool, kind error) error {
	if applies {
		return kind
	}
	return nil
}

func (m *stageModel) add() {
	name, stage := m.anyStage()
	by := pick(m, m.builders[:]...)
	ch := change{Request: request{Stage: name, Overwrite: m.random.IntN(3) > 0, Intent: &control.Intent{TakesOut: stage.last%2 == 1}}, Files: files{}}
	asked := files{pick(m, modelPaths...): m.content(), pick(m, modelPaths...): pick(m, "", m.content())}
	staged, _ := stage.through(stage.last)
	edits, conflict := map[string]edit{}, false
	for path, content := range asked {
		if content == "" {
			ch.Delete = append(ch.Delete, path)
		} else {
			ch.Files[path] = content
		}
		held := m.head[path]
		if e, changed := staged[path]; changed {
			held = e.to
		}
		conflict = conflict || (held != content && held != "" && !ch.Overwrite)
		onStage := slices.ContainsFunc(stage.revisions, func(r modelRevision) bool { return r.edits[path] != edit{} })
		if !ch.Intent.TakesOut || held != "" || content != "" || m.head[path] != "" {
			edits[path] = edit{from: held, to: content, published: m.head[path], asOf: m.version, onStage: onStage, takesOut: ch.Intent.TakesOut}
		}
	}

	outcome, err := m.send(ch, by.client)
	if !m.expect("adding", err, when(conflict, fail.ErrConflict)) {
		return
	}
	if len(edits) > 0 {
		stage.last++
		stage.revisions = append(stage.revisions, modelRevision{number: stage.last, by: by, edits: edits})
		stage.brought = slices.AppendSeq(stage.brought, maps.Values(ch.Files))
	}
	if outcome.Made != (len(edits) > 0) || outcome.Staged.Revision != stage.last {
		m.t.Fatalf("adding gave %+v at %v, and the model revision %d", outcome, outcome.Staged, stage.last)
	}
}

func (m *stageModel) land() {
	name, stage := m.anyStage()
	at := control.StageRevision{Name: name, Revision: pick(m, 0, stage.last, stage.last-min(stage.last, 1))}
	through, overwrite := cmp.Or(at.Revision, stage.last), m.random.IntN(2) == 0
	staged, count := stage.through(through)
	next := maps.Clone(m.head)
	var conflict, erased bool
	for path, e := range staged {
		conflict = conflict || (!overwrite && m.head[path] != e.to && (m.head[path] != e.from || (e.from != "" && m.changed[path] > e.asOf)))
		takesOut := func(r modelRevision) bool {
			later := r.edits[path]
			return later.to == "" && (later.takesOut || (e.to != "" && later.from != "" && m.head[path] != ""))
		}
		conflict = conflict || slices.ContainsFunc(stage.revisions[count:], takesOut)
		knewRevert := func(r modelRevision) bool { return r.edits[path].asOf >= m.reverted[path] }
		conflict = conflict || (!overwrite && e.to != "" && m.head[path] == "" && !slices.ContainsFunc(stage.revisions[:count], knewRevert))
		erased = erased || m.erased[e.to]
		next[path] = e.to
	}
	revoked := slices.ContainsFunc(stage.revisions[:count], func(r modelRevision) bool { return r.by.revoked })
	index := files{fmt.Sprint("index/", m.version): "index"}

	outcome, err := m.send(change{Request: request{FromStage: at, Overwrite: overwrite}, Files: index}, m.admin)
	if m.expect("landing", err, when(count == 0, fail.ErrNotFound), when(through < stage.validFrom, fail.ErrConflict),
		when(revoked, control.ErrDenied), when(erased, fail.ErrTakenDown), when(conflict, fail.ErrConflict)) {
		stage.keep(stage.revisions[count:])
		stage.landed = through
		for i := range stage.revisions {
			stage.revisions[i].follows = outcome.Version
		}
		wantFiles(m.t, m.c.Leader(), outcome.Version, index)
		m.advance(next, outcome)
	}
}

func (m *stageModel) advance(next files, outcome control.Outcome) {
	if outcome.Version != m.version+1 {
		m.t.Fatalf("version %d follows %d", outcome.Version, m.version)
	}
	for path, content := range next {
		if content != m.head[path] {
			m.changed[path] = outcome.Version
		}
	}
	m.before, m.head, m.version = m.head, next, outcome.Version
}

func (m *stageModel) publish() {
	path, content := pick(m, modelPaths...), m.content()
	if m.head[path] == content {
		return
	}
	outcome, err := m.send(change{Request: request{Overwrite: true}, Files: files{path: content}}, m.admin)
	check(m.t, err)
	next := maps.Clone(m.head)
	next[path] = content
	m.advance(next, outcome)
}

func (m *stageModel) revert() {
	if m.before == nil {
		return
	}
	outcome, err := m.admin.Publish(m.t.Context(), request{ID: begin(m.t, m.admin), Revert: m.version}, nil)
	if !errors.Is(err, fail.ErrExpired) && m.expect("reverting", err) {
		for path, content := range m.before {
			if content != m.head[path] {
				m.reverted[path] = outcome.Version
			}
		}
		m.advance(m.before, outcome)
	}
}

func (m *stageModel) spread() {
	name, stage := m.anyStage()
	_, err := control.SpreadStage.Do(m.t.Context(), m.admin, control.StageRevision{Name: name, Revision: stage.last})
	stage.spreading = m.expect("spreading", err, when(len(stage.revisions) == 0, fail.ErrNotFound))
}

func (m *stageModel) drop() {
	name, stage := m.anyStage()
	onlyRevoked := m.random.IntN(3) > 0
	_, err := control.DropStage.Do(m.t.Context(), m.admin, control.StageDrop{Name: name, Through: stage.last, OnlyRevoked: onlyRevoked})
	m.expect("dropping", err, when(!onlyRevoked && stage.last > 0 && stage.last == stage.landed, fail.ErrConflict))
	left := slices.DeleteFunc(slices.Clone(stage.revisions), func(r modelRevision) bool { return !onlyRevoked || r.by.revoked })
	if len(left) > 0 && len(left) < len(stage.revisions) {
		stage.last++
		stage.validFrom = stage.last
	}
	stage.keep(left)
}

func (m *stageModel) revoke() {
	i := m.random.IntN(len(m.builders))
	check(m.t, m.c.Admin.Revoke(m.t.Context(), m.builders[i].name))
	m.builders[i].revoked = true
	m.builders[i] = m.newBuilder()
}

// takeDown erases a staged file that the head doesn't have, and may lift the order again.
func (m *stageModel) takeDown() {
	name, stage := m.anyStage()
	staged, _ := stage.through(stage.last)
	for _, path := range modelPaths {
		content := staged[path].to
		if content == "" || m.erased[content] || slices.Contains(slices.Collect(maps.Values(m.head)), content) {
			continue
		}
		order, err := m.c.Admin.TakeDown(m.t.Context(), control.Takedown{Path: control.Path(path), Reason: "bad", Stage: control.StageRevision{Name: name}})
		m.expect("taking down", err)
		m.erased[content] = true
		m.before = nil
		m.expire() // since a node is pending while it has the upload of a publish whose leader was stopped
		wantErased(m.t, m.c, content[:30])
		if m.random.IntN(2) == 0 {
			check(m.t, m.c.Admin.Lift(m.t.Context(), order.ID))
		}
		return
	}
}

// wipe empties a node's disk. It misses a step, which it may have to take from a snapshot.
func (m *stageModel) wipe() {
	n := pick(m, m.c.Nodes...)
	n.Wipe()
	pick(m, m.spread, m.drop, m.expire)()
	n.Start()
}

// fillDisk has one node's disk full for a step, or for 10 s if the step must wait for it.
func (m *stageModel) fillDisk() {
	d := diskOf(pick(m, m.c.Nodes...))
	d.noNewPacks.Store(true)
	mending := time.AfterFunc(10*time.Second, func() { d.noNewPacks.Store(false) })
	pick(m, m.add, m.land)()
	mending.Stop()
	d.noNewPacks.Store(false)
	m.expire() // a disk that has failed counts as full for a while, and two such refuse any publish
}

const modelRetention = 20 * time.Second

func (m *stageModel) expire() { time.Sleep(2*modelRetention + 5*time.Second) }

func (m *stageModel) check() {
	t := m.t
	mustGive := map[string]bool{}
	for _, content := range m.head {
		mustGive[content], m.public[content] = true, true
	}
	for name, stage := range m.stages {
		staged, _ := stage.through(stage.last)
		m.checkStage(name, stage, staged)
		for _, e := range staged {
			mustGive[e.to] = mustGive[e.to] || (stage.spreading && !m.erased[e.to])
		}
		for _, content := range stage.brought {
			m.public[content] = m.public[content] || stage.spreading
		}
	}

	for _, n := range m.c.Nodes {
		wantFiles(t, n, m.version, m.head)
		for _, content := range m.written {
			if m.public[content] && !mustGive[content] {
				continue
			}
			if m.objects[content] == nil {
				m.objects[content] = objectsOf(t, content)
			}
			ids := m.objects[content]
			if mustGive[content] {
				awaitStatus(t, n.URL+"/objects/"+ids[0].String(), http.StatusOK)
			} else {
				wantPrivate(t, n, ids[0], ids[len(ids)-1])
			}
		}
	}
}

func sumOf(content string) object.ID {
	if content == "" {
		return object.ID{}
	}
	return object.Sum([]byte(content))
}

func (m *stageModel) checkStage(name string, stage *modelStage, staged map[string]edit) {
	t, at := m.t, control.StageRevision{Name: name}
	got, want := map[string][2]object.ID{}, map[string][2]object.ID{}
	err := m.admin.ReadStage(t.Context(), at, func(found control.Stage, changes iter.Seq2[manifest.Change, error]) error {
		if found.Revision != stage.last || found.Spreading != stage.spreading {
			t.Errorf("the stage is %+v, and the model's at %d", found, stage.last)
		}
		for c, err := range changes {
			if err != nil {
				return err
			}
			if c.Old.Kind != manifest.Dir && c.New.Kind != manifest.Dir {
				got[c.Path] = [2]object.ID{c.Old.Sum, c.New.Sum}
			}
		}
		return nil
	})
	m.expect("reading", err, when(len(stage.revisions) == 0, fail.ErrNotFound))
	for path, e := range staged {
		want[path] = [2]object.ID{sumOf(e.from), sumOf(e.to)}
		err := m.admin.StagedObjects(t.Context(), control.Stage{StageRevision: at}, objectsOf(t, e.to), func(object.Object) error { return nil })
		m.expect("reading a file", err, when(m.erased[e.to], fail.ErrTakenDown))
	}
	if !maps.Equal(got, want) {
		t.Fatalf("stage %s has %v, and the model %v", name, got, want)
	}
}

// objectsOf returns a file's chunks, and then its chunk list.
func objectsOf(t *testing.T, content string) (ids []object.ID) {
	_, err := manifest.BuildFile(strings.NewReader(content), func(o object.Object) error {
		ids = append(ids, o.ID)
		return nil
	})
	check(t, err)
	return ids
}

// wantPrivate asks for objects in every public way that takes a hash.
func wantPrivate(t *testing.T, n *testcluster.Node, ids ...object.ID) {
	t.Helper()
	for _, id := range ids {
		alone, batched := givesByHash(t, n, id)
		status, part := get(n.URL + "/parts/" + id.String() + "?from=0&to=1&of=1")
		inPart := status == http.StatusOK && part != string(object.Record{ID: id, Codec: object.Missing}.Append(nil))
		if alone || batched || inPart || status == http.StatusBadRequest {
			t.Fatalf("%s gives %s: alone %v, in a batch %v, and in part %d", n.Address, id, alone, batched, status)
		}
	}
}

var stageSeeds = flag.Uint64("stage-seeds", 4, "how many runs of the model of stages to make")

func TestStagesAgainstAModel(t *testing.T) {
	t.Parallel()
	options := withDisks(3)
	options.Retention = modelRetention
	for seed := range *stageSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			testcluster.Simulate(t, options, func(t *testing.T, c *cluster) { runStageModel(t, c, seed) })
		})
	}
}

func runStageModel(t *testing.T, c *cluster, seed uint64) {
	m := &stageModel{
		t: t, c: c, random: rand.New(rand.NewPCG(seed, 0)), admin: c.Client(c.AdminKey), head: files{}, written: []string{noise(0, 30)},
		stages: map[string]*modelStage{"x": {}, "y": {}}, public: map[string]bool{}, erased: map[string]bool{}, outcomes: map[string]int{},
		objects: map[string][]object.ID{}, changed: map[string]uint64{}, reverted: map[string]uint64{},
	}
	for _, path := range modelPaths {
		m.head[path] = ""
	}
	m.version = c.Publish(files{"first": "version"})
	m.builders = [2]*modelBuilder{m.newBuilder(), m.newBuilder()}
	for _, n := range c.Nodes {
		n.Delay(10 * time.Millisecond) // so that a leader can be stopped between two messages
	}
	for range 60 {
		pick(m, m.add, m.add, m.add, m.add, m.add, m.add, m.add, m.land, m.land, m.land, m.land, m.publish, m.publish,
			m.revert, m.spread, m.drop, m.drop, m.revoke, m.takeDown, m.wipe, m.fillDisk, m.expire)()
		m.check()
	}
	t.Log(m.outcomes)
}
