package object

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/zstd"
)

// A Compressor serves one goroutine at a time. The zero value is ready, and
// takes some milliseconds to make its tables when it first needs them.
type Compressor struct {
	encoder *zstd.Encoder
	frame   []byte
}

// Compress is [Object.Compress], with data that lasts only until the next call.
func (c *Compressor) Compress(o Object) Object {
	const smallest, sample = 128, 4 << 10
	if o.Codec != Raw || o.Size < smallest {
		return o
	}
	// Most bytes in a package tree are compressed already. A sample shows that
	// for a fraction of the cost of trying.
	if middle := o.Size / 2; o.Size > 2*sample && compress.Estimate(o.Plain[middle:middle+sample]) < 0.1 {
		return o
	}
	if c.encoder == nil {
		c.encoder = must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(MaxSize), zstd.WithLowerEncoderMem(true)))
	}
	c.frame = c.encoder.EncodeAll(o.Plain, c.frame[:0])
	if len(c.frame) <= o.Size-o.Size/16 {
		o.Codec = Zstd
		o.Data = c.frame
		o.CRC = 0
	}
	return o
}

// compressors keeps each one's tables in one core's cache. A shared encoder
// takes its tables in rotation, which costs over twice the time.
var compressors = sync.Pool{New: func() any { return new(Compressor) }}

// Compress returns the object under the zstd codec if that saves at least a
// sixteenth, and unchanged otherwise.
func (o Object) Compress() Object {
	c := compressors.Get().(*Compressor)
	defer compressors.Put(c)
	smaller := c.Compress(o)
	if smaller.Codec != o.Codec {
		smaller.Data = bytes.Clone(smaller.Data)
	}
	return smaller
}
