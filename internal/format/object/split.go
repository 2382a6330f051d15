package object

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/PlakarKorp/go-cdc-chunkers/chunkers/fastcdc"
)

const (
	// MinChunk is the least that any chunk but a file's last may hold.
	MinChunk = 4 << 10
	// MaxTextChunk is the most that a chunk of a text file holds.
	MaxTextChunk = 64 << 10
	// maxUnsplit is the size up to which a file is one object.
	maxUnsplit = 64 << 10
)

// A chunker is FastCDC at one size. It cuts exactly where the library's
// "fastcdc-v1.0.0" does, but in its caller's memory.
type chunker struct {
	min, normal, max int
	strict, loose    uint64 // the hash's bits that must be zero, up to and from the normal size
}

// Text is edited in place, so small chunks keep an edit small. Archives are
// replaced whole, so large chunks keep the index small.
var (
	textChunker   = chunker{MinChunk, 16 << 10, MaxTextChunk, 0x8888888888888888, 0x8421084210842100}
	binaryChunker = chunker{64 << 10, 128 << 10, MaxSize, 0x9249249249249200, 0x8888888888888880}
)

// chunkerFor chooses by the start of a file.
func chunkerFor(head []byte) chunker {
	switch {
	case len(head) <= maxUnsplit:
		return chunker{min: maxUnsplit, normal: maxUnsplit, max: maxUnsplit}
	case bytes.IndexByte(head[:maxUnsplit+1], 0) < 0:
		return textChunker
	}
	return binaryChunker
}

// cut returns the length of the chunk that starts data. If that is all of data,
// and under c.max, more bytes might lengthen it.
func (c chunker) cut(data []byte) int {
	start := min(c.min, len(data))
	normal := min(c.normal, len(data))
	end := min(c.max, len(data))
	n, hash := roll(data[start:normal], 0, c.strict)
	if start+n < normal {
		return start + n
	}
	n, _ = roll(data[normal:end], hash, c.loose)
	return normal + n
}

// roll feeds data to the rolling gear hash. It returns the offset of the first byte at which
// hash&mask is zero, which is a chunk boundary, or else len(data).
func roll(data []byte, hash, mask uint64) (int, uint64) {
	gear := &fastcdc.G
	i := 0
	for ; i < len(data)-1; i += 2 { // two at a time halves the chain of dependent sums
		first := gear[data[i]]
		both := 2*first + gear[data[i+1]]
		if (2*hash+first)&mask == 0 || (4*hash+both)&mask == 0 {
			break
		}
		hash = 4*hash + both
	}
	for ; i < len(data); i++ {
		hash = 2*hash + gear[data[i]]
		if hash&mask == 0 {
			return i, hash
		}
	}
	return len(data), hash
}

// A Run is consecutive chunks of a file, in a pooled buffer.
type Run struct {
	Chunks [][]byte
	Last   bool // of its file
	memory []byte
}

var runs = sync.Pool{New: func() any { return &Run{memory: make([]byte, 2*MaxSize)} }}

// Return gives up the run and its chunks.
func (r *Run) Return() { runs.Put(r) }

// SplitRuns cuts a file by its content, and hands the runs to emit in order.
// There is always a last run, which may have no chunk.
func SplitRuns(r io.Reader, emit func(*Run) error) error {
	var c chunker
	run := runs.Get().(*Run)
	held := 0 // bytes in run.memory
	for {
		var err error
		for n := 0; err == nil && held < len(run.memory); held += n {
			n, err = r.Read(run.memory[held:])
		}
		run.Last = errors.Is(err, io.EOF)
		if err != nil && !run.Last {
			return err
		}
		rest := run.memory[:held]
		if c.max == 0 {
			c = chunkerFor(rest)
		}
		for run.Chunks = run.Chunks[:0]; len(rest) > 0; {
			n := c.cut(rest)
			if n == len(rest) && !run.Last {
				break
			}
			run.Chunks = append(run.Chunks, rest[:n:n])
			rest = rest[n:]
		}
		if run.Last {
			return emit(run)
		}
		next := runs.Get().(*Run)
		held = copy(next.memory, rest)
		if err := emit(run); err != nil {
			return err
		}
		run = next
	}
}

// Split passes emit each chunk of a file, which is valid only during the call.
// An empty file has no chunk.
func Split(r io.Reader, emit func(chunk []byte) error) error {
	return SplitRuns(r, func(run *Run) error {
		defer run.Return()
		for _, chunk := range run.Chunks {
			if err := emit(chunk); err != nil {
				return err
			}
		}
		return nil
	})
}
