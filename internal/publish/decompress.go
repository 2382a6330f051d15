package publish

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

const (
	tarBuffer = 128 << 10
	// maxWindow is the most that the zstd command decodes without being told to.
	maxWindow = 128 << 20
)

const (
	gzipMagic  = "\x1f\x8b\x08"
	bzip2Magic = "BZh"
	xzMagic    = "\xfd7zXZ\x00"
	zstdMagic  = "\x28\xb5\x2f\xfd"
)

// A codec is a compressor that tar programs run by an option.
type codec struct {
	name, magic string
	open        func(io.Reader) (io.Reader, error)
	// noStream is the decoder's error for bytes that follow a whole stream but begin no other.
	noStream error
}

var codecs = []codec{
	{"gzip", gzipMagic, func(r io.Reader) (io.Reader, error) { return gzip.NewReader(r) }, gzip.ErrHeader},
	{"bzip2", bzip2Magic, func(r io.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil }, bzip2.StructuralError("bad magic value in continuation file")},
	{"xz", xzMagic, func(r io.Reader) (io.Reader, error) { return xz.NewReader(r) }, nil},
	{"zstd", zstdMagic, openZstd, zstd.ErrMagicMismatch},
	{"zstd", "\x50\x2a\x4d\x18", openZstd, zstd.ErrMagicMismatch}, // pzstd begins with a skippable frame
}

func openZstd(r io.Reader) (io.Reader, error) {
	return zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow))
}

// codecOf recognises a compressed stream by its start.
func codecOf(start []byte) (codec, bool) {
	for _, c := range codecs {
		if bytes.HasPrefix(start, []byte(c.magic)) {
			return c, true
		}
	}
	return codec{}, false
}

// Decompress returns a stream's plain bytes, whether or not it is compressed.
func Decompress(stream io.Reader) (io.Reader, error) {
	raw := bufio.NewReader(stream)
	start, _ := raw.Peek(len(xzMagic)) // the first read meets any error again
	c, compressed := codecOf(start)
	switch {
	case !compressed:
		return raw, nil
	case c.magic == xzMagic: // whose decoder takes a cut between blocks for the end. A whole stream may have padding.
		return c.open(io.MultiReader(raw, bytes.NewReader(make([]byte, 16))))
	}
	return c.open(raw)
}

// openTar begins to read a tar that may be compressed.
func openTar(archive io.Reader) (*tarStream, error) {
	raw := bufio.NewReaderSize(archive, tarBuffer)
	start, err := raw.Peek(tarBlock)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if _, err := tar.NewReader(bytes.NewReader(start)).Next(); err == nil { // a first name may look like a magic number
		file, _ := archive.(*io.SectionReader)
		return &tarStream{source: raw, file: file}, nil
	}
	if c, compressed := codecOf(start); compressed {
		// Into a pipe, bsdtar pads the compressed stream with zeros. These few more
		// keep a decoder from taking a short padding for a header that is cut off.
		padded := bufio.NewReader(io.MultiReader(raw, bytes.NewReader(make([]byte, 16))))
		plain, err := c.open(padded)
		if err != nil {
			return nil, c.damaged(err)
		}
		return &tarStream{source: bufio.NewReaderSize(&decoder{codec: c, plain: plain, rest: padded}, tarBuffer)}, nil
	}
	return &tarStream{source: raw}, nil
}

func (c codec) damaged(err error) error {
	return fmt.Errorf("the tar's %s stream is cut off, damaged or of an unusual kind: %w; if its decompressor can read it, pipe it through that to --tar -", c.name, err)
}

// A decoder reads compressed streams up to the padding that follows them.
type decoder struct {
	codec
	plain io.Reader
	rest  *bufio.Reader // what plain reads from
	end   error
}

func (d *decoder) Read(p []byte) (int, error) {
	if d.end != nil {
		return 0, d.end
	}
	n, err := d.plain.Read(p)
	switch {
	case err == nil:
	case errors.Is(err, io.EOF), errors.Is(err, d.noStream):
		d.end = cmp.Or(checkPadding(d.rest), io.EOF)
	default:
		d.end = d.damaged(err)
	}
	return n, d.end
}
