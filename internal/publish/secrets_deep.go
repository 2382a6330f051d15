package publish

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/bits"
	"runtime"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz/lzma"

	"github.com/harborline/slipway/internal/base/decompress"
	"github.com/harborline/slipway/internal/format/delta/xz"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

const (
	// scanBuffer is what the xz decoder asks for, so that it adds no buffer and reads nothing past its stream.
	scanBuffer = 64 << 10
	// streamStart has any format's magic number, and a zip member's fixed header.
	streamStart = 30
	// largeDictionary is where a decoder needs one of largeSearches.
	largeDictionary = 16 << 20
	// maxLzmaDictionary is that of xz -9.
	maxLzmaDictionary = 64 << 20
	// maxZstdWindow is that of zstd --long=31, or what a 32-bit machine has room for.
	maxZstdWindow = min(2<<30, math.MaxInt/8+1)
)

// largeSearches bounds the memory of all decoders, since each hashing goroutine may have one.
var largeSearches = make(chan struct{}, 4)

// hugeSearch is held for a zstd window of over 128 MiB.
var hugeSearch sync.Mutex

// A deepSearch decodes a file's compressed streams to their ends, beside its upload.
type deepSearch struct {
	path string
	// budget is what may yet be decoded. The file's own bytes add to it, so that a bomb's search ends.
	budget  int
	isLarge bool // it has one of largeSearches
	isHuge  bool // and hugeSearch
	unzstd  [maxNesting]*zstd.Decoder
}

// searchDeeply searches what is written, through so many levels of compression. finish returns any refusal.
func searchDeeply(path string, levels int) (packed io.Writer, finish func() error) {
	r, w := io.Pipe()
	refusal := make(chan error, 1)
	go func() {
		s := &deepSearch{path: path, budget: searchBudget}
		err := s.searchStreams(counted{r, &s.budget, 4 * maxExpansion}, levels)
		s.release()
		if refusal <- err; err != nil {
			r.CloseWithError(err)
		}
		_, _ = io.Copy(io.Discard, r)
	}()
	return w, func() error {
		w.Close()
		return <-refusal
	}
}

// counted is a reader that changes a budget by rate for each byte. One that spends it ends with it.
type counted struct {
	io.Reader
	budget *int
	rate   int
}

func (c counted) Read(p []byte) (int, error) {
	if c.rate < 0 && *c.budget <= 0 {
		return 0, io.EOF
	}
	n, err := c.Reader.Read(p)
	*c.budget += c.rate * n
	return n, err
}

// searchStreams reads a compressed file or an archive. It fails only with a refusal, since a damaged stream may be published.
func (s *deepSearch) searchStreams(file io.Reader, levels int) error {
	in := bufio.NewReaderSize(file, scanBuffer)
	head, _ := in.Peek(tarBlock)
	if _, compressed := decompress.CodecOf(head); levels == 0 || (!compressed && !isArchive(head)) {
		return nil
	}
	for skipToStream(in) {
		in = s.narrowZstdWindow(in)
		left := in.Buffered()
		s.budget -= openCost
		if plain, err := s.open(in, levels-1); err == nil {
			if err := s.searchPlain(counted{plain, &s.budget, -1}, levels-1); err != nil {
				return err
			}
		}
		if in.Buffered() == left { // it may have read nothing
			_, _ = in.Discard(1)
		}
	}
	return nil
}

func (s *deepSearch) searchPlain(plain io.Reader, levels int) error {
	searched := newSearcher(s.path, plain)
	defer searched.close()
	searched.aside = newAside()
	err := s.searchStreams(searched, levels)
	if err == nil {
		_, err = io.Copy(io.Discard, searched)
	}
	if secret := searched.aside.finish(); secret != "" {
		return refuseSecret(s.path, secret)
	}
	if errors.Is(err, workcopy.ErrSecret) {
		return err
	}
	return nil
}

// skipToStream stops at the next magic number, if there is one.
func skipToStream(in *bufio.Reader) bool {
	for {
		_, err := in.Peek(streamStart)
		text, _ := in.Peek(in.Buffered())
		first := len(text)
		for _, format := range streamFormats {
			if at := format.index(text[:min(first+streamStart, len(text))]); at >= 0 {
				first = min(first, at)
			}
		}
		if found := first < len(text); found || err != nil {
			_, _ = in.Discard(first)
			return found
		}
		_, _ = in.Discard(len(text) - streamStart + 1)
	}
}

// narrowZstdWindow is for a stream from zstd --long=31, whose decoder takes 2 GiB at once. Such searches go one at a time, and
// a short stream's window is changed in the buffer to 32 times its length. It returns the reader to go on with.
func (s *deepSearch) narrowZstdWindow(in *bufio.Reader) *bufio.Reader {
	const short, windowAt, usualLog, leastLog = 32 << 20, 5, 27, 10
	start, _ := in.Peek(streamStart)
	var header zstd.Header
	if header.Decode(start) != nil || header.WindowSize <= 1<<usualLog {
		return in
	}
	if _ = s.reserve(largeDictionary); !s.isHuge { // in this order, or each might wait for the other's
		hugeSearch.Lock()
		s.isHuge = true
	}
	in = bufio.NewReaderSize(in, short)
	rest, _ := in.Peek(short)
	if log := max(bits.Len(uint(len(rest)))+5, usualLog); len(rest) < short && 1<<log < header.WindowSize {
		rest[windowAt] = byte(log-leastLog) << 3
	}
	return in
}

var errNoStream = errors.New("no compressed stream begins here")

func (s *deepSearch) open(in *bufio.Reader, level int) (_ io.Reader, err error) {
	start, _ := in.Peek(streamStart)
	c, compressed := decompress.CodecOf(start)
	switch {
	case s.budget <= 0, c.Name == "bzip2" && !bytes.HasPrefix(start[min(4, len(start)):], []byte("1AY&SY")): // a block's magic, before megabytes are allocated
		return nil, errNoStream
	case c.Name == "zstd":
		return s.openZstd(in, level)
	case c.Name == "gzip":
		return decompress.GzipMembers(in)
	case c.Name == "xz":
		return xz.NewUncheckedReader(in, s.reserve), nil
	case compressed:
		return c.Open(in)
	case isLzma(start):
		_ = s.reserve(int(min(binary.LittleEndian.Uint32(start[1:]), maxLzmaDictionary))) // which can't fail
		return lzma.ReaderConfig{DictCap: maxLzmaDictionary}.NewReader(in)
	}
	size, deflated := zipHeader(start)
	if !deflated {
		return nil, errNoStream
	}
	_, err = in.Discard(size)
	return flate.NewReader(in), err
}

// openZstd uses one decoder again, since each allocates its whole window.
func (s *deepSearch) openZstd(in *bufio.Reader, level int) (_ io.Reader, err error) {
	if s.unzstd[level] == nil {
		if s.unzstd[level], err = decompress.NewZstd(nil, maxZstdWindow); err != nil {
			return nil, err
		}
	}
	return s.unzstd[level], s.unzstd[level].Reset(decompress.ZstdFrames(in, s.reserve))
}

func (s *deepSearch) reserve(bytes int) error {
	if bytes >= largeDictionary && !s.isLarge {
		largeSearches <- struct{}{}
		s.isLarge = true
	}
	return nil
}

func (s *deepSearch) release() {
	if s.isHuge {
		s.unzstd = [maxNesting]*zstd.Decoder{}
		runtime.GC() // so that the next takes the same memory
		hugeSearch.Unlock()
	}
	if s.isLarge {
		<-largeSearches
	}
}

// zipHeader reads the start of a member's local header, and returns the size of all of it.
func zipHeader(packed []byte) (size int, deflated bool) {
	var header struct {
		_           [8]byte
		Method      uint16
		_           [16]byte
		Name, Extra uint16 // their lengths
	}
	size, err := binary.Decode(packed, binary.LittleEndian, &header)
	return size + int(header.Name) + int(header.Extra), err == nil && header.Method == zip.Deflate
}
