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
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A slowModel has only one rule of its own for a landing. It keeps, for each staged path, the direct publish
// that would do the same, and has the origin rehearse those: the landing must conflict just if one of them does.
type slowModel struct {
	t      *testing.T
	c      *cluster
	random *rand.Rand
	client *control.Client

	head, before files
	version      uint64
	open         bool // the stage has a revision
	waiting      map[string]slowChange
}

type slowChange struct {
	content string
	base    uint64
	isNew   bool // it was staged with no base
	undone  bool // a revert has since changed its path
}

var slowPaths = []string{"a", "b", "d/a", "d/b"}

func (m *slowModel) any() (path, content string) {
	return slowPaths[m.random.IntN(len(slowPaths))], []string{"", "1", "2", "3"}[m.random.IntN(4)]
}

// send takes "" for a deletion.
func (m *slowModel) send(r request, content files) (control.Outcome, error) {
	r.AllowMassDelete, r.AllowUndo = true, true
	if r.Intent == nil {
		r.Intent = &control.Intent{}
	}
	r.Intent.AllowStaged = []control.Path{""}
	ch := change{Request: r, Files: files{}}
	for path, text := range content {
		if text == "" {
			ch.Delete = append(ch.Delete, path)
		} else {
			ch.Files[path] = text
		}
	}
	outcome, err := ch.Send(m.t.Context(), m.client)
	m.t.Logf("on version %d, %v with base %d, stage %q, from %q, overwrite %v, dry run %v: %v", m.version, content, r.Base, r.Stage, r.FromStage, r.Overwrite, r.DryRun, err)
	m.open = m.open || r.Stage != ""
	return outcome, err
}

func (m *slowModel) advance(outcome control.Outcome, changed files) {
	if outcome.Made {
		m.before, m.version = maps.Clone(m.head), outcome.Version
	}
	maps.Copy(m.head, changed)
	wantFiles(m.t, m.c.Nodes[0], m.version, m.head)
	time.Sleep(time.Second) // a file that is deleted and restored within a second may keep its stamp
}

func (m *slowModel) publish() {
	path, content := m.any()
	m.advance(testrepo.Must(m.send(request{Base: m.version}, files{path: content})), files{path: content})
}

func (m *slowModel) revert() {
	if m.before != nil {
		m.t.Log("revert")
		for path, c := range m.waiting {
			c.undone = c.undone || m.before[path] != m.head[path]
			m.waiting[path] = c
		}
		m.advance(testrepo.Must(m.client.Publish(m.t.Context(), request{ID: begin(m.t, m.client), Revert: m.version}, nil)), m.before)
	}
}

func (m *slowModel) stage() {
	path, content := m.any()
	testrepo.Must(m.send(request{Stage: "s", Base: m.version, Overwrite: true}, files{path: content}))
	if m.waiting[path].content != "" && content == "" && m.head[path] == "" {
		delete(m.waiting, path)
		return
	}
	m.waiting[path] = slowChange{content: content, base: m.version}
}

// stageAsNew does as a builder, whose file the head may have already. If that is staged, it takes it out.
func (m *slowModel) stageAsNew() {
	path, content := m.any()
	staged, named := m.waiting[path]
	switch {
	case staged.isNew:
		testrepo.Must(m.send(request{Stage: "s", Overwrite: true}, files{path: ""}))
		delete(m.waiting, path)
	case !named && content != "" && (m.head[path] == "" || m.head[path] == content):
		testrepo.Must(m.send(request{Stage: "s"}, files{path: content}))
		m.waiting[path] = slowChange{content: content, base: m.version, isNew: true}
	}
}

func (m *slowModel) land() {
	if !m.open {
		return
	}
	var direct error
	landing := files{}
	for _, path := range slices.Sorted(maps.Keys(m.waiting)) {
		landing[path] = m.waiting[path].content
		if m.waiting[path].undone && landing[path] != "" && m.head[path] == "" { // which a direct publish can't see
			direct = fail.ErrConflict
		}
		if _, err := m.send(request{Base: m.waiting[path].base, DryRun: true}, files{path: landing[path]}); err != nil {
			wantError(m.t, err, fail.ErrConflict)
			direct = fail.ErrConflict
		}
	}
	all := control.StageRevision{Name: "s"}
	outcome, err := m.send(request{FromStage: all}, nil)
	if !errors.Is(err, direct) {
		m.t.Fatalf("the landing gave %v, and the same changes with no stage %v", err, direct)
	}
	if err != nil {
		if m.random.IntN(2) == 0 {
			return
		}
		outcome = testrepo.Must(m.send(request{FromStage: all, Overwrite: true}, nil))
	}
	m.open = false
	clear(m.waiting)
	m.advance(outcome, landing)
}

func TestAStageIsASlowPublish(t *testing.T) {
	t.Parallel()
	for seed := range *stageSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				m := &slowModel{t: t, c: c, random: rand.New(rand.NewPCG(seed, 0)), client: c.Client(c.AdminKey), head: files{}, waiting: map[string]slowChange{}}
				m.version = c.Publish(files{"d/first": "version"})
				for _, path := range slowPaths {
					m.head[path] = ""
				}
				steps := []func(){m.publish, m.publish, m.publish, m.revert, m.revert, m.stage, m.stage, m.stage, m.stageAsNew, m.stageAsNew, m.land}
				for range 400 {
					steps[m.random.IntN(len(steps))]()
				}
			})
		})
	}
}
