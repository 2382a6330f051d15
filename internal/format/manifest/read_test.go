package manifest

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

func TestResolveStaysInsideTheTree(t *testing.T) {
	store := newMemory()
	root := store.apply(t, object.ID{}, 1, model{}.changesTo(model{
		"a/b/file": file("x"), "a/up": link("../a/b"), "deep": link("a/b"),
		"absolute": link("/a/b/file"), "escape": link("../x"), "loop": link("loop"),
	})...)
	tree := store.tree(store.apply(t, root, 2, Change{Path: "new", New: link("a/b/file")}))
	for path, want := range map[string]string{"a/up/file": "a/b/file", "deep/../b/": "a/b", "": ""} {
		if got, _, err := tree.Resolve(t.Context(), path); err != nil || got != want {
			t.Errorf("%q resolved to %q, %v; want %q", path, got, err, want)
		}
	}
	for _, path := range []string{"absolute", "escape", "loop", "..", "a/b/file/", "a/none"} {
		if got, _, err := tree.Resolve(t.Context(), path); !errors.As(err, new(*NoPathError)) {
			t.Errorf("%q resolved to %q, %v", path, got, err)
		}
	}
	if _, e, _ := tree.Resolve(t.Context(), "new"); e.Stamp != 2 {
		t.Errorf("a file behind a new link has stamp %d", e.Stamp)
	}
}

func TestAnEditToALargeFileMovesLittle(t *testing.T) {
	var text []byte
	for i := range 60_000 {
		text = fmt.Appendf(text, "package-%d %s\n", i, object.Sum(fmt.Append(nil, i)))
	}
	store, root := newMemory(), object.ID{}
	publish := func(content []byte) Entry {
		e, err := BuildFile(bytes.NewReader(content), store.put)
		if err != nil || e.Sum != object.Sum(content) {
			t.Fatalf("built %+v, %v", e, err)
		}
		result, _ := store.try(root, ApplyOptions{Stamp: 1, Overwrite: true}, Change{Path: "index", New: e})
		root = result.Root.Tree
		return e
	}
	publish(text)
	before, held := root, len(store.objects)
	text = slices.Insert(text, len(text)/2, []byte("one more line\n")...)
	index := publish(text)
	if added := len(store.objects) - held; added > 6 {
		t.Errorf("one line added %d objects", added)
	}

	nodes, old := store.tree(root).Nodes, store.reach(before, map[object.ID]bool{})
	fresh := collect(t, NewNodes(t.Context(), nodes, before, root))
	for id := range store.reach(root, map[object.ID]bool{}) {
		if slices.Contains(fresh, id) == old[id] {
			t.Errorf("NewNodes is wrong about %s", id)
		}
	}

	offset := uint64(len(text) / 3)
	chunks := collect(t, Chunks(t.Context(), nodes, index, offset))
	var tail []byte
	for _, chunk := range chunks {
		data, _ := ReadChunk(t.Context(), store, chunk)
		tail = append(tail, data...)
	}
	if first := chunks[0]; first.Offset > offset || first.Offset+first.Size <= offset || !bytes.Equal(tail, text[first.Offset:]) {
		t.Errorf("reading from %d began with %+v, or gave other bytes", offset, first)
	}

	index.Size++
	for _, err := range Chunks(t.Context(), nodes, index, 0) {
		if !errors.Is(err, fail.ErrCorrupt) {
			t.Fatalf("a list of the wrong size gave %v", err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	store := newMemory()
	large, _ := BuildFile(bytes.NewReader(make([]byte, 1<<20)), store.put)
	sample := model{"d/e": dir, "large": large, "link": link("d")}
	for i := range 200 {
		sample[fmt.Sprint(i)] = file("x")
	}
	_, _ = store.try(object.ID{}, ApplyOptions{Stamp: 1}, model{}.changesTo(sample)...)
	for _, o := range store.objects {
		f.Add(o.Plain[:min(o.Size, maxNodeSize+1)])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		n, err := Decode(data)
		if err != nil {
			return
		}
		again := slices.Clone(data[:headerSize])
		for _, e := range n.Entries {
			again = appendEntry(appendText(again, e.Name), &e)
		}
		for _, link := range n.Links {
			again = appendLink(again, link, n.ChunkList)
		}
		if !bytes.Equal(again, data) {
			t.Fatalf("%x encodes again as %x", data, again)
		}
		names := []string{"", "\xff\xff"}
		for _, e := range n.Entries {
			names = append(names, e.Name, e.Name+"\x01")
		}
		for _, link := range n.Links {
			names = append(names, link.First, link.First+"\x01")
		}
		for packed := n.Pack(nil); len(names) > 0; names = names[1:] {
			if got, want := packed.Search(names[0]), n.Search(names[0]); got != want {
				t.Fatalf("packed, %x gives %+v for %q, not %+v", data, got, names[0], want)
			}
		}
	})
}

func FuzzReadChange(f *testing.F) {
	f.Add(AppendChange(nil, Change{"a/\xff", link("b"), file("x")}))
	f.Add(AppendChange(nil, Change{Path: "a", Old: dir}))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := ReadChange(bufio.NewReader(bytes.NewReader(data)))
		if again := AppendChange(nil, c); err == nil && !bytes.HasPrefix(data, again) {
			t.Fatalf("%x encodes again as %x", data, again)
		}
	})
}
