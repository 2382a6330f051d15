package wire

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

const (
	// PathPush is a stream in which an origin node sends a holder some of its share of each new version.
	PathPush = "/push"
	// MaxPushedObjects bounds the objects of a version that are pushed, as [schedule.MaxPush] does its bytes.
	MaxPushedObjects = 2048
	// PushEvery is the longest that such a stream stays silent.
	PushEvery = 20 * time.Second

	maxCell = 64
)

// Push names one of the streams among which a holder's share is dealt.
type Push struct {
	// Place is the holder's, and Cell those of all that divide the objects with it. See fleet.Place.
	Place string
	Cell  []string
	// Stream is one of Streams, from 0. They may lead to different nodes.
	Stream, Streams int
}

// ParsePush reads a Push from a request's query.
func ParsePush(q url.Values) (Push, error) {
	stream, errStream := ParseNumber(q, "stream")
	streams, errStreams := ParseNumber(q, "of")
	if err := errors.Join(errStream, errStreams); err != nil {
		return Push{}, err
	}
	if stream >= streams || streams > schedule.MostFeed {
		return Push{}, fmt.Errorf("stream must be below of, and that at most %d", schedule.MostFeed)
	}
	cell := strings.SplitN(q.Get("cell"), "-", maxCell+1)
	if len(cell) > maxCell {
		return Push{}, fmt.Errorf("a cell has at most %d places", maxCell)
	}
	return Push{Place: q.Get("place"), Cell: cell, Stream: int(stream), Streams: int(streams)}, nil
}

// PushPrefix is what comes before a pushed part's record: the number of the object's parts, and
// which one this is. The zero span's has no record, and only shows that the stream is alive.
func PushPrefix(span object.Span) []byte { return []byte{byte(span.Of), byte(span.From)} }

// Pushes calls each with the parts that the server sends, and the number of their object's parts,
// until ctx ends or the stream breaks.
func (c *Client) Pushes(ctx context.Context, p Push, each func(part object.Part, of int)) error {
	query := url.Values{"place": {p.Place}, "cell": {strings.Join(p.Cell, "-")}, "stream": {strconv.Itoa(p.Stream)}, "of": {strconv.Itoa(p.Streams)}}
	return c.do(ctx, request{path: PathPush, query: query, silence: PushEvery, versioned: true, once: true}, func(body io.Reader) error {
		return readPushes(body, each)
	})
}

func readPushes(body io.Reader, each func(part object.Part, of int)) error {
	r := bufio.NewReaderSize(body, 2*object.MaxHeaderSize) // the data goes straight to its part
	for {
		var prefix [2]byte
		if _, err := io.ReadFull(r, prefix[:]); err != nil {
			return err
		}
		if prefix[0] == 0 {
			continue
		}
		span := object.Span{From: int(prefix[1]), To: int(prefix[1]) + 1, Of: int(prefix[0])}
		if err := span.Validate(); err != nil {
			return err
		}
		id, err := r.Peek(IDSize)
		if err != nil {
			return err
		}
		if err := object.ReadParts(r, object.ID(id), span, func(part object.Part) error { each(part, span.Of); return nil }); err != nil {
			return err
		}
	}
}
