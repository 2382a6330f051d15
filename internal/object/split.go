package object

import (
	"bytes"
	"errors"
	"io"
	"sync"

	chunkers "github.com/PlakarKorp/go-cdc-chunkers"
	_ "github.com/PlakarKorp/go-cdc-chunkers/chunkers/fastcdc" // registers the algorithm
)

const (
	// MinChunk is the least that any chunk but a file's last may hold.
	MinChunk = 4 << 10
	// maxUncut is the size up to which a file is one object.
	maxUncut = 64 << 10
)

// Text is edited in place, so small chunks keep an edit small. Archives are
// replaced whole, so large chunks keep the index small.
var (
	textChunks   = chunkers.ChunkerOpts{MinSize: MinChunk, NormalSize: 16 << 10, MaxSize: 64 << 10}
	binaryChunks = chunkers.ChunkerOpts{MinSize: 64 << 10, NormalSize: 128 << 10, MaxSize: MaxSize}
)

type splitBuffers struct {
	head bytes.Buffer
	scan [2 * MaxSize]byte
}

var splitPool = sync.Pool{New: func() any { return new(splitBuffers) }}

// Split cuts a file by its content and passes emit each chunk, which is valid
// only during the call. An empty file has no chunk.
func Split(r io.Reader, emit func(chunk []byte) error) error {
	buffers := splitPool.Get().(*splitBuffers)
	defer splitPool.Put(buffers)

	head := &buffers.head
	head.Reset()
	if _, err := head.ReadFrom(io.LimitReader(r, maxUncut+1)); err != nil || head.Len() == 0 {
		return err
	}
	if head.Len() <= maxUncut {
		return emit(head.Bytes())
	}

	sizes := textChunks
	if bytes.IndexByte(head.Bytes(), 0) >= 0 {
		sizes = binaryChunks
	}
	chunker := must(chunkers.NewChunkerBuffer("fastcdc-v1.0.0", io.MultiReader(head, r), &sizes, buffers.scan[:]))
	for {
		chunk, err := chunker.Next()
		last := errors.Is(err, io.EOF)
		if err != nil && !last {
			return err
		}
		if len(chunk) > 0 {
			if err := emit(chunk); err != nil {
				return err
			}
		}
		if last {
			return nil
		}
	}
}
