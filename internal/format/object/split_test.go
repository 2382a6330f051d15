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
		c    chunker
	}{
		{binary, binaryChunker},
		{text, textChunker},
		{make([]byte, 3<<20), binaryChunker},
		{bytes.Repeat([]byte{'a'}, 3<<20), textChunker},
		{slices.Concat(text[:maxUnsplit], []byte{0}, text[:3<<20]), binaryChunker},
		{slices.Concat(text[:maxUnsplit+1], binary[:3<<20]), textChunker},
	} {
		for _, size := range []int{maxUnsplit + 1, 2*MaxSize - 1, 2 * MaxSize, 2*MaxSize + 1, maxUnsplit + 1 + random.IntN(2<<20), len(kind.data)} {
			data := kind.data[:size]
			if got, want := chunkSizes(t, data), librarySizes(t, data, kind.c); !slices.Equal(got, want) {
				t.Fatalf("%d bytes at %d: cut into %v, want %v", size, kind.c.normal, got, want)
			}
		}
	}
}

func librarySizes(t *testing.T, data []byte, c chunker) (sizes []int) {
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
