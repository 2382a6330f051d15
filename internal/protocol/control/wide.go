package control

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control/stripe"
)

// UploadPiece is [Client.Upload] in pieces.
const UploadPiece PieceCall = "/v1/piece"

const (
	// Lanes cost two round trips to open, in which one connection would send about leastWide bytes.
	leastWide = 128 << 10
	// An upload's first mostWide bytes go over lanes. The batches of a larger one keep many connections busy anyway.
	mostWide = 16 << 20
)

// A wideUpload is one request's lanes to a far leader.
type wideUpload struct {
	Lanes
	node  string
	bytes atomic.Int64 // offered so far
}

// widen lets a request's uploads use lanes while ctx lasts, if its ticket allows some and the issuer is far.
func (c *Client) widen(ctx context.Context, issuer string, ticket Ticket) {
	if ticket.Lanes <= 0 || c.distances.to(issuer) < Far {
		return
	}
	c.wide.Store(ticket.ID, &wideUpload{node: issuer, Lanes: UploadPiece.Open(ctx, c, issuer, ticket.ID, ticket.Lanes)})
	context.AfterFunc(ctx, func() { c.wide.Delete(ticket.ID) })
}

// UploadWide sends what it can over a request's lanes, in any order, and returns the rest for [Client.Upload].
func (c *Client) UploadWide(ctx context.Context, request string, records []object.Record) []object.Record {
	found, widened := c.wide.Load(request)
	if !widened {
		return records
	}
	w := found.(*wideUpload)
	leader := c.leader.Load()
	if leader == nil || *leader != (route{node: w.node}) {
		return records
	}
	size := 0
	for _, record := range records {
		size += len(record.Data)
	}
	if total := w.bytes.Add(int64(size)); total < leastWide || total > mostWide {
		return records
	}
	quiet := time.AfterFunc(quietAfter(firstReplyTimeout), func() { c.askOthers(ctx, w.node) })
	defer quiet.Stop()
	sending, sent := context.WithCancel(ctx)
	defer sent()
	go func() {
		for delay.For(sending, lateAfter) { // lanes have no keep-alives
			c.news.askLate(w.node)
		}
	}()
	unsent := w.SendRecords(ctx, records)
	if errors.Is(context.Cause(w.Context()), stripe.ErrGaveUp) && c.wide.CompareAndDelete(request, w) {
		c.leader.CompareAndSwap(leader, nil) // it may be silent, and the next call would wait as long again
	}
	return unsent
}
