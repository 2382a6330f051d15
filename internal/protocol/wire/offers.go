package wire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// OfferEvery is the longest that a stream of offers stays silent.
const OfferEvery = 20 * time.Second

// Offer is one message of the stream in which a server tells its followers what it holds.
type Offer struct {
	// Newest is the newest version that the server knows of, and Whole the newest
	// that it holds whole.
	Newest, Whole uint64
}

// Append appends the offer as it is sent: its two versions as uvarints, and a zero.
func (o Offer) Append(dst []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, o.Newest), o.Whole), 0)
}

func readOffer(r *bufio.Reader) (o Offer, err error) {
	var end uint64
	for _, field := range []*uint64{&o.Newest, &o.Whole, &end} {
		if *field, err = binary.ReadUvarint(r); err != nil {
			return Offer{}, err
		}
	}
	if end != 0 {
		return Offer{}, errors.New("an offer doesn't end with a zero")
	}
	return o, nil
}

// Offers calls each with the server's offers, the first of them at once, until
// ctx ends or the stream breaks.
func (c *Client) Offers(ctx context.Context, each func(Offer)) error {
	return c.do(ctx, request{path: PathOffers, silence: OfferEvery, versioned: true}, func(body io.Reader) error {
		r := bufio.NewReader(body)
		for {
			offer, err := readOffer(r)
			if err != nil {
				return err
			}
			each(offer)
		}
	})
}

// Parts calls each for every part in the span, in order, or once with the codec
// object.Missing. A server of release 0.3.0 or earlier gives fail.ErrNotFound.
func (c *Client) Parts(ctx context.Context, id object.ID, span object.Span, each func(object.Part) error) error {
	query := c.relayQuery(ctx)
	query.Set("from", strconv.Itoa(span.From))
	query.Set("to", strconv.Itoa(span.To))
	query.Set("of", strconv.Itoa(span.Of))
	return c.do(ctx, request{path: PathParts + id.String(), query: query, atOnce: true, versioned: true, once: true}, func(body io.Reader) error {
		r := bufio.NewReaderSize(body, 2*object.MaxHeaderSize) // the data goes straight to its part
		err := object.ReadParts(r, id, span, func(part object.Part) error {
			if err := each(part); err != nil {
				return callerError{err}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return expectEnd(r)
	})
}

// ParseSpan reads the span of a request for parts.
func ParseSpan(q url.Values) (object.Span, error) {
	from, errFrom := strconv.Atoi(q.Get("from"))
	to, errTo := strconv.Atoi(q.Get("to"))
	of, errOf := strconv.Atoi(q.Get("of"))
	if errors.Join(errFrom, errTo, errOf) != nil {
		return object.Span{}, errors.New("from, to and of must be whole numbers")
	}
	span := object.Span{From: from, To: to, Of: of}
	return span, span.Validate()
}

// QueryRelay marks a request for objects as a mirror's. With a [HeaderPass] it goes ahead of readers'.
const QueryRelay = "relay"

// NewMirrorClient is [NewClient] for a mirror's own fetching.
func NewMirrorClient(baseURL string, hc *http.Client) *Client {
	c := NewClient(baseURL, hc)
	c.mirror = true
	return c
}

// Ping makes the smallest request that there is, which opens a connection or
// keeps one open.
func (c *Client) Ping(ctx context.Context) error {
	return c.Objects(ctx, []object.ID{{}}, 0, func(object.Record) error { return nil })
}
