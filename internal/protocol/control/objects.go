package control

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	missingPath     = "/v1/missing"
	unpublishedPath = "/v1/unpublished"
	uploadPath      = "/v1/upload"
	idSize          = len(object.ID{})
)

func withRequest(path, id string) string { return path + "?id=" + url.QueryEscape(id) }

// Missing returns those of ids, at most MaxIDs, that the origin lacks. The
// others are kept for the request as if it had uploaded them.
func (c *Client) Missing(ctx context.Context, request string, ids []object.ID) ([]object.ID, error) {
	return c.lacking(ctx, withRequest(missingPath, request), ids)
}

// Unpublished returns those of ids, at most MaxIDs, that no retained version or spreading stage has. It keeps nothing.
func (c *Client) Unpublished(ctx context.Context, ids []object.ID) ([]object.ID, error) {
	return c.lacking(ctx, unpublishedPath, ids)
}

func (c *Client) lacking(ctx context.Context, path string, ids []object.ID) ([]object.ID, error) {
	var bits []byte
	if err := c.do(ctx, path, fromIDs(ids), &bits); err != nil {
		return nil, err
	}
	if len(bits) != (len(ids)+7)/8 {
		return nil, fail.As(fail.ErrCorrupt, "the origin's list of missing objects has the wrong length")
	}
	var missing []object.ID
	for i, id := range ids {
		if bits[i/8]&(1<<(i%8)) != 0 {
			missing = append(missing, id)
		}
	}
	return missing, nil
}

// HandleMissing serves [Client.Missing]. The function says whether each object is held.
// It reads the IDs when it is ready for them, so a call that waits its turn holds none.
func HandleMissing(mux *http.ServeMux, serve func(ctx context.Context, from Caller, request string, read func() ([]object.ID, error)) (held []bool, err error)) {
	handle(mux, missingPath, func(r *http.Request, from Caller) (any, error) {
		held, err := serve(r.Context(), from, r.URL.Query().Get("id"), func() ([]object.ID, error) { return readIDs(r.Body, 1) })
		return lackingBits(held), err
	})
}

// HandleUnpublished serves [Client.Unpublished], in the same way.
func HandleUnpublished(mux *http.ServeMux, serve func(ctx context.Context, from Caller, read func() ([]object.ID, error)) (public []bool, err error)) {
	handle(mux, unpublishedPath, func(r *http.Request, from Caller) (any, error) {
		public, err := serve(r.Context(), from, func() ([]object.ID, error) { return readIDs(r.Body, 1) })
		return lackingBits(public), err
	})
}

func lackingBits(held []bool) []byte {
	bits := make([]byte, (len(held)+7)/8)
	for i, has := range held {
		if !has {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return bits
}

// Upload sends objects, at most MaxUpload bytes of them, for the request.
func (c *Client) Upload(ctx context.Context, request string, records []object.Record) error {
	return c.do(ctx, withRequest(uploadPath, request), fromRecords(records), &None{})
}

func fromRecords(records []object.Record) func() io.Reader {
	return func() io.Reader {
		parts := make(net.Buffers, 0, 2*len(records))
		for _, record := range records {
			parts = append(parts, record.AppendHeader(nil), record.Data)
		}
		// Through their WriteTo, each part would be a TLS record and a packet of its own.
		return struct{ io.Reader }{&parts}
	}
}

// HandleUpload serves [Client.Upload]. The records are not yet verified, and
// each is valid only until the next.
func HandleUpload(mux *http.ServeMux, serve func(ctx context.Context, from Caller, request string, records iter.Seq2[object.Record, error]) error) {
	handle(mux, uploadPath, func(r *http.Request, from Caller) (any, error) {
		return None{}, serve(r.Context(), from, r.URL.Query().Get("id"), readRecords(http.MaxBytesReader(nil, r.Body, MaxUpload)))
	})
}

// An ObjectsCall names an endpoint between nodes, whose request is any number of records.
type ObjectsCall string

// Do sends encoded records. They can't be sent twice, so the client must be from [NewPeer].
func (c ObjectsCall) Do(ctx context.Context, peer *Client, records io.Reader) error {
	return peer.do(ctx, string(c), func() io.Reader { return records }, &None{})
}

// Handle serves the call on mux. The records are as for [HandleUpload].
func (c ObjectsCall) Handle(mux *http.ServeMux, serve func(context.Context, Caller, iter.Seq2[object.Record, error]) error) {
	handle(mux, string(c), func(r *http.Request, from Caller) (any, error) {
		return None{}, serve(r.Context(), from, readRecords(r.Body))
	})
}

func readRecords(body io.Reader) iter.Seq2[object.Record, error] {
	return func(yield func(object.Record, error) bool) {
		buffer := object.BorrowBuffer()
		defer buffer.Return()
		Stream(bufio.NewReaderSize(body, 64<<10), func(in *bufio.Reader) (object.Record, error) { return object.ReadRecordInto(in, buffer[:]) })(yield)
	}
}

// Stream yields what read takes from r, up to its end or the first error.
func Stream[T any](r *bufio.Reader, read func(*bufio.Reader) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for {
			value, err := read(r)
			if errors.Is(err, io.EOF) || !yield(value, err) || err != nil {
				return
			}
		}
	}
}

func fromBytes(body []byte) func() io.Reader {
	return func() io.Reader { return bytes.NewReader(body) }
}

func fromIDs(ids []object.ID) func() io.Reader {
	body := make([]byte, 0, len(ids)*idSize)
	for _, id := range ids {
		body = append(body, id[:]...)
	}
	return fromBytes(body)
}

// readIDs reads up to MaxIDs, which come in groups of the given size.
func readIDs(from io.ReadCloser, group int) ([]object.ID, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, from, int64(MaxIDs*idSize)))
	if err != nil {
		return nil, malformed(err)
	}
	if len(body)%(group*idSize) != 0 {
		return nil, malformed(io.ErrUnexpectedEOF)
	}
	ids := make([]object.ID, len(body)/idSize)
	for i := range ids {
		ids[i] = object.ID(body[i*idSize:])
	}
	return ids, nil
}
