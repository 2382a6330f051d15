package bulletin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// memory is a store of objects.
type memory struct {
	emptyStore
	objects map[object.ID]object.Object
}

func (m memory) Nodes() manifest.Loader    { return manifest.NewCache(m, 0) }
func (m memory) Put(o object.Object) error { m.objects[o.ID] = o.Clone(); return nil }

func (m memory) Get(_ context.Context, id object.ID) (object.Object, error) {
	rec, err := m.Record(id, nil)
	if err != nil {
		return object.Object{}, err
	}
	return rec.Verify()
}

func (m memory) Record(id object.ID, _ []byte) (object.Record, error) {
	if o, ok := m.objects[id]; ok {
		return o.Record, nil
	}
	return object.Record{}, fail.ErrNotFound
}

// server is a Board with its store.
type server struct {
	*Board
	memory
}

type files = map[string][]byte

// change is an origin that has published version 2.
type change struct {
	server
	signer *origin
	before map[object.ID]object.Object // what version 1 is made of
}

func newChange(t *testing.T, first, second files) *change {
	c := &change{before: map[object.ID]object.Object{}}
	_, c.signer = newBoard()
	c.server = c.follower()
	put := func(o object.Object) error { return c.Put(o.Compress()) }
	tree := manifest.Tree{Nodes: c.Nodes()}
	for i, version := range []files{first, second} {
		maps.Copy(c.before, c.objects)
		changes := func(yield func(manifest.Change, error) bool) {
			for _, path := range slices.SortedFunc(maps.Keys(version), manifest.ComparePaths) {
				yield(manifest.Change{Path: path, New: must(manifest.BuildFile(bytes.NewReader(version[path]), put))}, nil)
			}
		}
		root := c.signer.root(uint64(i + 1)).Root
		top := must(tree.Apply(t.Context(), changes, manifest.ApplyOptions{Stamp: root.Stamp, Overwrite: true, Put: put})).Root
		tree.Root, root.Tree, root.Size, root.Count = top.Tree, top.Tree, top.Size, top.Count
		c.PostWhole(must(c.signer.online.SignRoot(root)))
	}
	return c
}

// follower returns a server that holds version 1's objects.
func (c *change) follower() server {
	m := memory{emptyStore{meta: map[string][]byte{}}, maps.Clone(c.before)}
	return server{must(Open(m, c.signer.first)), m}
}

// ask returns the announcement for a watcher at version 1, and the size of its nodes.
func (s server) ask(t *testing.T, patch bool) (wire.Announcement, int) {
	a, nodes := s.Watch(t.Context(), wire.Watch{After: 1, Nodes: true, Patch: patch})
	if a.Patched {
		a.Patch = slices.Clone(nodes)
	}
	for rest := nodes; len(rest) > 0 && !a.Patched; {
		rec, after, err := object.ParseRecord(rest)
		check(err)
		a.Nodes, rest = append(a.Nodes, rec), after
	}
	return a, len(nodes)
}

// lacks counts the origin's nodes that s doesn't hold, and s's objects that the origin doesn't.
func (c *change) lacks(s server) (nodes, strangers int) {
	for id, o := range c.objects {
		if _, held := s.objects[id]; !held {
			if _, err := manifest.Decode(must(o.Verify()).Plain); err == nil {
				nodes++
			}
		}
	}
	for id := range s.objects {
		if _, known := c.objects[id]; !known {
			strangers++
		}
	}
	return nodes, strangers
}

// smallChange edits one of many files, and a large one.
func smallChange(t *testing.T) *change {
	first := files{}
	for i := range 100 {
		first[fmt.Sprint("pool/", i)] = fmt.Append(nil, i)
		first["index"] = fmt.Appendf(first["index"], "%x\n", bytes.Repeat(fmt.Append(nil, object.Sum(fmt.Append(nil, i))), 20))
	}
	return newChange(t, first, files{"index": slices.Concat(first["index"], []byte("more")), "pool/7": []byte("seven")})
}

func TestAPatchCrossesRelaysUnchanged(t *testing.T) {
	c := smallChange(t)
	sent, size := c.ask(t, true)
	if _, whole := c.ask(t, false); !sent.Patched || size > whole/2 {
		t.Fatalf("a patch took %d bytes, and the nodes %d", size, whole)
	}
	from := c.server
	for hop := range 3 {
		a, _ := from.ask(t, true)
		from = c.follower()
		check(from.Relay(t.Context(), a, 1))
		if nodes, _ := c.lacks(from); nodes != 0 || !slices.Equal(a.Patch, sent.Patch) {
			t.Errorf("hop %d lacks %d nodes, after a patch of %d bytes", hop, nodes, len(a.Patch))
		}
	}
	if _, nodes := from.Watch(t.Context(), wire.Watch{After: 0, Nodes: true}); nodes != nil {
		t.Errorf("a watcher with no version got %q", nodes)
	}
	if len(from.meta) > 1 { // Open saves the first key list
		t.Error("relaying a root waited for the disk")
	}
}

func TestAWatcherAtAnUnknownVersionGetsNoNodes(t *testing.T) {
	c := smallChange(t)
	a, _ := c.ask(t, false)
	later := must(c.Chain().OpenRoot(a.Root)).Root
	later.Version = 7
	a.Root = must(c.signer.online.SignRoot(later)).Note
	relay := c.follower()
	check(relay.Relay(t.Context(), a, 6))
	for after, want := range map[uint64]bool{6: true, 3: false} {
		if _, nodes := relay.Watch(t.Context(), wire.Watch{After: after, Nodes: true}); (nodes != nil) != want {
			t.Errorf("a watcher at %d got %d bytes of nodes", after, len(nodes))
		}
	}
}

func TestServersThatKnowNoPatchesGetAndGiveWholeNodes(t *testing.T) {
	c := smallChange(t)
	from := c.server
	for hop, patch := range []bool{true, false, true} {
		a, _ := from.ask(t, patch)
		from = c.follower()
		check(from.Relay(t.Context(), a, 1))
		if nodes, _ := c.lacks(from); nodes != 0 || a.Patched != (hop == 0) {
			t.Errorf("hop %d lacks %d nodes; patched is %v", hop, nodes, a.Patched)
		}
	}
}

func TestWithAMissingOrDamagedBaseNothingIsPosted(t *testing.T) {
	c := smallChange(t)
	a, _ := c.ask(t, true)
	base := object.ID(a.Patch[3:])
	missing, damaged := c.follower(), c.follower()
	delete(missing.objects, base)
	damaged.objects[base] = object.Object{Record: object.Record{ID: base}}
	for _, s := range []server{missing, damaged} {
		if err := s.Relay(t.Context(), a, 1); !errors.Is(err, object.ErrNoBase) || s.State().Newest.Version != 0 {
			t.Errorf("at version %d after %v", s.State().Newest.Version, err)
		}
	}
}

func TestAnnouncementCannotPlantObjects(t *testing.T) {
	c := smallChange(t)
	root := c.State().Newest
	records := []object.Record{object.New([]byte("junk")).Record, must(c.Record(root.Tree, nil))}
	for _, a := range []wire.Announcement{{Nodes: records}, {Patched: true, Patch: object.NewPatch(records, nil)}} {
		a.Root = root.Note
		s := c.follower()
		err := s.Relay(t.Context(), a, 1)
		if _, kept := s.objects[root.Tree]; err != nil || !kept || len(s.objects) != len(c.before)+1 {
			t.Errorf("kept %d objects, %v; patched is %v", len(s.objects)-len(c.before), err, a.Patched)
		}
	}
}

func TestALiarIsBlamedAndItsRelayIsNot(t *testing.T) {
	c := smallChange(t)
	_, size := c.ask(t, true)
	for at := range size {
		relay, leaf := c.follower(), c.follower()
		a, _ := c.ask(t, true)
		a.Patch[at] ^= 0x55
		err := relay.Relay(t.Context(), a, 1)
		if errors.Is(err, object.ErrNoBase) {
			continue
		}
		if at == 0 && !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("a patch of an unknown version: %v", err)
		}
		passed, _ := relay.ask(t, true)
		err = leaf.Relay(t.Context(), passed, 1)
		if _, strangers := c.lacks(relay); err != nil || strangers > 0 || leaf.State().Newest.Version != 2 {
			t.Fatalf("byte %d planted %d objects; the leaf got %v", at, strangers, err)
		}
	}
}

// manyFiles returns every nth of 5,000 files in 50 folders.
func manyFiles(nth int, content string) files {
	many := files{}
	for i := 0; i < 5000; i += nth {
		many[fmt.Sprintf("pool/%d/%d", i/100, i)] = fmt.Append(nil, content, i)
	}
	return many
}

func TestOnlyTheTopOfALongChangeIsAnnounced(t *testing.T) {
	c := newChange(t, files{"file": {1}}, manyFiles(1, "new"))
	a, size := c.ask(t, true)
	follower := c.follower()
	check(follower.Relay(t.Context(), a, 1))
	if kept := len(follower.objects) - len(c.before); size > topBytes || kept != len(a.Nodes) || kept < 50 {
		t.Errorf("%d bytes had %d nodes, of which %d were of use", size, len(a.Nodes), kept)
	}
	if pushed := len(c.NewBlobs(1, 2)); pushed != 5000 {
		t.Errorf("%d files can be pushed", pushed)
	}
}

func TestAScatteredChangeIsAnnouncedWholeAsAPatch(t *testing.T) {
	c := newChange(t, manyFiles(1, "old"), manyFiles(20, "new"))
	a, size := c.ask(t, true)
	follower := c.follower()
	check(follower.Relay(t.Context(), a, 1))
	_, whole := c.ask(t, false)
	if nodes, _ := c.lacks(follower); nodes > 0 || whole <= longBytes {
		t.Errorf("%d nodes are lacking after a patch of %d bytes, for %d", nodes, size, whole)
	}
}
