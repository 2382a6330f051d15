package publish

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/workcopy"
)

// Packages and archives hold compressed streams among their headers. Whatever the format, each
// stream is found by its magic number, and what it decodes to is searched in the same way.

const (
	// maxNesting is enough for a compressed file in a zip in a package.
	maxNesting = 3
	// decoderLag is more than nested decoders read before they give what they have read: a bzip2 block is under 1 MB.
	decoderLag = maxNesting * (3 << 19)
	// maxWithheld ends the search of a stream that takes in bytes and gives none.
	maxWithheld = 16 << 20
	// Each level of a compressed file is searched as far as freeExpansion, and maxExpansion times what has been read of it.
	freeExpansion = 64 << 20
	maxExpansion  = 100
	// As much time again may go on opening streams, and as much on their windows. It is counted as the bytes that
	// could be decoded meanwhile: openCost for a stream, and one for each allocationsPerByte of a window.
	openCost           = 512
	allocationsPerByte = 256
	bzip2Window        = 3_600_000
	// Magic numbers are looked for in magicWindow bytes at once. None is longer than maxMagic.
	magicWindow = 16 << 10
	maxMagic    = 8
	// maxOverrun is more than a decoder reads after its stream, to see whether another follows.
	maxOverrun = 16
)

// decoders has a slot for each file being decoded. Each of its nested decoders may hold a window of [maxWindow].
var decoders = make(chan struct{}, 8)

// streams are the kinds that are searched. A zip's members come first, since they may be many.
// A skippable zstd frame is left out: a chance match would skip gigabytes, and a frame with content follows a real one.
var streams = append([]codec{{name: "zip", magic: zipMagic, open: openZipMember}},
	slices.DeleteFunc(slices.Clone(codecs), func(c codec) bool { return c.magic == "\x50\x2a\x4d\x18" })...)

const zipMagic = "PK\x03\x04"

// archiveMagics have the offsets at which an ar archive such as a .deb, an RPM, a cpio archive, a tar and a zip say what they are.
var archiveMagics = map[string]int{"!<arch>\n": 0, "\xed\xab\xee\xdb": 0, "07070": 0, "ustar": 257, zipMagic: 0}

// holdsStreams reports whether a file is compressed, or is an archive, or is a script with one attached.
func holdsStreams(head []byte) bool {
	if bytes.HasPrefix(head, []byte("#!")) {
		if at, _ := findStream(head); at >= 0 {
			return true
		}
	}
	for magic, at := range archiveMagics {
		if len(head) > at && bytes.HasPrefix(head[at:], []byte(magic)) {
			return true
		}
	}
	_, compressed := codecOf(head)
	return compressed
}

// findStream returns where the first magic number is, or -1.
func findStream(text []byte) (at int, first codec) {
	at = -1
	for _, c := range streams {
		if i := bytes.Index(text, []byte(c.magic)); i >= 0 {
			at = i
			first = c
			text = text[:i]
		}
	}
	return at, first
}

// openZipMember reads a member's local header, and decodes what follows it.
func openZipMember(r io.Reader) (io.Reader, error) {
	var header struct {
		_           [8]byte
		Method      uint16
		_           [16]byte
		Name, Extra uint16 // their lengths
	}
	if err := binary.Read(r, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	if header.Method != zip.Deflate {
		return nil, zip.ErrAlgorithm
	}
	_, err := io.CopyN(io.Discard, r, int64(header.Name)+int64(header.Extra))
	return flate.NewReader(r), err
}

// A compressedSearcher gives a file's bytes once what they decode to has been searched.
// A stream that can't be decoded is no fault: the search goes on after its magic number.
type compressedSearcher struct {
	ctx    context.Context
	path   string
	source *searcher

	layers     []*layer // the file, and each stream that is open within the last
	withheld   bytes.Buffer
	read       int64
	decoded    [maxNesting]int64
	opening    int64                     // the cost of opening streams
	allocating int64                     // and of their windows, which leaves the cheap ones to be searched
	zstd       [maxNesting]*zstd.Decoder // each keeps its window for the next stream at its depth
	finished   bool
}

type layer struct {
	text     *tape
	searcher *searcher // nil for the file, which has been searched
	start    int64     // the stream's offset in the layer outside it
	damaged  bool
}

func newCompressedSearcher(ctx context.Context, path string, source *searcher) *compressedSearcher {
	s := &compressedSearcher{ctx: ctx, path: path, source: source}
	s.layers = []*layer{{text: newTape(readerFunc(s.feed))}}
	return s
}

func (s *compressedSearcher) Read(p []byte) (int, error) {
	for !s.finished && s.withheld.Len() <= decoderLag {
		if err := cmp.Or(s.searchMore(), context.Cause(s.ctx)); err != nil {
			return 0, err
		}
		s.finished = len(s.layers) == 0
	}
	switch {
	case !s.finished:
		return s.withheld.Read(p[:min(len(p), s.withheld.Len()-decoderLag)])
	case s.withheld.Len() > 0:
		return s.withheld.Read(p)
	}
	return s.source.Read(p) // which gives again any error that a decoder met
}

func (s *compressedSearcher) allowance() int64 { return freeExpansion + maxExpansion*s.read }

// overExpanded reports whether to pass over the rest of a stream that has given so many bytes.
// Each depth has an allowance, and a second for the starts of streams, so that a bomb hides neither its archive's rest nor a small neighbour.
func (s *compressedSearcher) overExpanded(depth int, given int64) bool {
	if given < searchWindow {
		return s.decoded[depth] > 2*s.allowance()
	}
	return s.decoded[depth] > s.allowance()
}

// allocate counts the cost of a decoder, unless that is more than is left.
func (s *compressedSearcher) allocate(window int) bool {
	cost := int64(openCost + window/allocationsPerByte)
	if s.allocating+cost > s.allowance() {
		return false
	}
	s.allocating += cost
	return true
}

// searchMore reads on in the innermost layer, up to its next stream or its end. It fails only at a secret.
func (s *compressedSearcher) searchMore() error {
	inner := s.layers[len(s.layers)-1]
	text, err := inner.text.peek(magicWindow)
	if errors.Is(err, workcopy.ErrSecret) {
		return err
	}
	if len(s.layers) <= maxNesting && s.opening+openCost <= s.allowance() {
		if at, c := findStream(text); at >= 0 {
			inner.text.skip(at)
			s.open(c, inner.text)
			return nil
		}
	}
	if err == nil {
		inner.text.skip(len(text) - maxMagic)
		return nil
	}
	s.pop()
	if len(s.layers) > 0 {
		s.resume(inner)
	}
	return nil
}

// open adds a layer for the stream that another has reached. Any error of that other layer shows again when it is next read.
func (s *compressedSearcher) open(c codec, outer *tape) {
	s.opening += openCost
	stream := &layer{start: outer.offset()}
	outer.keepToTarMember()
	plain, err := s.decoder(c, outer)
	if err != nil {
		stream.damaged = true
		s.resume(stream)
		return
	}
	depth := len(s.layers) - 1
	var given int64
	stream.searcher = newSearcher(s.path, readerFunc(func(p []byte) (int, error) {
		if s.overExpanded(depth, given) || s.ctx.Err() != nil {
			return 0, io.EOF
		}
		n, err := plain.Read(p)
		given += int64(n)
		s.decoded[depth] += int64(n)
		if err != nil {
			stream.damaged = !errors.Is(err, io.EOF) && !errors.Is(err, c.noStream)
			return n, io.EOF
		}
		return n, nil
	}))
	stream.text = newTape(stream.searcher)
	s.layers = append(s.layers, stream)
}

var errTooManyStreams = errors.New("too many streams to search")

func (s *compressedSearcher) decoder(c codec, outer *tape) (io.Reader, error) {
	switch c.name {
	case "xz":
		return openXZ(outer, s.allocate)
	case "bzip2":
		if !s.allocate(bzip2Window) {
			return nil, errTooManyStreams
		}
	case "zstd":
		frames := narrowWindow(outer)
		kept := &s.zstd[len(s.layers)-1]
		if *kept != nil {
			return *kept, (*kept).Reset(frames)
		}
		plain, err := c.open(frames)
		*kept, _ = plain.(*zstd.Decoder)
		return plain, err
	}
	return c.open(outer)
}

// narrowWindow gives a zstd frame that asks for over [maxWindow] a header that asks for just that.
// The frame then decodes up to its first match from further back.
func narrowWindow(frame *tape) io.Reader {
	var header zstd.Header
	start, _ := frame.peek(zstd.HeaderMaxSize)
	if header.Decode(start) != nil {
		return frame
	}
	if header.SingleSegment {
		header.WindowSize = header.FrameContentSize
	}
	if header.WindowSize <= maxWindow {
		return frame
	}
	header.SingleSegment = false
	header.WindowSize = maxWindow
	narrowed, err := header.AppendTo(nil)
	if err != nil {
		return frame
	}
	frame.skip(header.HeaderSize)
	return io.MultiReader(bytes.NewReader(narrowed), frame)
}

// resume takes back from a stream's decoder what may belong to the next stream. A damaged one may have ended anywhere.
func (s *compressedSearcher) resume(ended *layer) {
	outer := s.layers[len(s.layers)-1].text
	next := ended.start + 1
	if !ended.damaged {
		next = max(next, outer.offset()-maxOverrun)
	}
	s.opening += outer.rewind(next)
}

func (s *compressedSearcher) feed(p []byte) (int, error) {
	if s.withheld.Len() > maxWithheld {
		return 0, io.ErrNoProgress
	}
	n, err := s.source.Read(p)
	s.withheld.Write(p[:n])
	s.read += int64(n)
	return n, err
}

func (s *compressedSearcher) pop() {
	last := len(s.layers) - 1
	s.layers[last].text.close()
	if decoded := s.layers[last].searcher; decoded != nil {
		decoded.close()
	}
	s.layers = s.layers[:last]
}

func (s *compressedSearcher) close() {
	for len(s.layers) > 0 {
		s.pop()
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
