package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// model says what a store must hold by keeping every tree whole in memory.
type model struct {
	fs       *vfs.MemFS
	store    *Store
	next     uint64
	versions map[uint64]*tree
	pins     map[string]*tree
	readers  []reader
	leases   map[string][]*tree // what was put since each began

	takesUploads bool
}

func newModel() *model {
	return &model{fs: vfs.NewCrashableMem(), versions: map[uint64]*tree{}, pins: map[string]*tree{}, leases: map[string][]*tree{}}
}

func (m *model) setup() setup {
	s := tiny(m.fs)
	s.TakesUploads = m.takesUploads
	return s
}

type reader struct {
	tree    *tree
	release func()
}

// drawTree draws from few names and contents, so that trees overlap and
// content comes back.
func drawTree(t *rapid.T) *tree {
	content := files{}
	for path, seed := range rapid.MapOfN(rapid.IntRange(0, 11), rapid.IntRange(0, 15), 0, 8).Draw(t, "files") {
		content[fmt.Sprintf("d%d/e%d/f%d", path%2, path%3, path)] = noise(seed, 200*seed)
	}
	return build(t, content)
}

func (m *model) shield(tr *tree) {
	for name := range m.leases {
		m.leases[name] = append(m.leases[name], tr)
	}
}

func (m *model) held() []*tree {
	trees := slices.AppendSeq(slices.Collect(maps.Values(m.versions)), maps.Values(m.pins))
	for _, r := range m.readers {
		trees = append(trees, r.tree)
	}
	return trees
}

func (m *model) drawVersion(t *rapid.T) uint64 {
	if len(m.versions) == 0 {
		t.Skip("no versions")
	}
	return rapid.SampledFrom(slices.Sorted(maps.Keys(m.versions))).Draw(t, "version")
}

func drawName(t *rapid.T) string { return rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name") }

func (m *model) Publish(t *rapid.T) {
	tr := drawTree(t)
	m.next++
	publish(t, m.store, m.next, tr)
	m.versions[m.next] = tr
	m.shield(tr)
}

// Update copies a tree as a mirror does, skipping what the store says that it has.
func (m *model) Update(t *rapid.T) {
	tr := drawTree(t)
	if tr.id.IsZero() {
		t.Skip("nothing to copy")
	}
	m.store.Expect(tr.id)
	copyDown(t, m.store, tr, manifest.Ref{ID: tr.id, Node: true})
	m.shield(tr)
	if rapid.Bool().Draw(t, "commit") {
		m.next++
		check(t, m.store.Commit(rootOf(t, m.next, tr.id)))
		m.versions[m.next] = tr
	}
}

// Find asks for a version's tree as a writer would, which the leases then keep.
func (m *model) Find(t *rapid.T) {
	tr := m.versions[m.drawVersion(t)]
	if whole, err := m.store.Whole(tr.id); !whole {
		t.Fatalf("a version is not whole: %v", err)
	}
	m.shield(tr)
}

// CommitUnsent commits a tree without putting it: the store must refuse unless
// it happens to have all of it.
func (m *model) CommitUnsent(t *rapid.T) {
	tr := drawTree(t)
	m.next++
	var missing *MissingError
	if err := m.store.Commit(rootOf(t, m.next, tr.id)); !errors.As(err, &missing) {
		check(t, err)
		m.versions[m.next] = tr
		m.shield(tr)
		return
	}
	for _, id := range missing.IDs {
		_, err := m.store.Get(ctx, id)
		wantErr(t, err, fail.ErrNotFound)
	}
}

func (m *model) Upload(t *rapid.T) {
	tr := drawTree(t)
	check(t, putAll(m.store, tr))
	if rapid.Bool().Draw(t, "seal") {
		_, err := m.store.SealReady(ctx, tr.nodes()[:rapid.IntRange(0, len(tr.nodes())).Draw(t, "ready")])
		check(t, errors.Join(err, m.store.Seal(ctx, tr.id)))
	}
	m.shield(tr)
}

func (m *model) Expire(t *rapid.T) {
	version := m.drawVersion(t)
	check(t, m.store.Expire(version))
	delete(m.versions, version)
	_, _, err := m.store.Acquire(version)
	wantErr(t, err, fail.ErrExpired)
}

func (m *model) Acquire(t *rapid.T) {
	version := m.drawVersion(t)
	_, release, err := m.store.Acquire(version)
	check(t, err)
	m.readers = append(m.readers, reader{m.versions[version], release})
}

func (m *model) EndRead(t *rapid.T) {
	if len(m.readers) == 0 {
		t.Skip("no readers")
	}
	m.readers[0].release()
	m.readers = m.readers[1:]
}

func (m *model) Pin(t *rapid.T) {
	name, tr := drawName(t), drawTree(t)
	check(t, putAll(m.store, tr))
	check(t, m.store.AddRefs(entryRef(name, tr.id)))
	m.pins[name] = tr
	m.shield(tr)
}

func (m *model) Unpin(t *rapid.T) {
	name := drawName(t)
	ref := entryRef(name, object.ID{})
	if tr := m.pins[name]; tr != nil {
		ref.Tree = tr.id
	}
	check(t, m.store.RemoveRef(ref))
	delete(m.pins, name)
}

func (m *model) ToggleLease(t *rapid.T) {
	name := drawName(t)
	if _, open := m.leases[name]; open {
		check(t, m.store.Release(name))
		delete(m.leases, name)
	} else {
		check(t, m.store.Lease(name))
		m.leases[name] = nil
	}
}

func (m *model) Collect(t *rapid.T) {
	check(t, m.store.Collect(ctx))
	if len(m.leases) == 0 {
		wantOnly(t, m.store, m.held()...)
	}
}

func (m *model) Bulk(*rapid.T) { m.store.lanes.unsynced.Store(2 * bulkBytes) }

func (m *model) ImproveLayout(t *rapid.T) { check(t, m.store.improveLayout(ctx, &dutyCycle{})) }

func (m *model) Restart(t *rapid.T) {
	m.readers = nil
	switch how := rapid.SampledFrom([]string{"close", "kill", "power cut", "lose the index"}).Draw(t, "how"); how {
	case "close":
		check(t, m.store.Close())
	case "lose the index":
		check(t, m.store.Close())
		check(t, m.fs.RemoveAll("/data/store/index"))
	default:
		check(t, m.store.Sync())
		if kill(m.store); how == "power cut" {
			seed := rapid.Uint64().Draw(t, "seed")
			m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 0))})
		}
	}
	m.store = open(t, m.setup())
}

func (m *model) Check(t *rapid.T) {
	trees := m.held()
	for _, protected := range m.leases {
		trees = append(trees, protected...)
	}
	for _, tr := range trees {
		wantReadable(t, m.store, tr)
	}
	pins := map[string]object.ID{}
	for name, tr := range m.pins {
		pins[name] = tr.id
	}
	stored := map[string]object.ID{}
	for _, ref := range m.store.Refs(otherKinds...) {
		stored[ref.Name] = ref.Tree
	}
	if len(m.store.Versions()) != len(m.versions) || !maps.Equal(stored, pins) || !slices.Equal(m.store.Leases(), slices.Sorted(maps.Keys(m.leases))) {
		t.Fatalf("the store has %d versions, pins %v and leases %v", len(m.store.Versions()), stored, m.store.Leases())
	}
}

func TestAgainstModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModel()
		m.store = open(t, m.setup())
		defer func() { kill(m.store) }()
		t.Repeat(rapid.StateMachineActions(m))
		for name := range m.leases {
			check(t, m.store.Release(name))
		}
		check(t, m.store.Collect(ctx))
		wantOnly(t, m.store, m.held()...)
	})
}
