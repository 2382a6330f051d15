// Package decompress reads the formats in which archives and indexes are compressed.
package decompress

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/base/decompress/bzip2"
)

// maxWindow is the most that the zstd command decodes without being told to.
const maxWindow = 128 << 20

// How each format's streams begin.
const (
	GzipMagic  = "\x1f\x8b\x08"
	Bzip2Magic = bzip2.Magic
	XzMagic    = "\xfd7zXZ\x00"
	ZstdMagic  = "\x28\xb5\x2f\xfd"
)

// A Codec is a compressor that tar programs run by an option.
type Codec struct {
	Name, Extension string
	magic           string
	// Open is nil for xz, whose decoder must be told how much memory it may take.
	Open func(io.Reader) (io.Reader, error)
	// NoStream is the decoder's error for bytes that follow a whole stream but begin no other.
	NoStream error
}

var codecs = []Codec{
	{"gzip", ".gz", GzipMagic, func(r io.Reader) (io.Reader, error) { return gzip.NewReader(r) }, gzip.ErrHeader},
	{"bzip2", ".bz2", Bzip2Magic, func(r io.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil }, bzip2.ErrNoStream},
	{"xz", ".xz", XzMagic, nil, nil},
	{"zstd", ".zst", ZstdMagic, openZstd, zstd.ErrMagicMismatch},
	{"zstd", ".zst", "\x50\x2a\x4d\x18", openZstd, zstd.ErrMagicMismatch}, // pzstd begins with a skippable frame
}

func openZstd(r io.Reader) (io.Reader, error) { return NewZstd(r, maxWindow) }

// NewZstd returns a decoder that starts no goroutine.
func NewZstd(r io.Reader, maxWindow uint64) (*zstd.Decoder, error) {
	return zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow))
}

// CodecOf recognises a compressed stream by its start.
func CodecOf(start []byte) (Codec, bool) {
	for _, c := range codecs {
		if bytes.HasPrefix(start, []byte(c.magic)) {
			return c, true
		}
	}
	return Codec{}, false
}

// emptyXzSize is that of a stream with no block.
const emptyXzSize = 32

// IsEmpty reports whether a file holds no plain byte.
func IsEmpty(file []byte) bool {
	if bytes.HasPrefix(file, []byte(XzMagic)) { // whose decoder takes as much memory as a block asks for
		return len(file) == emptyXzSize
	}
	c, compressed := CodecOf(file)
	if !compressed {
		return len(file) == 0
	}
	plain, err := c.Open(bytes.NewReader(file))
	if err != nil {
		return false
	}
	n, err := io.Copy(io.Discard, io.LimitReader(plain, 1))
	return n == 0 && err == nil
}
