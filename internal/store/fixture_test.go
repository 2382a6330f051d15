package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

var ctx = context.Background()

// fataler is what *testing.T, *testing.B and *rapid.T share.
type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func check(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func wantErr(t fataler, err, kind error) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Fatalf("got error %v, want %v", err, kind)
	}
}

// A setup is how a test opens its store.
type setup struct {
	Options
	minPack int64
}

// tiny makes packs roll and checkpoints fall due after a few objects.
func tiny(fs vfs.FS) setup {
	return setup{Options{FS: testfs.Wrap(fs), MemoryBudget: 16 << 10}, 8 << 10}
}

// roomy starts no background checkpoint in a small test, so that the order of
// writes is the same in every run.
func roomy(fs vfs.FS) setup { return setup{Options{FS: testfs.Wrap(fs)}, 8 << 10} }

// spacious is roomy with a catalog that takes a few appends between rewrites.
func spacious(fs vfs.FS) setup { return setup{Options{FS: testfs.Wrap(fs)}, 640 << 10} }

func open(t fataler, o setup) *Store {
	t.Helper()
	s, err := openSized("/data/store", o.Options, o.minPack)
	check(t, err)
	return s
}

// kill ends a store as the death of its process would: it writes nothing more.
func kill(s *Store) {
	if s.shut() {
		_ = s.release()
	}
}

// noise returns incompressible bytes that depend only on seed.
func noise(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(object.Sum(fmt.Append(nil, seed))).Read(data)
	return data
}

type files map[string][]byte

// tree is a whole tree in memory.
type tree struct {
	id      object.ID
	objects []object.Object // children first
	byID    map[object.ID]object.Object
}

func (tr *tree) put(o object.Object) error {
	if _, ok := tr.byID[o.ID]; !ok {
		tr.objects, tr.byID[o.ID] = append(tr.objects, o), o
	}
	return nil
}

func (tr *tree) Get(_ context.Context, id object.ID) (object.Object, error) { return tr.byID[id], nil }

// nodes lists the tree's nodes, children first.
func (tr *tree) nodes() (ids []object.ID) {
	for _, o := range tr.objects {
		if _, err := manifest.Decode(o.Plain); err == nil {
			ids = append(ids, o.ID)
		}
	}
	return ids
}

func build(t fataler, content files) *tree {
	t.Helper()
	tr := &tree{byID: map[object.ID]object.Object{}}
	var changes []manifest.Change
	for _, path := range slices.SortedFunc(maps.Keys(content), manifest.ComparePaths) {
		entry, err := manifest.BuildFile(bytes.NewReader(content[path]), tr.put)
		check(t, err)
		entry.Name = path[strings.LastIndexByte(path, '/')+1:]
		changes = append(changes, manifest.Change{Path: path, New: entry})
	}
	result, err := manifest.Tree{Nodes: manifest.NewCache(tr, 1<<20)}.Apply(ctx, sequence(changes), manifest.ApplyOptions{Stamp: 1, Put: tr.put})
	check(t, err)
	tr.id = result.Root.Tree
	return tr
}

func sequence(changes []manifest.Change) func(func(manifest.Change, error) bool) {
	return func(yield func(manifest.Change, error) bool) {
		for _, c := range changes {
			if !yield(c, nil) {
				return
			}
		}
	}
}

// release returns a tree that shares some files with its neighbours' and not others.
func release(t fataler, n int) *tree {
	content := files{}
	for i := range 12 {
		content[fmt.Sprintf("d%d/f%d", i%3, i)] = noise(1000*i+n/(1+i%4), 1500)
	}
	return build(t, content)
}

var signer = sync.OnceValue(func() trust.Signer {
	secret, _, _ := trust.GenerateKey("test")
	s, _ := trust.NewSigner(secret)
	return s
})

func rootOf(t fataler, version uint64, tree object.ID) trust.SignedRoot {
	t.Helper()
	root, err := signer().SignRoot(trust.Root{Repository: "test", Version: version, Tree: tree, Stamp: 1, Retention: 1e9, Publisher: "test"})
	check(t, err)
	return root
}

func putAll(s *Store, tr *tree) error {
	for _, o := range tr.objects {
		if err := s.Put(o); err != nil {
			return err
		}
	}
	return nil
}

func publish(t fataler, s *Store, version uint64, tr *tree) {
	t.Helper()
	check(t, putAll(s, tr))
	check(t, s.Commit(rootOf(t, version, tr.id)))
}

func entryRef(name string, tree object.ID) refs.Ref {
	return refs.Ref{Kind: refs.Entry, Name: name, Tree: tree}
}

// otherKinds are those that have no signed root, and one that this release doesn't know.
var otherKinds = []refs.Kind{refs.Entry, refs.Stage, refs.Record, refs.Patch, "unknown"}

func wantReadable(t fataler, s *Store, tr *tree) {
	t.Helper()
	for _, want := range tr.objects {
		got, err := s.Get(ctx, want.ID)
		check(t, err)
		if !bytes.Equal(got.Plain, want.Plain) {
			t.Fatalf("object %s has other bytes", want.ID)
		}
	}
}

// wantOnly checks that the store holds these trees and nothing else.
func wantOnly(t fataler, s *Store, trees ...*tree) {
	t.Helper()
	all := map[object.ID]object.Object{}
	for _, tr := range trees {
		wantReadable(t, s, tr)
		maps.Copy(all, tr.byID)
	}
	if got := s.Stats().Objects; got != int64(len(all)) {
		t.Fatalf("the store has %d objects, want %d", got, len(all))
	}
	audit(t, s)
}

// audit recomputes every count and total that the store keeps incrementally.
func audit(t fataler, s *Store) {
	t.Helper()
	awaitWalks(s)
	entries := map[object.ID]index.Entry{}
	check(t, s.index.Each(func(item index.Item) error {
		entries[item.ID] = item.Entry
		return nil
	}))
	refs, totals, flagged := map[object.ID]uint32{}, map[uint32]packState{}, 0
	for tree := range s.counted.all {
		refs[tree]++
	}
	for id, e := range entries {
		total := totals[e.Pack]
		total.Live, total.Objects = total.Live+int64(e.Length), total.Objects+1
		if e.Refs == 0 {
			total.Loose++
		}
		if e.Sealed {
			total.Nodes++
		}
		if totals[e.Pack] = total; e.Damaged {
			flagged++
		}
		if e.Sealed {
			children, err := s.storedChildren(ctx, id)
			check(t, err)
			for _, c := range distinct(children) {
				refs[c.ID]++
			}
		}
	}
	for id, e := range entries {
		if e.Refs != refs[id] {
			t.Fatalf("object %s has a count of %d, want %d", id, e.Refs, refs[id])
		}
		delete(refs, id)
	}
	if len(refs) > 0 || flagged != s.damage.flagged {
		t.Fatalf("%d referenced objects are missing; %d are flagged, against a total of %d", len(refs), flagged, s.damage.flagged)
	}
	for _, p := range s.packs.all() {
		if want := totals[p.Number]; p.Live != want.Live || p.Objects != want.Objects || p.Loose != want.Loose || p.Nodes != want.Nodes {
			t.Fatalf("pack totals are %+v, want %+v", p.packState, want)
		}
	}
}

// awaitWalks waits for the marking of public objects that is under way, and starts none.
func awaitWalks(s *Store) {
	s.listing.Lock()
	walks := slices.Clone(s.walks)
	s.listing.Unlock()
	for _, w := range walks {
		<-w.done
	}
}
