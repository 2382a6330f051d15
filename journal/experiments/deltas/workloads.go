package main

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

// history is a run of versions, and every object of theirs.
type history struct {
	objects map[object.ID]object.Object
	nodes   manifest.Loader
	trees   []object.ID
}

func newHistory() *history {
	h := &history{objects: map[object.ID]object.Object{}}
	h.nodes = manifest.NewCache(h, 256<<20)
	return h
}

func (h *history) Get(_ context.Context, id object.ID) (object.Object, error) {
	if o, ok := h.objects[id]; ok {
		return o, nil
	}
	return object.Object{}, fail.ErrNotFound
}

func (h *history) put(o object.Object) error {
	if _, ok := h.objects[o.ID]; !ok {
		h.objects[o.ID] = object.New(bytes.Clone(o.Plain)).Compress()
	}
	return nil
}

func (h *history) publish(files map[string][]byte) {
	changes := func(yield func(manifest.Change, error) bool) {
		for _, path := range slices.SortedFunc(maps.Keys(files), manifest.ComparePaths) {
			if !yield(manifest.Change{Path: path, New: must(manifest.BuildFile(bytes.NewReader(files[path]), h.put))}, nil) {
				return
			}
		}
	}
	tree := manifest.Tree{Nodes: h.nodes}
	if len(h.trees) > 0 {
		tree.Root = h.trees[len(h.trees)-1]
	}
	options := manifest.ApplyOptions{Stamp: 1.8e9 + 60*int64(len(h.trees)), Overwrite: true, Put: h.put}
	h.trees = append(h.trees, must(tree.Apply(ctx, changes, options)).Root.Tree)
}

// standIn makes small changes to 200,000 files. Those that no change touches hold only their path.
func standIn(changes int) *history {
	h, state := newHistory(), standin.State{Seed: 7, Files: 200_000, Bytes: 2e9, IndexSize: 32e6}
	files, versions := map[string][]byte{}, []map[string][]byte{}
	for next := state; len(versions) < changes; {
		change, version := next.Next(standin.Small), map[string][]byte{}
		for _, f := range change.Files() {
			version[f.Path] = f.Bytes()
		}
		versions, next = append(versions, version), change.After
	}
	for f := range state.Tree().All() {
		files[f.Path] = []byte(f.Path)
		if slices.ContainsFunc(versions, func(v map[string][]byte) bool { return v[f.Path] != nil }) {
			files[f.Path] = f.Bytes()
		}
	}
	h.publish(files)
	for _, version := range versions {
		h.publish(version)
	}
	return h
}

var (
	packageField = regexp.MustCompile(`(?m)^Package: (\S+)`)
	sourceField  = regexp.MustCompile(`(?m)^Filename: \S*/(\S+)/\S+$`)
)

// debian applies Debian's real security updates to its real index, some source packages at a time.
func debian(main, security string, changes, sourcesEach int) *history {
	stanzas, place := strings.SplitAfter(string(must(os.ReadFile(main))), "\n\n"), map[string]int{}
	for i, stanza := range stanzas[:len(stanzas)-1] {
		place[packageField.FindStringSubmatch(stanza)[1]] = i
	}
	updates := map[string]map[int]string{}
	for stanza := range strings.SplitAfterSeq(string(must(os.ReadFile(security))), "\n\n") {
		if name := packageField.FindStringSubmatch(stanza); name != nil {
			if i, ok := place[name[1]]; ok {
				source := sourceField.FindStringSubmatch(stanza)[1]
				if updates[source] == nil {
					updates[source] = map[int]string{}
				}
				updates[source][i] = stanza
			}
		}
	}
	sources := slices.Sorted(maps.Keys(updates))
	rand.New(rand.NewPCG(7, 7)).Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })

	h := newHistory()
	h.publish(map[string][]byte{"index": []byte(strings.Join(stanzas, ""))})
	for batch := range slices.Chunk(sources[:changes*sourcesEach], sourcesEach) {
		for _, source := range batch {
			for i, stanza := range updates[source] {
				stanzas[i] = stanza
			}
		}
		h.publish(map[string][]byte{"index": []byte(strings.Join(stanzas, ""))})
	}
	return h
}
