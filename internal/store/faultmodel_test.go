package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// faultModel lets a fault strike in the middle of any step, with the collector running beside it.
// It knows which objects each fault destroyed, and a held tree may lack no others.
type faultModel struct {
	samples  []sample
	everyone *tree // what a repair can fetch
	options  setup
	fs       *faultFS
	store    *Store

	stamp    int64
	churned  int
	head     object.ID
	versions map[uint64]object.ID
	others   map[refs.Kind]object.ID // one ref of each other kind
	orders   []trust.Order

	destroyed map[object.ID]bool
	// hidden has what is beneath a destroyed node. An erasure can't see that this is needed, and may take it
	// if it is among the doomed: the objects of files that were taken down, and of purged refs.
	hidden map[object.ID]bool
	doomed map[object.ID]bool
}

// overlappingSamples adds another edition of the large file, and a file whose bytes are its chunk list's.
func overlappingSamples(t *testing.T) []sample {
	all := samples(t)
	large := all[3]
	for _, content := range [][]byte{slices.Concat(noise(7, 290_000), noise(5, 100)), large.parts.byID[large.entry.Tree].Plain} {
		s := sample{parts: &tree{byID: map[object.ID]object.Object{}}}
		var err error
		s.entry, err = manifest.BuildFile(bytes.NewReader(content), s.parts.put)
		check(t, err)
		all = append(all, s)
	}
	return all
}

func (m *faultModel) inForce(file object.ID) bool {
	return trust.Takedowns{Orders: m.orders}.Check(file) != nil
}

// needs returns the objects of some trees, children first, but for those of entries that have been taken down.
func (m *faultModel) needs(t *rapid.T, trees ...object.ID) (ids []object.ID) {
	var visit func(manifest.Ref)
	visit = func(ref manifest.Ref) {
		if ref.ID.IsZero() || slices.ContainsFunc(m.orders, func(o trust.Order) bool { return o.File == ref.File && ref.Stamp <= o.Stamp }) {
			return
		}
		if ref.Node {
			node, err := manifest.Decode(m.everyone.byID[ref.ID].Plain)
			check(t, err)
			for child := range node.Refs() {
				visit(child)
			}
		}
		ids = append(ids, ref.ID)
	}
	for _, tree := range trees {
		visit(manifest.Ref{ID: tree, Node: true})
	}
	return ids
}

func (m *faultModel) held() []object.ID {
	return slices.AppendSeq(slices.Collect(maps.Values(m.versions)), maps.Values(m.others))
}

func (m *faultModel) storedOthers() map[refs.Kind]object.ID {
	stored := map[refs.Kind]object.ID{}
	for _, ref := range m.store.Refs(otherKinds...) {
		stored[ref.Kind] = ref.Tree
	}
	return stored
}

// edit draws the next tree, which keeps most of the head's entries and nodes.
func (m *faultModel) edit(t *rapid.T) object.ID {
	var changes []manifest.Change
	edits := rapid.MapOfN(rapid.IntRange(0, 7), rapid.IntRange(-2, len(m.samples)-1), 1, 4).Draw(t, "edits")
	for _, path := range slices.Sorted(maps.Keys(edits)) {
		change := manifest.Change{Path: fmt.Sprint(path/2, "/", path)}
		if i := edits[path]; i >= 0 && !m.inForce(m.samples[i].entry.Sum) {
			change.New = m.samples[i].entry
		}
		changes = append(changes, change)
	}
	head := manifest.Tree{Nodes: manifest.NewCache(m.everyone, 1<<20), Root: m.head}
	result, err := head.Apply(ctx, sequence(changes), manifest.ApplyOptions{Stamp: m.stamp + 1, Overwrite: true, Put: m.everyone.put})
	check(t, err)
	return result.Root.Tree
}

// send puts what a tree needs under a lease, and then has it kept. An erasure heeds no lease,
// so what that takes is sent again.
func (m *faultModel) send(needed []object.ID, keep func() error) error {
	if err := m.store.Lease("upload"); err != nil {
		return err
	}
	for attempts := 1; ; attempts++ {
		for _, id := range needed {
			if err := m.store.Put(m.everyone.byID[id]); err != nil {
				return err
			}
		}
		err := keep()
		missing, incomplete := errors.AsType[*MissingError](err)
		if !incomplete || attempts > len(m.everyone.objects) || (len(m.orders) == 0 && len(m.destroyed) == 0) {
			return err
		}
		needed = missing.IDs
	}
}

// attempt runs a step under a fault, which may be none, and reports whether the store acknowledged it.
// If not, the store may or may not have carried it out.
func (m *faultModel) attempt(t *rapid.T, step func() error) (acknowledged bool) {
	fault := rapid.SampledFrom([]string{"none", "none", "power cut", "kill", "failed write", "full disk", "failed reads"}).Draw(t, "fault")
	countdown := rapid.IntRange(0, 40).Draw(t, "write")
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
	if fault == "power cut" {
		crash.UnsyncedDataPercent = rapid.SampledFrom([]int{0, 50}).Draw(t, "survives")
	}
	crashed := make(chan *vfs.MemFS, 1)
	fs := m.fs
	fs.onWrites(func(string, string) error {
		countdown--
		switch {
		case countdown != -1:
		case fault == "failed write":
			return syscall.EIO
		case fault == "power cut", fault == "kill":
			crashed <- fs.CrashClone(crash)
		}
		return nil
	})
	if fault == "failed reads" {
		m.failReads(t, int64(countdown))
	}
	if fault == "full disk" {
		m.limitDisk(fs.used("/") + rapid.Int64Range(1, 100_000).Draw(t, "room"))
	}
	var beside sync.WaitGroup
	if rapid.Bool().Draw(t, "clean up meanwhile") {
		beside.Go(func() { _ = m.cleanUp() }) // the fault may strike this in place of the step
	}
	err := step()
	beside.Wait()
	m.awaitBackground()
	fs.setHook(nil)
	m.limitDisk(0)
	if fault == "failed reads" {
		m.recoverFromFailedReads(t)
	}
	if err != nil && slices.Contains([]string{"none", "power cut", "kill"}, fault) && len(m.destroyed) == 0 {
		t.Fatalf("with no fault to excuse it: %v", err)
	}
	if len(crashed) > 0 {
		kill(m.store)
		m.fs = &faultFS{Crashable: testfs.Crashable{MemFS: <-crashed}}
		m.open(t)
		return false
	}
	if err != nil && rapid.Bool().Draw(t, "restart") {
		m.restart(t, crash)
	}
	return err == nil
}

// awaitBackground waits for a commit's walks first, since one may start a checkpoint.
func (m *faultModel) awaitBackground() {
	awaitWalks(m.store)
	m.store.background.Wait()
}

// failReads starts an outage of the disk that destroys nothing.
func (m *faultModel) failReads(t *rapid.T, after int64) {
	var reads atomic.Int64
	length := rapid.SampledFrom([]int64{1, 3, 20, math.MaxInt32}).Draw(t, "reads")
	m.fs.setHook(func(op, _ string) error {
		if op != "read" {
			return nil
		}
		if n := reads.Add(1) - after; n > 0 && n <= length {
			return syscall.EIO
		}
		return nil
	})
}

func (m *faultModel) recoverFromFailedReads(t *rapid.T) {
	check(t, m.store.Recheck(ctx))
	ids, _ := m.store.Damaged()
	m.store.nextReread = time.Time{}
	check(t, errors.Join(m.store.Reread(ctx, ids), m.store.Recheck(ctx)))
	_ = m.store.checkpoint() // or a restart would need another Reread
}

func (m *faultModel) limitDisk(capacity int64) {
	m.fs.mu.Lock()
	defer m.fs.mu.Unlock()
	m.fs.capacity = capacity
}

func (m *faultModel) cleanUp() error { return errors.Join(m.store.Collect(ctx), m.store.Erase(ctx)) }

func (m *faultModel) open(t *rapid.T) {
	m.options.FS = testfs.Wrap(m.fs)
	m.store = open(t, m.options)
}

func (m *faultModel) restart(t *rapid.T, crash vfs.CrashCloneCfg) {
	kill(m.store)
	m.fs = &faultFS{Crashable: testfs.Crashable{MemFS: m.fs.CrashClone(crash)}}
	m.open(t)
}

// settle makes the outcome of a step durable, whichever it was.
func (m *faultModel) settle(t *rapid.T) {
	if err := m.store.Sync(); err != nil && len(m.destroyed) == 0 {
		t.Fatal(err)
	}
	check(t, m.store.catalog.Sync())
}

func (m *faultModel) Publish(t *rapid.T) {
	tree, version := m.edit(t), uint64(m.stamp+1)
	root, needed := rootOf(t, version, tree), m.needs(t, tree)
	if !m.attempt(t, func() error { return m.send(needed, func() error { return m.store.Commit(root) }) }) {
		m.settle(t)
		if !slices.Contains(m.store.VersionNumbers(), version) {
			return
		}
	}
	m.stamp++
	m.head = tree
	m.versions[version] = tree
}

// Prepare keeps a tree that never becomes a version.
func (m *faultModel) Prepare(t *rapid.T) {
	ref := refs.Numbered(rapid.SampledFrom(otherKinds).Draw(t, "kind"), 1, m.edit(t))
	needed := m.needs(t, ref.Tree)
	if !m.attempt(t, func() error { return m.send(needed, func() error { return m.store.AddRefs(ref) }) }) {
		m.settle(t)
		if !slices.Contains(m.store.Refs(), ref) {
			return
		}
	}
	m.others[ref.Kind] = ref.Tree
}

func (m *faultModel) Abandon(t *rapid.T) {
	if len(m.others) == 0 {
		t.Skip("only versions")
	}
	ref := rapid.SampledFrom(m.store.Refs(otherKinds...)).Draw(t, "ref")
	drop := (*Store).RemoveRef
	if rapid.Bool().Draw(t, "purge") {
		drop = (*Store).Purge
		maps.Copy(m.doomed, setOf(m.needs(t, ref.Tree)))
	}
	m.attempt(t, func() error { return drop(m.store, ref) })
	m.settle(t)
	if !slices.Contains(m.store.Refs(), ref) {
		delete(m.others, ref.Kind)
	}
}

func (m *faultModel) EndLease(t *rapid.T) {
	m.attempt(t, func() error { return m.store.Release("upload") })
}

func (m *faultModel) Expire(t *rapid.T) {
	if len(m.versions) == 0 {
		t.Skip("no versions")
	}
	version := rapid.SampledFrom(slices.Sorted(maps.Keys(m.versions))).Draw(t, "version")
	if !m.attempt(t, func() error { return errors.Join(m.store.Expire(version), m.store.Collect(ctx)) }) {
		m.settle(t)
		if slices.Contains(m.store.VersionNumbers(), version) {
			return
		}
	}
	delete(m.versions, version)
}

// withdraw gives the orders until the store has them, as its owner does.
func (m *faultModel) withdraw(t *rapid.T) {
	if !m.attempt(t, func() error { return errors.Join(m.store.Withdraw(m.orders), m.store.Erase(ctx)) }) {
		m.settle(t)
		check(t, m.store.Withdraw(m.orders))
	}
}

func (m *faultModel) TakeDown(t *rapid.T) {
	sample := m.samples[rapid.IntRange(0, len(m.samples)-1).Draw(t, "file")]
	file := sample.entry
	if m.inForce(file.Sum) || m.stamp == 0 {
		t.Skip("nothing to order")
	}
	for id := range sample.parts.byID {
		m.doomed[id] = true
	}
	ref, _ := file.Ref()
	m.orders = append(m.orders, trust.Order{File: file.Sum, Stamp: m.stamp, Objects: []object.ID{ref.ID}})
	m.withdraw(t)
}

func (m *faultModel) Lift(t *rapid.T) {
	if len(m.orders) == 0 {
		t.Skip("no orders")
	}
	m.orders[rapid.IntRange(0, len(m.orders)-1).Draw(t, "order")].Lifted = true
	m.withdraw(t)
}

// DropOrder makes the trees need what the order has erased.
func (m *faultModel) DropOrder(t *rapid.T) {
	if len(m.orders) == 0 {
		t.Skip("no orders")
	}
	before := m.needs(t, m.held()...)
	m.orders = m.orders[:len(m.orders)-1]
	for _, id := range m.needs(t, m.held()...) {
		if !slices.Contains(before, id) {
			m.destroy(id)
		}
	}
	m.withdraw(t)
}

func (m *faultModel) destroy(id object.ID) {
	m.destroyed[id] = true
	m.hideBeneath(id)
}

func (m *faultModel) hideBeneath(id object.ID) {
	node, err := manifest.Decode(m.everyone.byID[id].Plain)
	if err != nil {
		return // it is no node
	}
	for child := range node.Refs() {
		m.hidden[child.ID] = true
		if child.Node {
			m.hideBeneath(child.ID)
		}
	}
}

func (m *faultModel) erasedBlindly(id object.ID) bool { return m.hidden[id] && m.doomed[id] }

func (m *faultModel) CleanUp(t *rapid.T) { m.attempt(t, m.cleanUp) }

// Bulk has what is put next written as in a bulk load.
func (m *faultModel) Bulk(*rapid.T) { m.store.lanes.unsynced.Store(2 * bulkBytes) }

// ImproveLayout has work to do, since the samples share chunks.
func (m *faultModel) ImproveLayout(t *rapid.T) {
	m.attempt(t, func() error { return m.store.improveLayout(ctx, &dutyCycle{}) })
}

// Churn wants a tree's space back however damaged the other refs are.
func (m *faultModel) Churn(t *rapid.T) {
	if m.store.Sync() != nil {
		t.Skip("a failed sync has met destroyed objects, and nothing can be added")
	}
	m.churned++
	check(t, m.store.Release("upload"))
	for range m.destroyed { // a collection ends at each damaged node that it is the first to read
		if m.store.Collect(ctx) == nil {
			break
		}
	}
	wantCleanUp(t, m.store, m.everyone, rapid.SampledFrom(otherKinds).Draw(t, "kind"), m.churned)
	m.settle(t) // or a power cut may bring the ref back
}

func (m *faultModel) Recount(t *rapid.T) {
	m.store.distrustCounts()
	m.attempt(t, func() error { return m.store.Recheck(ctx) })
}

func (m *faultModel) Restart(t *rapid.T) {
	if rapid.Bool().Draw(t, "close") {
		_ = m.store.Close() // a restart must do as well if it fails
	}
	kill(m.store)
	if rapid.Bool().Draw(t, "lose the index") {
		check(t, m.fs.RemoveAll("/data/store/index"))
	}
	m.open(t)
}

// Damage harms a pack of a stopped store.
func (m *faultModel) Damage(t *rapid.T) {
	_ = m.store.Sync() // it fails only for what is destroyed already
	var items []index.Item
	check(t, m.store.index.Each(func(item index.Item) error {
		if !item.Damaged {
			items = append(items, item)
		}
		return nil
	}))
	if len(items) == 0 {
		return
	}
	victim := items[rapid.IntRange(0, len(items)-1).Draw(t, "victim")]
	kill(m.store)
	path := m.store.packDir.Join(pack.Name(victim.Pack))
	how := rapid.SampledFrom([]string{"lose", "cut", "rot"}).Draw(t, "how")
	switch how {
	case "lose":
		check(t, m.fs.MemFS.Remove(path))
	case "cut":
		rewrite(t, m.fs.MemFS, path, func(b []byte) []byte { return b[:victim.Offset+victim.Length/2] })
	case "rot":
		rewrite(t, m.fs.MemFS, path, func(b []byte) []byte {
			b[victim.Offset+victim.Length/2]++
			return b
		})
	}
	check(t, m.store.packDir.Sync())
	for _, item := range items {
		if item.Pack == victim.Pack && (how == "lose" || item == victim || (how == "cut" && item.Offset > victim.Offset)) {
			m.destroy(item.ID)
		}
	}
	if rapid.Bool().Draw(t, "lose the index") {
		check(t, m.fs.RemoveAll("/data/store/index"))
	}
	m.open(t)
}

// Repair gives the store only what it asks for, after which it must have everything.
func (m *faultModel) Repair(t *rapid.T) {
	check(t, errors.Join(m.store.scrub(ctx, unthrottled), m.store.Recheck(ctx)))
	heal(t, m.store, m.everyone)
	check(t, m.store.Sync())
	clear(m.destroyed)
	clear(m.hidden)
}

func (m *faultModel) Check(t *rapid.T) {
	if got := m.store.VersionNumbers(); !slices.Equal(got, slices.Sorted(maps.Keys(m.versions))) || !maps.Equal(m.storedOthers(), m.others) {
		t.Fatalf("the store has versions %v and other refs %v", got, m.storedOthers())
	}
	for _, id := range m.needs(t, m.held()...) {
		found, err := m.store.index.Get(id)
		check(t, err)
		if _, err := m.store.readFrame(found.Item, nil); err != nil && !m.destroyed[id] && !m.erasedBlindly(id) { // which tells the store of no damage
			t.Fatalf("object %s of %d bytes is lost: %v", id, m.everyone.byID[id].Size, err)
		}
	}
	for version, tree := range m.versions {
		_, release, err := m.store.AcquireWhole(version)
		if err != nil && len(m.destroyed) > 0 {
			continue
		}
		check(t, err)
		release()
		for _, id := range m.needs(t, tree) {
			if found, _ := m.store.index.Get(id); !found.Exists() && !m.erasedBlindly(id) {
				t.Fatalf("version %d is offered without object %s", version, id)
			}
		}
	}
}

// wantErased looks in the packs for the last chunk of each file that is taken down, unless
// other files have that chunk too, or a held tree needs it.
func (m *faultModel) wantErased(t *rapid.T) {
	needed := setOf(m.needs(t, m.held()...))
	for _, file := range m.samples {
		last := file.parts.objects[max(0, len(file.parts.objects)-2)]
		shared := slices.ContainsFunc(m.samples, func(other sample) bool {
			_, has := other.parts.byID[last.ID]
			return has && other.parts != file.parts
		})
		if m.inForce(file.entry.Sum) && !shared && !needed[last.ID] && !needed[file.entry.Tree] && packsHold(t, m.store, last.Plain[len(last.Plain)-64:]) {
			t.Fatalf("a pack still holds the file of %d bytes", file.entry.Size)
		}
	}
}

func TestFaultsAgainstModel(t *testing.T) {
	t.Parallel()
	all := overlappingSamples(t)
	rapid.Check(t, func(t *rapid.T) {
		m := &faultModel{samples: all, everyone: &tree{byID: map[object.ID]object.Object{}}, fs: newFaultFS(), versions: map[uint64]object.ID{}}
		m.others = map[refs.Kind]object.ID{}
		m.destroyed = map[object.ID]bool{}
		m.hidden = map[object.ID]bool{}
		m.doomed = map[object.ID]bool{}
		for _, file := range all {
			for _, o := range file.parts.objects {
				check(t, m.everyone.put(o))
			}
		}
		m.options = rapid.SampledFrom([]setup{tiny(nil), roomy(nil), spacious(nil), {Options{MemoryBudget: 4 << 10}, 256 << 10}}).Draw(t, "options")
		m.options.TakesUploads = rapid.Bool().Draw(t, "takes uploads")
		m.open(t)
		defer func() { kill(m.store) }()
		actions := rapid.StateMachineActions(m)
		actions["Publish again"] = m.Publish
		actions["Publish once more"] = m.Publish
		t.Repeat(actions)

		m.Repair(t)
		// The first erasure may free a node that kept other objects.
		check(t, errors.Join(m.store.Release("upload"), m.cleanUp(), m.cleanUp()))
		m.Check(t)
		m.wantErased(t)
		audit(t, m.store)
		check(t, m.store.index.Each(func(item index.Item) error {
			if item.Refs == 0 || (m.store.counted.has(item.ID) && !slices.Contains(m.held(), item.ID)) {
				return fmt.Errorf("garbage is left: %+v", item)
			}
			return nil
		}))
	})
}
