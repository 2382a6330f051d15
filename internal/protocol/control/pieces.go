package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control/stripe"
)

// blobBytes of records are enough for a blob. The receiver can pass a blob on only when it has all of it.
const blobBytes = 64 << 10

// A PieceCall names an endpoint that takes records in pieces, over many connections. See package [stripe].
type PieceCall string

// Lanes are the connections of a [PieceCall] to one node.
type Lanes struct{ *stripe.Sender }

// Open returns up to so many lanes, which last while ctx does. The request's id may be "".
func (c PieceCall) Open(ctx context.Context, client *Client, node, request string, lanes int) Lanes {
	transport := client.http.Clone()
	transport.TLSClientConfig.DynamicRecordSizingDisabled = true // or a lane's first piece would take twice the packets
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := client.dialLane(ctx, network, address)
		if socket, isTCP := conn.(*net.TCPConn); isTCP {
			_ = socket.SetLinger(0) // or lanes that are given up would go on crowding a slow link
		}
		return conn, err
	}
	return Lanes{stripe.NewSender(ctx, lanes, func(ctx context.Context) (stripe.Conn, error) {
		conn, err := transport.NewClientConn(ctx, "https", config.ControlAddr(node))
		return laneConn{conn, client, node, withRequest(string(c), request)}, err
	})}
}

// SendRecords returns those of the records that may not have been stored.
// It tells onTheirWay, unless that is nil, how many more have left in full.
func (l Lanes) SendRecords(ctx context.Context, records []object.Record, onTheirWay func(count int)) (unsent []object.Record) {
	var sending errgroup.Group
	failed := make(chan []object.Record, len(records))
	var blob []byte
	first := 0
	for i, record := range records {
		blob = record.Append(blob)
		if len(blob) < blobBytes && i < len(records)-1 {
			continue
		}
		data, some := blob, records[first:i+1]
		blob, first = nil, i+1
		sending.Go(func() error {
			var left func()
			if onTheirWay != nil {
				left = func() { onTheirWay(len(some)) }
			}
			if l.Send(ctx, data, left) != nil {
				failed <- some
			}
			return nil
		})
	}
	_ = sending.Wait()
	for range len(failed) {
		unsent = append(unsent, <-failed...)
	}
	return unsent
}

type laneConn struct {
	*http.ClientConn
	client     *Client
	node, path string
}

func (l laneConn) Send(ctx context.Context, p stripe.Piece) (whole bool, _ error) {
	try := l.client.newLeaderSearch(string(Leads)).attempt(ctx, route{node: l.node})
	try.http = l.ClientConn
	return sendPiece(try, l.path, p)
}

func sendPiece(try *attempt, call string, p stripe.Piece) (whole bool, _ error) {
	path := fmt.Sprintf("%s&blob=%s&size=%d&offset=%d", call, url.QueryEscape(p.Blob), p.Size, p.Offset)
	err := try.post(path, bytes.NewReader(p.Data), &whole)
	if err != nil && !try.answered {
		return false, stripe.Break(err)
	}
	return whole, err
}

// Handle serves the call on mux. No piece is kept unless admit allows its sender. The records are as for [HandleUpload].
func (c PieceCall) Handle(mux *http.ServeMux, admit func(context.Context, Caller) error,
	serve func(ctx context.Context, from Caller, request string, records iter.Seq2[object.Record, error]) error,
) {
	var blobs stripe.Assembler
	handle(mux, string(c), func(r *http.Request, from Caller) (any, error) {
		if err := admit(r.Context(), from); err != nil {
			return nil, err
		}
		p, err := readPiece(r)
		if err != nil {
			return nil, malformed(err)
		}
		p.Blob = from.Key + "/" + p.Blob
		return blobs.Add(r.Context(), p, func(blob []byte) error {
			return serve(r.Context(), from, r.URL.Query().Get("id"), readRecords(bytes.NewReader(blob)))
		})
	})
}

func readPiece(r *http.Request) (stripe.Piece, error) {
	if r.ContentLength < 0 || r.ContentLength > stripe.MaxPiece {
		return stripe.Piece{}, fmt.Errorf("a piece needs a Content-Length of up to %d", stripe.MaxPiece)
	}
	query := r.URL.Query()
	size, sizeErr := strconv.Atoi(query.Get("size"))
	offset, offsetErr := strconv.Atoi(query.Get("offset"))
	p := stripe.Piece{Blob: query.Get("blob"), Size: size, Offset: offset, Data: make([]byte, r.ContentLength)}
	_, err := io.ReadFull(r.Body, p.Data)
	return p, errors.Join(sizeErr, offsetErr, err)
}
