package publish

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"regexp"

	"github.com/klauspost/compress/flate"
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
	// A compressed file is searched as far as freeExpansion, and maxExpansion times what has been read of it.
	freeExpansion = 64 << 20
	maxExpansion  = 100
	// Magic numbers are looked for in magicWindow bytes at once. A stream is known by its first streamHead.
	magicWindow = 16 << 10
	streamHead  = 40
)

// decoders has a slot for each file being decoded. Each of its nested decoders may hold a window of [maxWindow].
var decoders = make(chan struct{}, 8)

// streams are the kinds that are searched. A zip's members come first, since they may be many.
var streams = append([]codec{{name: "zip", magic: "PK\x03\x04", open: openZipMember}}, codecs...)

// wideXZ is the start of an xz stream whose window is over [maxWindow]. The decoder would allocate it all.
var wideXZ = regexp.MustCompile(`^fd377a585a00(?:..){8,26}?2101(?:1f|2[0-8])`)

// decodable reports whether a stream can be decoded in bounded memory.
func decodable(head []byte) bool {
	return !wideXZ.MatchString(hex.EncodeToString(head[:min(len(head), streamHead)]))
}

// archiveMagics have the offsets at which an ar archive such as a .deb, an RPM, a cpio archive and a tar say what they are.
var archiveMagics = map[string]int{"!<arch>\n": 0, "\xed\xab\xee\xdb": 0, "07070": 0, "ustar": 257}

// holdsStreams reports whether a file is compressed, or is an archive.
func holdsStreams(head []byte) bool {
	for magic, at := range archiveMagics {
		if len(head) > at && bytes.HasPrefix(head[at:], []byte(magic)) {
			return true
		}
	}
	at, _ := findStream(head[:min(len(head), streamHead)])
	return at == 0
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
// A stream that can't be decoded is no fault: the search goes on after it.
type compressedSearcher struct {
	path   string
	source *searcher

	layers        []layer // the file, and each stream that is open within the last
	withheld      bytes.Buffer
	read, decoded int64
	finished      bool
}

type layer struct {
	text     *bufio.Reader
	searcher *searcher // nil for the file, which has been searched
}

func newCompressedSearcher(path string, source *searcher) *compressedSearcher {
	s := &compressedSearcher{path: path, source: source}
	s.layers = []layer{{text: bufio.NewReaderSize(readerFunc(s.feed), magicWindow)}}
	return s
}

func (s *compressedSearcher) Read(p []byte) (int, error) {
	for !s.finished && s.withheld.Len() <= decoderLag {
		if err := s.searchMore(); err != nil {
			return 0, err
		}
		s.finished = len(s.layers) == 0 || s.overExpanded()
	}
	switch {
	case !s.finished:
		return s.withheld.Read(p[:min(len(p), s.withheld.Len()-decoderLag)])
	case s.withheld.Len() > 0:
		return s.withheld.Read(p)
	}
	return s.source.Read(p) // which gives again any error that a decoder met
}

func (s *compressedSearcher) overExpanded() bool {
	return s.decoded > freeExpansion+maxExpansion*s.read
}

// searchMore reads on in the innermost layer, up to its next stream or its end. It fails only at a secret.
func (s *compressedSearcher) searchMore() error {
	inner := s.layers[len(s.layers)-1].text
	text, err := inner.Peek(magicWindow)
	if errors.Is(err, errSecret) {
		return err
	}
	at, c := findStream(text)
	switch {
	case at > 0:
		_, _ = inner.Discard(at) // what has been peeked at is there
	case at == 0 && len(s.layers) <= maxNesting && decodable(text):
		s.open(c, inner)
	case at == 0:
		_, _ = inner.Discard(1)
	case err == nil:
		_, _ = inner.Discard(len(text) - streamHead)
	default:
		s.pop()
	}
	return nil
}

// open adds a layer for the stream that another has reached. Any error of that other layer shows again when it is next read.
func (s *compressedSearcher) open(c codec, outer *bufio.Reader) {
	plain, err := c.open(outer)
	if err != nil {
		return
	}
	decoded := newSearcher(s.path, readerFunc(func(p []byte) (int, error) {
		n, err := plain.Read(p)
		s.decoded += int64(n)
		if err != nil || s.overExpanded() {
			return n, io.EOF
		}
		return n, nil
	}))
	s.layers = append(s.layers, layer{bufio.NewReaderSize(decoded, magicWindow), decoded})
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
