package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// A sample is a file's content, cut up once.
type sample struct {
	entry manifest.Entry
	parts *tree
}

// samples are small files, a large one, its first chunk, and one that shares its start.
func samples(t *testing.T) (all []sample) {
	large := noise(7, 300_000)
	first := build(t, files{"large": large}).objects[0].Plain
	for _, content := range [][]byte{noise(1, 300), noise(2, 3000), noise(3, 9000), large, first, slices.Concat(first, noise(4, 500))} {
		s := sample{parts: &tree{byID: map[object.ID]object.Object{}}}
		var err error
		s.entry, err = manifest.BuildFile(bytes.NewReader(content), s.parts.put)
		check(t, err)
		all = append(all, s)
	}
	return all
}

// An edition is a tree whose entries all have one stamp.
type edition struct {
	id    object.ID
	stamp int64
	nodes []object.Object
	files []sample
}

// takedownModel says what a store must hold, and must not, as orders come and go.
type takedownModel struct {
	samples      []sample
	fs           *vfs.MemFS
	store        *Store
	everyone     *tree // what a repair can fetch
	stamp        int64
	versions     map[uint64]edition
	others       map[refs.Kind]edition // one ref of each other kind
	orders       []trust.Order
	mayLack      bool
	lost         map[object.ID]bool // what faults have taken from the refs since the last repair
	churned      int
	takesUploads bool
	internal     map[object.ID]bool // the files that a ref with no published files has had
}

func (m *takedownModel) open(t *rapid.T) {
	m.store = open(t, setup{Options{FS: testfs.Wrap(m.fs), MemoryBudget: 16 << 10, TakesUploads: m.takesUploads}, 1 << 20})
}

func (m *takedownModel) inForce(s sample) bool {
	return trust.Takedowns{Orders: m.orders}.Check(s.entry.Sum) != nil
}

// needs returns the objects of an edition, but for those of entries that have been taken down.
func (m *takedownModel) needs(e edition) []object.Object {
	needed := slices.Clone(e.nodes)
	for _, file := range e.files {
		if !slices.ContainsFunc(m.orders, func(o trust.Order) bool { return o.File == file.entry.Sum && e.stamp <= o.Stamp }) {
			needed = append(needed, file.parts.objects...)
		}
	}
	return needed
}

func (m *takedownModel) upload(t *rapid.T) edition {
	e, nodes := edition{stamp: m.stamp + 1}, &tree{byID: map[object.ID]object.Object{}}
	var changes []manifest.Change
	for i, file := range m.samples {
		if !m.inForce(file) && (len(changes) == 0 || rapid.Bool().Draw(t, "has")) {
			e.files = append(e.files, file)
			changes = append(changes, manifest.Change{Path: fmt.Sprint(i/2, "/", i), New: file.entry})
		}
	}
	result, err := manifest.Tree{Nodes: manifest.NewCache(nodes, 1<<20)}.Apply(ctx, sequence(changes), manifest.ApplyOptions{Stamp: e.stamp, Put: nodes.put})
	check(t, err)
	e.id = result.Root.Tree
	e.nodes = nodes.objects
	for _, o := range m.needs(e) {
		check(t, errors.Join(m.store.Put(o), m.everyone.put(o)))
	}
	return e
}

func (m *takedownModel) Publish(t *rapid.T) {
	e := m.upload(t)
	m.stamp++
	check(t, m.store.Commit(rootOf(t, uint64(m.stamp), e.id)))
	m.versions[uint64(m.stamp)] = e
}

// Prepare keeps a tree that never becomes a version.
func (m *takedownModel) Prepare(t *rapid.T) {
	e, kind := m.upload(t), rapid.SampledFrom(otherKinds).Draw(t, "kind")
	check(t, m.store.AddRefs(refs.Numbered(kind, 1, e.id)))
	m.others[kind] = e
	for _, file := range e.files {
		m.internal[file.entry.Sum] = m.internal[file.entry.Sum] || !kind.HasFiles()
	}
}

func (m *takedownModel) Abandon(t *rapid.T) {
	if len(m.others) == 0 {
		t.Skip("only versions")
	}
	kind := rapid.SampledFrom(slices.Sorted(maps.Keys(m.others))).Draw(t, "kind")
	check(t, m.store.RemoveRef(refs.Numbered(kind, 1, m.others[kind].id)))
	delete(m.others, kind)
}

func (m *takedownModel) Expire(t *rapid.T) {
	if len(m.versions) == 0 {
		t.Skip("no versions")
	}
	oldest := slices.Min(slices.Collect(maps.Keys(m.versions)))
	check(t, m.store.Expire(oldest))
	delete(m.versions, oldest)
}

func (m *takedownModel) TakeDown(t *rapid.T) {
	file := m.samples[rapid.IntRange(0, len(m.samples)-1).Draw(t, "file")]
	if m.inForce(file) || m.stamp == 0 {
		t.Skip("nothing to order")
	}
	ref, _ := file.entry.Ref()
	m.orders = append(m.orders, trust.Order{File: file.entry.Sum, Stamp: m.stamp, Objects: []object.ID{ref.ID}})
	check(t, m.store.Withdraw(m.orders))
}

func (m *takedownModel) LiftOrDrop(t *rapid.T) {
	if len(m.orders) == 0 {
		t.Skip("no orders")
	}
	if rapid.Bool().Draw(t, "drop") {
		m.orders = m.orders[:len(m.orders)-1]
		m.mayLack = true
	} else {
		m.orders[len(m.orders)-1].Lifted = true
	}
	check(t, m.store.Withdraw(m.orders))
	m.noteLost()
}

func (m *takedownModel) ToggleLease(t *rapid.T) {
	if len(m.store.Leases()) > 0 {
		check(t, m.store.Release("upload"))
	} else {
		check(t, m.store.Lease("upload"))
	}
}

func (m *takedownModel) Restart(t *rapid.T) {
	check(t, m.store.Sync())
	kill(m.store)
	switch rapid.SampledFrom([]string{"kill", "power cut", "lose the index", "lose a pack"}).Draw(t, "how") {
	case "power cut":
		m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))})
	case "lose the index":
		check(t, m.fs.RemoveAll("/data/store/index"))
	case "lose a pack":
		if packs := storeFiles(t, m.fs, "packs", ".pack"); len(packs) > 0 {
			check(t, m.fs.Remove(rapid.SampledFrom(packs).Draw(t, "pack")))
			m.mayLack = true
		}
	}
	m.open(t)
	m.noteLost()
}

func (m *takedownModel) noteLost() {
	for _, e := range m.held() {
		for _, o := range m.needs(e) {
			m.lost[o.ID] = m.lost[o.ID] || !m.store.Holds(o.ID)
		}
	}
}

func (m *takedownModel) Repair(t *rapid.T) {
	check(t, m.store.Recheck(ctx))
	heal(t, m.store, m.everyone)
	m.mayLack = false
	clear(m.lost)
}

func (m *takedownModel) Collect(t *rapid.T) { check(t, m.store.Collect(ctx)) }

// Churn wants a tree's space back however damaged the other refs are, and all that is left of those kept.
func (m *takedownModel) Churn(t *rapid.T) {
	check(t, errors.Join(m.store.Release("upload"), m.store.asCollector(func() error { return m.store.applyWithdrawals(ctx) })))
	left := &tree{}
	for _, e := range m.held() {
		left.objects = append(left.objects, slices.DeleteFunc(m.needs(e), func(o object.Object) bool { return m.lost[o.ID] || !m.store.Holds(o.ID) })...)
	}
	m.churned++
	wantCleanUp(t, m.store, m.everyone, rapid.SampledFrom(otherKinds).Draw(t, "kind"), m.churned)
	wantReadable(t, m.store, left)
}

// Erase wants a small file gone that no held tree needs. Which of a large one's
// chunks may stay depends on what else had them when it was taken down.
func (m *takedownModel) Erase(t *rapid.T) {
	check(t, m.store.Collect(ctx))
	err := m.store.Erase(ctx)
	if m.mayLack && errors.Is(err, errAwaitsRepair) { // then a repair must be all that it waits for
		audit(t, m.store)
		m.Check(t)
		m.Repair(t)
		err = m.store.Erase(ctx)
	}
	check(t, err)
	audit(t, m.store)
	needed := map[object.ID]bool{}
	for _, e := range m.held() {
		for _, o := range m.needs(e) {
			needed[o.ID] = true
		}
	}
	for _, file := range m.samples[:3] {
		if m.inForce(file) && !needed[file.entry.Sum] && !m.mayLack && packsHold(t, m.store, file.parts.objects[0].Plain) {
			t.Fatalf("a pack still holds the file of %d bytes", file.entry.Size)
		}
	}
}

func (m *takedownModel) held() []edition {
	return slices.AppendSeq(slices.Collect(maps.Values(m.versions)), maps.Values(m.others))
}

// Check wants every version whole that the store offers, and every other ref that it doesn't call incomplete.
func (m *takedownModel) Check(t *rapid.T) {
	m.checkCompliance(t)
	for kind, e := range m.others {
		if m.mayLack && slices.Contains(m.store.IncompleteRefs(), refs.Numbered(kind, 1, e.id)) {
			continue
		}
		wantReadable(t, m.store, &tree{objects: m.needs(e)})
	}
	for version, e := range m.versions {
		_, release, err := m.store.AcquireWhole(version)
		if err != nil && m.mayLack {
			continue
		}
		check(t, err)
		release()
		for _, o := range m.needs(e) {
			_, err := m.store.Record(o.ID, nil)
			check(t, err)
		}
	}
}

// checkCompliance wants no piece of a file given while an order against it is in force, and none on
// the disk once the store says that it has complied. It looks at the pieces that no other sample has.
// The record may have any bytes, so a file that it has had is excused.
func (m *takedownModel) checkCompliance(t *rapid.T) {
	complied := m.store.Complied()
	for _, file := range m.samples[:4] {
		if !m.inForce(file) || m.internal[file.entry.Sum] {
			continue
		}
		last := file.parts.objects[max(0, len(file.parts.objects)-2)]
		if m.store.Holds(last.ID) && !m.store.MayBeWithdrawn(last.ID) && !m.mayLack {
			t.Fatalf("a piece of the file of %d bytes is given", file.entry.Size)
		}
		if complied && packsHold(t, m.store, last.Plain[len(last.Plain)-64:]) {
			t.Fatalf("the store says that it has complied, and a pack holds the file of %d bytes", file.entry.Size)
		}
	}
	for _, e := range m.versions {
		for _, file := range e.files {
			ordered := slices.ContainsFunc(m.orders, func(o trust.Order) bool { return o.File == file.entry.Sum && (!o.Lifted || e.stamp <= o.Stamp) })
			withheld := slices.ContainsFunc(file.parts.objects, func(o object.Object) bool {
				return m.store.MayBeWithdrawn(o.ID) && !m.awaitsRepair(e, o.ID)
			})
			if complied && withheld && !ordered {
				t.Fatalf("the file of %d bytes is withheld with no order", file.entry.Size)
			}
		}
	}
}

// awaitsRepair reports whether a fault has taken an object from a version, which the store no longer offers.
// If another tree brings the same bytes, nothing ties them to that version until its nodes are back.
func (m *takedownModel) awaitsRepair(version edition, id object.ID) bool {
	_, release, err := m.store.AcquireWhole(uint64(version.stamp))
	if err != nil {
		return m.lost[id]
	}
	release()
	return false
}

func TestTakedownsAgainstModel(t *testing.T) {
	t.Parallel()
	all := samples(t)
	rapid.Check(t, func(t *rapid.T) {
		m := &takedownModel{samples: all, fs: vfs.NewCrashableMem(), versions: map[uint64]edition{}, everyone: &tree{byID: map[object.ID]object.Object{}}}
		m.lost = map[object.ID]bool{}
		m.internal = map[object.ID]bool{}
		m.takesUploads = rapid.Bool().Draw(t, "takes uploads")
		m.others = map[refs.Kind]edition{}
		m.open(t)
		defer func() { kill(m.store) }()
		t.Repeat(rapid.StateMachineActions(m))
		m.Repair(t)
		m.Erase(t)
		m.Check(t)
	})
}
