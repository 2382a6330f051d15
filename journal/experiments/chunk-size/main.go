// Command chunk-size cuts the stand-in's index and archives, and any real index
// named as an argument, at several sizes with the product's cutter and codec.
package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	chunkers "github.com/PlakarKorp/go-cdc-chunkers"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/object"
)

// overhead is what an object costs beside its data: a record's header and a link in a chunk list.
const overhead = 38 + 35

type tally struct{ objects, plain, stored int }

// add tallies the chunks of content that aren't in seen, and adds them to it.
func (t *tally) add(content []byte, size int, seen map[object.ID]bool) {
	take := func(chunk []byte) {
		if o := object.New(chunk); len(chunk) > 0 && !seen[o.ID] {
			seen[o.ID] = true
			t.objects, t.plain, t.stored = t.objects+1, t.plain+o.Size, t.stored+len(o.Compress().Data)+overhead
		}
	}
	if len(content) <= 64<<10 {
		take(content)
		return
	}
	options := chunkers.ChunkerOpts{MinSize: size / 4, NormalSize: size, MaxSize: 4 * size}
	if size == 128<<10 {
		options.MinSize = size / 2 // as the product cuts binary files
	}
	chunker, err := chunkers.NewChunker("fastcdc-v1.0.0", bytes.NewReader(content), &options)
	for err == nil {
		var chunk []byte
		chunk, err = chunker.Next()
		take(chunk)
	}
	if err != io.EOF {
		panic(err)
	}
}

func main() {
	first := standin.State{Seed: 1, Files: 200_000, Bytes: 2e9, IndexSize: 32e6}
	const versions = 40
	indexes := [][]byte{first.Tree().Index().Bytes()}
	for state := first; len(indexes) <= versions; {
		state = state.Next(standin.Small).After
		indexes = append(indexes, state.Tree().Index().Bytes())
	}
	for _, size := range []int{8 << 10, 16 << 10, 64 << 10, 128 << 10} {
		fmt.Printf("%d KiB\n", size>>10)
		show := func(what string, t tally, over int) {
			fmt.Printf("  %-20s %9.1f objects %11d stored, %.4f of plain\n", what, float64(t.objects)/float64(over), t.stored/over, float64(t.stored)/float64(t.plain))
		}
		var whole, edits, late, archives tally
		seen := map[object.ID]bool{}
		whole.add(indexes[0], size, seen)
		for _, index := range indexes[1:] {
			edits.add(index, size, seen)
		}
		clear(seen)
		new(tally).add(indexes[0], size, seen)
		late.add(indexes[versions], size, seen)
		for f := range first.Tree().All() {
			if strings.HasSuffix(f.Path, ".pkg") {
				archives.add(f.Bytes(), size, seen)
			}
		}
		show("index", whole, 1)
		show("one change", edits, versions)
		show("40 changes behind", late, 1)
		show("archives", archives, 1)
		for _, path := range os.Args[1:] {
			content, err := os.ReadFile(path)
			if err != nil {
				panic(err)
			}
			var given tally
			given.add(content, size, seen)
			show("given index", given, 1)
		}
	}
}
