package object

import (
	"bufio"
	"fmt"
	"io"

	"github.com/harborline/slipway/internal/base/fail"
)

// MaxParts is the most parts that an object may be cut into.
const MaxParts = 64

// Span names some of the equal parts into which a record's data is cut, so that
// one object can travel over several connections. It needs no knowledge of the
// data's length, which depends on the codec.
type Span struct {
	From, To int // To is excluded
	Of       int
}

// Validate reports why the span names no parts.
func (s Span) Validate() error {
	if s.From < 0 || s.From >= s.To || s.To > s.Of || s.Of > MaxParts {
		return fmt.Errorf("there are no parts %d up to %d of %d; an object has at most %d", s.From, s.To, s.Of, MaxParts)
	}
	return nil
}

// Cut returns the span's share of a record's data.
func (s Span) Cut(data []byte) []byte {
	start, _ := PartBounds(len(data), s.From, s.Of)
	_, end := PartBounds(len(data), s.To-1, s.Of)
	return data[start:end]
}

// PartBounds says where part i of n lies in data of that length.
func PartBounds(length, i, n int) (start, end int) {
	return length * i / n, length * (i + 1) / n
}

// Part is a record with only one part of its data.
type Part struct {
	Record
	Index int
}

// ReadParts reads a record's header and then the span's share of its data. It
// calls each for every part as it arrives, or once for a record that is Missing.
func ReadParts(in *bufio.Reader, id ID, span Span, each func(Part) error) error {
	r, length, err := readHeader(in)
	if err != nil {
		return unexpected(err)
	}
	if r.ID != id {
		return fail.As(fail.ErrCorrupt, "object %s wasn't asked for", r.ID)
	}
	if r.Codec == Missing {
		return each(Part{Record: r})
	}
	for i := span.From; i < span.To; i++ {
		start, end := PartBounds(length, i, span.Of)
		r.Data = make([]byte, end-start)
		if _, err := io.ReadFull(in, r.Data); err != nil {
			return unexpected(err)
		}
		if err := each(Part{Record: r, Index: i}); err != nil {
			return err
		}
	}
	return nil
}
