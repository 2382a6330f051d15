package wire

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

func replying(t *testing.T, body []byte) *Client {
	return mock(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) })
}

func TestOffersArriveInOrderUntilTheStreamBreaks(t *testing.T) {
	sent := []Offer{{Newest: 7, Whole: 6}, {Newest: 300, Whole: 6}}
	stream := sent[1].Append(sent[0].Append(nil))
	for name, test := range map[string]struct {
		tail []byte
		want error
	}{
		"ended":     {nil, fail.ErrUnavailable},
		"cut short": {sent[1].Append(nil)[:3], fail.ErrUnavailable},
		"no zero":   {[]byte{7, 6, 1}, fail.ErrCorrupt},
		"no number": {bytes.Repeat([]byte{0xff}, 20), fail.ErrCorrupt},
	} {
		var got []Offer
		err := replying(t, slices.Concat(stream, test.tail)).Offers(t.Context(), func(o Offer) { got = append(got, o) })
		if !errors.Is(err, test.want) || !reflect.DeepEqual(got, sent) {
			t.Errorf("%s: got %v, and %v", name, got, err)
		}
	}
}

func TestBadPartsAreToldApart(t *testing.T) {
	o := object.New([]byte("0123456789"))
	span := object.Span{From: 1, To: 3, Of: 4}
	right := append(o.AppendHeader(nil), "23456"...)
	for name, test := range map[string]struct {
		body  []byte
		parts []string
		want  error
	}{
		"right":          {right, []string{"234", "56"}, nil},
		"missing":        {object.Record{ID: o.ID, Codec: object.Missing}.AppendHeader(nil), []string{""}, nil},
		"empty":          {nil, nil, fail.ErrUnavailable},
		"cut short":      {right[:len(right)-1], []string{"234"}, fail.ErrUnavailable},
		"too long":       {append(slices.Clone(right), '7'), []string{"234", "56"}, fail.ErrCorrupt},
		"another object": {object.New([]byte("other")).Append(nil), nil, fail.ErrCorrupt},
	} {
		var got []string
		err := replying(t, test.body).Parts(t.Context(), o.ID, span, func(p object.Part) error {
			got = append(got, string(p.Data))
			return nil
		})
		if !errors.Is(err, test.want) || !slices.Equal(got, test.parts) {
			t.Errorf("%s: got %q, and %v", name, got, err)
		}
	}
}

func TestAHostThatTurnsARequestAwayIsAskedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		status int
		reason string
		asked  int64
	}{
		"too many requests":    {http.StatusTooManyRequests, "", 3},
		"a cap on connections": {http.StatusServiceUnavailable, "", 3},
		"the server's own":     {http.StatusServiceUnavailable, "starting", 1},
	} {
		var asked atomic.Int64
		c := mock(t, func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) < 3 {
				w.Header().Set(HeaderReason, test.reason)
				w.WriteHeader(test.status)
			}
		})
		err := c.Lookup(t.Context(), Lookup{Paths: []string{"a"}}, ignore)
		if asked.Load() != test.asked || errors.Is(err, ErrBusy) != (test.asked == 1) {
			t.Errorf("%s: %v, after %d requests", name, err, asked.Load())
		}
		asked.Store(0)
		err = c.Objects(t.Context(), []object.ID{{1}}, 0, ignore)
		if asked.Load() != 1 || !errors.Is(err, ErrBusy) {
			t.Errorf("%s: objects gave %v, after %d requests", name, err, asked.Load())
		}
	}
}

func FuzzOffer(f *testing.F) {
	f.Add(Offer{Newest: 300, Whole: 299}.Append(nil))
	f.Add([]byte{1, 1, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		o, err := readOffer(bufio.NewReader(bytes.NewReader(data)))
		if err != nil {
			return
		}
		again, err := readOffer(bufio.NewReader(bytes.NewReader(o.Append(nil))))
		if err != nil || !reflect.DeepEqual(o, again) {
			t.Errorf("%v came back as %v, %v", o, again, err)
		}
	})
}

// Whatever span parses must cut any data without a panic, and come back whole.
func FuzzSpan(f *testing.F) {
	f.Add("from=1&to=3&of=4", []byte("0123456789"))
	f.Add("from=63&to=64&of=64", []byte("0"))
	f.Add("from=-1&to=9223372036854775807&of=0", []byte{})
	f.Fuzz(func(t *testing.T, query string, data []byte) {
		values, _ := url.ParseQuery(query)
		span, err := ParseSpan(values)
		if err != nil || len(data) > object.MaxSize {
			return
		}
		o := object.New(data)
		reply := append(o.AppendHeader(nil), span.Cut(data)...)
		var got []byte
		err = object.ReadParts(bufio.NewReader(bytes.NewReader(reply)), o.ID, span, func(p object.Part) error {
			got = append(got, p.Data...)
			return nil
		})
		if err != nil || !bytes.Equal(got, span.Cut(data)) {
			t.Errorf("%v of %q came back as %q, %v", span, data, got, err)
		}
	})
}

// No reply may give more than an object's worth, or parts that weren't asked for.
func FuzzParts(f *testing.F) {
	o := object.New([]byte("0123456789"))
	f.Add(o.Append(nil)[IDSize:])
	f.Add(object.New(make([]byte, 5000)).Compress().Append(nil)[IDSize:])
	f.Fuzz(func(t *testing.T, rest []byte) {
		span := object.Span{From: 1, To: 3, Of: 4}
		next := span.From
		reply := io.MultiReader(bytes.NewReader(o.ID[:]), bytes.NewReader(rest), strings.NewReader(strings.Repeat("x", 100)))
		_ = object.ReadParts(bufio.NewReader(reply), o.ID, span, func(p object.Part) error {
			if p.Codec != object.Missing && (p.Index != next || next == span.To || len(p.Data) > object.MaxSize/span.Of+1) {
				t.Errorf("part %d has %d bytes", p.Index, len(p.Data))
			}
			next++
			return nil
		})
	})
}
