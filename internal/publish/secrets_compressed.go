package publish

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"regexp"
)

const (
	// decoderLag is more than a decoder reads before it gives what it has read: a bzip2 block is under 1 MB.
	decoderLag = 2 << 20
	// maxWithheld ends the search of a stream that takes in bytes and gives none.
	maxWithheld = 16 << 20
	// A compressed file is searched as far as freeExpansion, and maxExpansion times what has been read of it.
	freeExpansion = 64 << 20
	maxExpansion  = 100
)

// decoders has a slot for each decoder at work, which may hold a window of [maxWindow].
var decoders = make(chan struct{}, 8)

// wideXZ is the start of an xz stream whose window is over [maxWindow]. The decoder would allocate it all.
var wideXZ = regexp.MustCompile(`^fd377a585a00(?:..){8,26}?2101(?:1f|2[0-8])`)

// searchable returns the codec of a compressed file that can be decoded in bounded memory.
func searchable(head []byte) (codec, bool) {
	c, compressed := codecOf(head)
	return c, compressed && !wideXZ.MatchString(hex.EncodeToString(head[:min(len(head), 40)]))
}

// A compressedSearcher gives a compressed file's bytes once what they decode to has been searched.
// A file that can't be decoded is no fault: the search just ends there.
type compressedSearcher struct {
	path   string
	codec  codec
	source *searcher

	decoded       *searcher // nil until the first read
	withheld      bytes.Buffer
	read, checked int64
	finished      bool
}

func (s *compressedSearcher) Read(p []byte) (int, error) {
	for !s.finished && s.withheld.Len() <= decoderLag {
		err := s.searchMore()
		if errors.Is(err, errSecret) {
			return 0, err
		}
		s.finished = err != nil || s.checked > freeExpansion+maxExpansion*s.read
	}
	switch {
	case !s.finished:
		return s.withheld.Read(p[:min(len(p), s.withheld.Len()-decoderLag)])
	case s.withheld.Len() > 0:
		return s.withheld.Read(p)
	}
	return s.source.Read(p) // which gives again any error that the decoder met
}

func (s *compressedSearcher) searchMore() error {
	if s.decoded == nil {
		plain, err := s.codec.open(bufio.NewReader(readerFunc(s.feedDecoder)))
		if err != nil {
			return err
		}
		s.decoded = newSearcher(s.path, plain)
	}
	n, err := io.CopyN(io.Discard, s.decoded, searchWindow-maxSecret)
	s.checked += n
	return err
}

func (s *compressedSearcher) feedDecoder(p []byte) (int, error) {
	if s.withheld.Len() > maxWithheld {
		return 0, io.ErrNoProgress
	}
	n, err := s.source.Read(p)
	s.withheld.Write(p[:n])
	s.read += int64(n)
	return n, err
}

func (s *compressedSearcher) close() {
	if s.decoded != nil {
		s.decoded.close()
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
