package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/refs"
)

// privacyModel is the model of a store that takes uploads, and has stages.
type privacyModel struct {
	*model
	stages    map[object.ID]*tree
	spreading map[object.ID]*tree
	disclosed map[object.ID]bool // the objects that have been public
}

func (m *privacyModel) drawStage(t *rapid.T) *tree {
	if len(m.stages) == 0 {
		t.Skip("no stages")
	}
	ids := slices.SortedFunc(maps.Keys(m.stages), func(a, b object.ID) int { return bytes.Compare(a[:], b[:]) })
	return m.stages[rapid.SampledFrom(ids).Draw(t, "stage")]
}

func (m *privacyModel) Stage(t *rapid.T) {
	tr := drawTree(t)
	check(t, errors.Join(putAll(m.store, tr), m.store.AddRefs(refs.Hashed(refs.Stage, tr.id))))
	m.stages[tr.id], m.pins[tr.id.String()] = tr, tr
	m.shield(tr)
}

func (m *privacyModel) Spread(t *rapid.T) {
	tr := m.drawStage(t)
	m.spreading[tr.id] = tr
}

func (m *privacyModel) DropStage(t *rapid.T) {
	id := m.drawStage(t).id
	check(t, m.store.RemoveRef(refs.Hashed(refs.Stage, id)))
	delete(m.stages, id)
	delete(m.spreading, id)
	delete(m.pins, id.String())
}

// LoseAndRepair loses a pack with the index, and then puts every object again.
func (m *privacyModel) LoseAndRepair(t *rapid.T) {
	check(t, m.store.Close())
	packs, err := m.fs.List("/data/store/packs")
	check(t, err)
	if slices.Sort(packs); len(packs) > 0 {
		check(t, m.fs.Remove("/data/store/packs/"+packs[rapid.IntRange(0, 99).Draw(t, "pack")%len(packs)]))
	}
	check(t, m.fs.RemoveAll("/data/store/index"))
	m.readers = nil
	m.store = open(t, m.setup())
	_ = m.store.MarkDisclosed() // as a request would, before the repair
	for _, tr := range slices.Concat(append(slices.Collect(maps.Values(m.leases)), m.held())...) {
		check(t, putAll(m.store, tr))
		m.shield(tr)
	}
	check(t, m.store.Recheck(ctx))
	for name, trees := range m.leases { // or they would double at each repair
		slices.SortFunc(trees, func(a, b *tree) int { return bytes.Compare(a.id[:], b.id[:]) })
		m.leases[name] = slices.CompactFunc(trees, func(a, b *tree) bool { return a.id == b.id })
	}
}

func (m *privacyModel) Check(t *rapid.T) {
	m.model.Check(t)
	for id := range m.spreading {
		m.store.Disclose(id)
	}
	for _, tr := range slices.AppendSeq(slices.Collect(maps.Values(m.versions)), maps.Values(m.spreading)) {
		for id := range tr.byID {
			m.disclosed[id] = true
			if !m.store.IsPublic(id) {
				t.Fatalf("object %s of a public tree is private", id)
			}
		}
	}
	for _, tr := range slices.Concat(append(slices.Collect(maps.Values(m.leases)), m.held())...) {
		for id := range tr.byID {
			if !m.disclosed[id] && m.store.IsPublic(id) {
				t.Fatalf("object %s is public, though no public tree has had it", id)
			}
		}
	}
}

func TestPrivacyAgainstModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &privacyModel{newModel(), map[object.ID]*tree{}, map[object.ID]*tree{}, map[object.ID]bool{}}
		m.takesUploads = true
		m.store = open(t, m.setup())
		defer func() { kill(m.store) }()
		t.Repeat(rapid.StateMachineActions(m))
	})
}

// BenchmarkDisclose times what the first request for a new version of 500,000 files waits for.
func BenchmarkDisclose(b *testing.B) {
	content := files{}
	for i := range 500_000 {
		content[fmt.Sprintf("%d/%d", i/500, i)] = fmt.Append(nil, i)
	}
	tr := build(b, content)
	for b.Loop() {
		b.StopTimer()
		s, err := Open(b.TempDir(), Options{TakesUploads: true, MemoryBudget: 96 << 20})
		check(b, err)
		publish(b, s, 1, tr)
		b.StartTimer()
		check(b, s.MarkDisclosed())
		b.StopTimer()
		check(b, s.Close())
		b.StartTimer()
	}
}

func TestACheckOfTheFolderEndsNoEmbargo(t *testing.T) {
	t.Parallel()
	checker, staged := roomy(plainFS()), release(t, 1)
	node := checker
	node.TakesUploads = true
	s := open(t, node)
	check(t, errors.Join(putAll(s, staged), s.AddRefs(refs.Hashed(refs.Stage, staged.id))))
	kill(s)
	check(t, open(t, checker).Close())
	s = open(t, node)
	defer kill(s)
	for id := range staged.byID {
		if s.IsPublic(id) {
			t.Fatalf("the staged object %s is public", id)
		}
	}
}

func TestAFileWithANodesBytesDisclosesAndHidesNothing(t *testing.T) {
	t.Parallel()
	secret := []byte("secret")
	staged := build(t, files{"fix": secret})
	public := build(t, files{"lookalike": staged.byID[staged.id].Plain})
	for _, stagedFirst := range []bool{true, false} {
		options := roomy(plainFS())
		options.TakesUploads = true
		s := open(t, options)
		steps := []func(){
			func() { publish(t, s, 1, public) },
			func() { check(t, errors.Join(putAll(s, staged), s.AddRefs(refs.Hashed(refs.Stage, staged.id)))) },
		}
		if stagedFirst {
			slices.Reverse(steps)
		}
		for _, step := range steps {
			step()
			check(t, s.MarkDisclosed())
		}
		if leaked, hidden := s.IsPublic(object.Sum(secret)), !s.IsPublic(staged.id); leaked || hidden {
			t.Errorf("staged first: %v; the staged file is public: %v; the published one is private: %v", stagedFirst, leaked, hidden)
		}
		kill(s)
	}
}

func TestAnIndexFromBeforeStagesEndsNoEmbargo(t *testing.T) {
	t.Parallel()
	node, staged := roomy(plainFS()), release(t, 1)
	node.TakesUploads = true
	s := open(t, node)
	check(t, errors.Join(putAll(s, staged), s.AddRefs(refs.Hashed(refs.Stage, staged.id))))
	s.Disclose(staged.id) // so that no entry has a mark
	check(t, s.MarkDisclosed())
	old := s.freeze().state
	for _, p := range s.packs.all() {
		old.Packs = append(old.Packs, p.packState)
	}
	encoded, err := json.Marshal(old)
	check(t, errors.Join(err, s.index.Save(encoded, nil)))
	kill(s)
	s = open(t, node)
	defer kill(s)
	for id := range staged.byID {
		if s.IsPublic(id) || !s.Holds(id) {
			t.Fatalf("the staged object %s is public, or lost", id)
		}
	}
}

func TestANodeOfADisclosedTreeDoesNotWaitForTheWalk(t *testing.T) {
	t.Parallel()
	options := onePack()
	options.TakesUploads = true
	s := open(t, options)
	defer kill(s)
	tr, staged := build(t, files{"z/y/large": noise(1, 600_000)}), build(t, files{"secret/file": noise(2, 3000)})
	check(t, errors.Join(putAll(s, tr), putAll(s, staged)))
	s.walks = []*walk{{done: make(chan struct{})}} // which has got no further than the top
	s.folders.Store(tr.id, s.walks[0])
	defer func() { s.walks = nil }()
	for _, id := range slices.Backward(tr.nodes()) {
		if id != tr.id && !s.named.Contains(id) {
			t.Fatalf("node %v would wait", id)
		}
		if !s.IsPublic(id) {
			t.Fatalf("node %v is private", id)
		}
	}
	if slices.ContainsFunc(staged.nodes(), s.named.Contains) {
		t.Error("another tree's node is public")
	}
}
