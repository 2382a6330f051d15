package object

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	chunkers "github.com/PlakarKorp/go-cdc-chunkers"
)

// The format names the library's algorithm, so the library is the judge.
func TestCutsWhereTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	binary := noise(4 << 20)
	text := bytes.ReplaceAll(binary, []byte{0}, []byte{' '})
	for _, kind := range []struct {
		data []byte
		c    cutter
	}{
		{binary, binaryCutter},
		{text, textCutter},
		{make([]byte, 3<<20), binaryCutter},
		{bytes.Repeat([]byte{'a'}, 3<<20), textCutter},
		{slices.Concat(text[:maxUncut], []byte{0}, text[:3<<20]), binaryCutter},
		{slices.Concat(text[:maxUncut+1], binary[:3<<20]), textCutter},
	} {
		for _, size := range []int{maxUncut + 1, 2*MaxSize - 1, 2 * MaxSize, 2*MaxSize + 1, maxUncut + 1 + random.IntN(2<<20), len(kind.data)} {
			data := kind.data[:size]
			if got, want := chunkSizes(t, data), librarySizes(t, data, kind.c); !slices.Equal(got, want) {
				t.Fatalf("%d bytes at %d: cut into %v, want %v", size, kind.c.normal, got, want)
			}
		}
	}
}

func librarySizes(t *testing.T, data []byte, c cutter) (sizes []int) {
	t.Helper()
	chunker := must(chunkers.NewChunker("fastcdc-v1.0.0", bytes.NewReader(data), &chunkers.ChunkerOpts{MinSize: c.min, NormalSize: c.normal, MaxSize: c.max}))
	for {
		chunk, err := chunker.Next()
		if len(chunk) > 0 {
			sizes = append(sizes, len(chunk))
		}
		if errors.Is(err, io.EOF) {
			return sizes
		} else if err != nil {
			t.Fatal(err)
		}
	}
}
