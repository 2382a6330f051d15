// Command manifest-shape compares the product's tree for each directory with one
// tree keyed by whole path, cut by the same rule. Chunk lists are left out of both.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

const stamp = 1_800_000_000

type tally struct{ nodes, plain, stored int }

func (t *tally) add(o object.Object) {
	t.nodes, t.plain, t.stored = t.nodes+1, t.plain+o.Size, t.stored+len(o.Compress().Data)
}

// store remembers nodes, and tallies the new ones and the ones read.
type store struct {
	held          map[object.ID]object.Object
	written, read tally
}

func (s *store) put(o object.Object) error {
	if _, ok := s.held[o.ID]; !ok {
		s.held[o.ID] = o
		s.written.add(o)
	}
	return nil
}

func (s *store) Load(_ context.Context, id object.ID) (*manifest.Node, error) {
	s.read.add(s.held[id])
	return manifest.Decode(s.held[id].Plain)
}

// A shape stores a sorted list of files, and reads the nodes over one path.
type shape func(s *store, files []manifest.Item) (lookup func(path string))

func perDirectory(s *store, files []manifest.Item) func(string) {
	result, err := manifest.Tree{Nodes: s}.Apply(context.Background(), func(yield func(manifest.Change, error) bool) {
		for _, f := range files {
			if !yield(manifest.Change{Path: f.Path, New: f.Entry}, nil) {
				return
			}
		}
	}, manifest.ApplyOptions{Stamp: stamp, Put: s.put})
	if err != nil {
		panic(err)
	}
	return func(path string) {
		if _, err := (manifest.Tree{Nodes: s, Root: result.Root.Tree}).Lookup(context.Background(), path); err != nil {
			panic(err)
		}
	}
}

// byPath writes each key as the length that it shares with the one before, and
// the rest. It has no entries for directories, which flatters it.
func byPath(s *store, files []manifest.Item) func(string) {
	type item struct {
		key   string
		value []byte
	}
	var items []item
	for _, f := range files {
		f.Stamp = stamp
		items = append(items, item{f.Path, manifest.AppendEntry(nil, f.Entry)})
	}
	var levels [][]item
	for height := byte(0); len(items) > 1; height++ {
		var above []item
		var data []byte
		for i, first := 0, 0; i < len(items); i++ {
			key, shared := items[i].key, 0
			for i > first && shared < min(len(key), len(items[i-1].key)) && key[shared] == items[i-1].key[shared] {
				shared++
			}
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(shared)), uint64(len(key)-shared))
			data = append(append(data, key[shared:]...), items[i].value...)
			if n := i - first + 1; n == 128 || i == len(items)-1 || n >= 16 && sha256.Sum256(append([]byte{height}, key...))[0] < 16 {
				node := object.New(append([]byte{1, 'p', height}, data...))
				_ = s.put(node)
				above = append(above, item{items[first].key, append(node.ID[:], 0, 0, 0, 0, 0, 0)}) // with a size and a count
				data, first = nil, i+1
			}
		}
		items, levels = above, append(levels, above)
	}
	return func(path string) {
		for _, level := range levels {
			i, found := slices.BinarySearchFunc(level, path, func(it item, p string) int { return manifest.ComparePaths(it.key, p) })
			if !found {
				i--
			}
			s.read.add(s.held[object.ID(level[i].value)])
		}
	}
}

func main() {
	count := flag.Int("files", 2_000_000, "files in the stand-in")
	flag.Parse()
	first := standin.State{Seed: 1, Files: *count, Bytes: uint64(*count) * 10_000, IndexSize: 1000}
	var all []manifest.Item
	for f := range first.Tree().All() {
		e := manifest.Entry{Kind: manifest.File, Exec: f.Exec, Size: uint64(f.Size), Sum: object.Sum([]byte(f.Path))}
		if f.Target != "" {
			e = manifest.Entry{Kind: manifest.Symlink, Target: f.Target}
		} else if f.Size > 128<<10 {
			e.Tree = object.Sum(e.Sum[:])
		}
		all = append(all, manifest.Item{Path: f.Path, Entry: e})
	}
	order := func(a, b manifest.Item) int { return manifest.ComparePaths(a.Path, b.Path) }
	slices.SortFunc(all, order)

	for i, build := range []shape{perDirectory, byPath} {
		s, files, state := &store{held: map[object.ID]object.Object{}}, slices.Clone(all), first
		show := func(what string, t *tally, over float64) {
			fmt.Printf("  %-22s %10.1f nodes %12.0f plain %12.0f stored\n", what, float64(t.nodes)/over, float64(t.plain)/over, float64(t.stored)/over)
			s.written, s.read = tally{}, tally{}
		}
		fmt.Println([]string{"a tree for each directory", "one tree by path"}[i])
		lookup := build(s, files)
		show("whole", &s.written, 1)
		random, tree := rand.New(rand.NewPCG(1, 1)), first.Tree()
		for range 1000 {
			lookup(tree.Popular(random).Path)
		}
		show("lookup of a package", &s.read, 1000)
		lookup(standin.IndexPath)
		show("lookup of the index", &s.read, 1)
		const changes = 5
		for range changes {
			change := state.Next(standin.Small)
			for _, f := range change.Files() {
				at, _ := slices.BinarySearchFunc(files, manifest.Item{Path: f.Path}, order)
				files[at].Sum = object.Sum(f.Bytes())
			}
			state = change.After
			build(s, files)
		}
		show("small change", &s.written, changes)
		for i := range files {
			files[i].Path = strings.Replace(files[i].Path, "packages/", "pool/", 1)
		}
		slices.SortFunc(files, order)
		build(s, files)
		show("packages renamed", &s.written, 1)
	}
}
