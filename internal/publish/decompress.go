package publish

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/harborline/slipway/internal/base/decompress"
	"github.com/harborline/slipway/internal/format/delta/xz"
)

const tarBuffer = 128 << 10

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
	if c, compressed := decompress.CodecOf(start); compressed {
		// Into a pipe, bsdtar pads the compressed stream with zeros. These few more
		// keep a decoder from taking a short padding for a header that is cut off.
		padded := bufio.NewReaderSize(io.MultiReader(raw, bytes.NewReader(make([]byte, 16))), scanBuffer)
		plain, err := openWhole(c, padded)
		if err != nil {
			return nil, damagedStream(c, err)
		}
		return &tarStream{source: bufio.NewReaderSize(&decoder{codec: c, plain: plain, rest: padded}, tarBuffer)}, nil
	}
	return &tarStream{source: raw}, nil
}

// openWhole takes as much memory as the user's own tar needs.
func openWhole(c decompress.Codec, packed io.Reader) (io.Reader, error) {
	if c.Name == "xz" {
		return xz.NewReaderUpTo(packed, 1<<30, func(int) error { return nil }), nil
	}
	return c.Open(packed)
}

func damagedStream(c decompress.Codec, err error) error {
	return fmt.Errorf("the tar's %s stream is cut off, damaged or of an unusual kind: %w; if its decompressor can read it, pipe it through that to --tar -", c.Name, err)
}

// A decoder reads compressed streams up to the padding that follows them.
type decoder struct {
	codec decompress.Codec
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
	case errors.Is(err, io.EOF), errors.Is(err, d.codec.NoStream):
		d.end = cmp.Or(checkPadding(d.rest), io.EOF)
	default:
		d.end = damagedStream(d.codec, err)
	}
	return n, d.end
}
