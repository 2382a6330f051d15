package publish

import (
	"archive/tar"
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"

	"github.com/harborline/slipway/internal/base/decompress"
	"github.com/harborline/slipway/internal/base/decompress/bzip2"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// An archive or compressed file may hold keys, so each window of it is searched inside. Whatever its format,
// each compressed stream is found by its magic number. journal/key-search.md has the reasons for the limits.
const (
	// smallArchive holds about a thousand keys. A tinyArchive, with over a hundred, is the limit for the slow decoders.
	smallArchive = searchWindow
	tinyArchive  = 32 << 10
	// maxNesting is enough for a compressed file in a zip in a package.
	maxNesting = 3
	// A stream is decoded as far as maxExpansion times its format's limit.
	maxExpansion = 16
	// searchBudget is how much is decoded for one file. Opening a stream counts as openCost.
	searchBudget = 32 << 20
	openCost     = 8 << 10
)

// A streamFormat is a kind of compressed stream.
type streamFormat struct {
	magic string
	limit int // it is decoded only in a window that is no larger
	// decode fills plain from the start of packed, up to the stream's end or any damage, and says how far it got.
	decode func(d *decoders, plain, packed []byte) int
}

const (
	zipMagic = "PK\x03\x04"
	arMagic  = "!<arch>\n"
	rpmMagic = "\xed\xab\xee\xdb"
	// lzmaMagic is too common to go by alone.
	lzmaMagic = "\x5d\x00\x00"
)

var streamFormats = []streamFormat{
	{zipMagic, smallArchive, (*decoders).zipMember},
	{decompress.GzipMagic, smallArchive, (*decoders).gzip},
	{decompress.ZstdMagic, smallArchive, (*decoders).zstd},
	{decompress.XzMagic, tinyArchive, (*decoders).xz},
	{decompress.Bzip2Magic, tinyArchive, (*decoders).bzip2},
	{lzmaMagic, tinyArchive, (*decoders).lzma},
}

// index returns where the next stream may begin, or -1.
func (f streamFormat) index(text []byte) int {
	for from := 0; ; {
		at := bytes.Index(text[from:], []byte(f.magic))
		if at < 0 {
			return -1
		}
		if f.magic != lzmaMagic || isLzma(text[from+at:]) {
			return from + at
		}
		from += at + 1
	}
}

// isLzma takes the header that xz and rpm write for xz's forerunner: the usual settings, a dictionary's size, and no length.
func isLzma(start []byte) bool {
	const lengthAt = 5
	return bytes.HasPrefix(start, []byte(lzmaMagic)) && len(start) >= lzma.HeaderLen && bytes.Count(start[lengthAt:lzma.HeaderLen], []byte{0xff}) == lzma.HeaderLen-lengthAt
}

// archiveMagics have the offsets at which an ar archive such as a .deb, an RPM, a cpio archive, a tar and a zip say what
// they are. So does a script, which may have an archive attached.
var archiveMagics = []struct {
	magic string
	at    int
}{{arMagic, 0}, {rpmMagic, 0}, {"07070", 0}, {"\xc7\x71", 0}, {"\x71\xc7", 0}, {"ustar", 257}, {zipMagic, 0}, {"#!", 0}}

// isArchive reports whether the file that has this first window holds others.
func isArchive(head []byte) bool {
	for _, a := range archiveMagics {
		if len(head) > a.at && bytes.HasPrefix(head[a.at:], []byte(a.magic)) {
			return true
		}
	}
	return isOldTar(head) || isLzma(head)
}

// isOldTar goes by the checksum, since a v7 tar has no magic number.
func isOldTar(head []byte) bool {
	const sumAt, sumDigits = 148, 6
	if len(head) < tarBlock {
		return false
	}
	if digits := head[sumAt : sumAt+sumDigits]; len(bytes.Trim(digits, "01234567 ")) > 0 { // which spares nearly every file the rest
		return false
	}
	_, err := tar.NewReader(bytes.NewReader(head[:tarBlock])).Next()
	return err == nil
}

// hasSlowStream reports whether some bytes may have one in xz, lzma or bzip2.
func hasSlowStream(text []byte) bool {
	return bytes.Contains(text, []byte(decompress.XzMagic)) || bytes.Contains(text, []byte(decompress.Bzip2Magic)) || streamFormat{magic: lzmaMagic}.index(text) >= 0
}

func isFast(c decompress.Codec) bool { return c.Name == "gzip" || c.Name == "zstd" }

// An archiveSearch is the state of one file's search, and memory that the next reuses.
type archiveSearch struct {
	size   int // of the file
	budget int
	plain  [maxNesting][]byte
	decoders
}

var archiveSearches = sync.Pool{New: func() any { return new(archiveSearch) }}

// findPackedSecret is [credential.FindSecret] for what a file's compressed streams hold.
func findPackedSecret(file []byte) string {
	s := archiveSearches.Get().(*archiveSearch)
	defer archiveSearches.Put(s)
	s.size = len(file)
	s.budget = searchBudget
	return s.find(file, 0)
}

func (s *archiveSearch) find(text []byte, depth int) string {
	if depth == maxNesting {
		return ""
	}
	for _, format := range streamFormats {
		for rest := text; s.size <= format.limit && s.budget > 0; rest = rest[1:] {
			at := format.index(rest)
			if at < 0 {
				break
			}
			rest = rest[at:]
			if secret := s.findInStream(format, rest, depth); secret != "" {
				return secret
			}
		}
	}
	return ""
}

func (s *archiveSearch) findInStream(format streamFormat, packed []byte, depth int) string {
	room := maxExpansion * format.limit
	s.plain[depth] = slices.Grow(s.plain[depth], room)
	plain := s.plain[depth][:room:room]
	plain = plain[:format.decode(&s.decoders, plain, packed)]
	s.budget -= openCost + len(plain)
	if secret := credential.FindSecret(plain); secret != "" {
		return secret
	}
	return s.find(plain, depth+1)
}

// decoders keeps those that can be used again.
type decoders struct {
	gunzip  gzip.Reader
	inflate io.Reader
}

func fill(plain []byte, from io.Reader) int {
	n, _ := io.ReadFull(from, plain)
	return n
}

func (d *decoders) gzip(plain, packed []byte) int {
	if err := d.gunzip.Reset(bytes.NewReader(packed)); err != nil {
		return 0
	}
	return fill(plain, &d.gunzip)
}

// zipMember decodes what follows a member's local header.
func (d *decoders) zipMember(plain, packed []byte) int {
	size, deflated := zipHeader(packed)
	if !deflated {
		return 0
	}
	if d.inflate == nil {
		d.inflate = flate.NewReader(nil)
	}
	_ = d.inflate.(flate.Resetter).Reset(skipping(size, packed), nil) // which can't fail
	return fill(plain, d.inflate)
}

func skipping(n int, packed []byte) io.Reader { return bytes.NewReader(packed[min(n, len(packed)):]) }

// unzstd decodes into the room that it is given, and so allocates no window.
var unzstd = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxWindow(2<<30)) // the options are valid
	return d
})

func (*decoders) zstd(plain, packed []byte) int {
	decoded, _ := unzstd().DecodeAll(packed, plain[:0])
	return copy(plain, decoded)
}

// xz decodes a stream's first block, which in a small file is the only one. The package's own reader would allocate
// whatever window the block asks for: 64 MiB for a few bytes from xz -9, and up to 4 GiB.
func (*decoders) xz(plain, packed []byte) int {
	if len(packed) <= xz.HeaderLen {
		return 0
	}
	blockHeader := 4 * (int(packed[xz.HeaderLen]) + 1)
	block, err := lzma.Reader2Config{DictCap: len(plain)}.NewReader2(skipping(xz.HeaderLen+blockHeader, packed))
	if err != nil {
		return 0
	}
	return fill(plain, block)
}

// lzma asks for no larger a dictionary than it can fill.
func (*decoders) lzma(plain, packed []byte) int {
	header := slices.Clone(packed[:lzma.HeaderLen])
	binary.LittleEndian.PutUint32(header[1:], uint32(len(plain)))
	stream, err := lzma.NewReader(bufio.NewReader(io.MultiReader(bytes.NewReader(header), skipping(lzma.HeaderLen, packed))))
	if err != nil {
		return 0
	}
	return fill(plain, stream)
}

func (*decoders) bzip2(plain, packed []byte) int {
	return fill(plain, bzip2.NewReader(bytes.NewReader(packed)))
}
