package control

import (
	"context"
	"errors"
	"sync"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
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

// A wideUpload is a request that may use lanes. They follow the lead from node to node.
type wideUpload struct {
	request  string
	maxLanes int
	during   context.Context

	mu    sync.Mutex
	node  string // that the lanes go to; "" for none
	lanes Lanes
	close context.CancelFunc
	bytes int // offered to that node
	// expected is how much the node expectedBy has been asked about, until any is offered.
	expected   int
	expectedBy string
}

// widen lets a request's uploads use lanes while ctx lasts, if its ticket allows some. The uplink's rate may be zero.
func (c *Client) widen(ctx context.Context, ticket Ticket, uplink units.Rate) {
	if lanes := ticket.Lanes; lanes > 0 {
		if uplink > 0 {
			lanes = min(lanes, stripe.LanesAt(float64(uplink)))
		}
		c.wide.Store(ticket.ID, &wideUpload{request: ticket.ID, maxLanes: lanes, during: ctx, close: func() {}})
		context.AfterFunc(ctx, func() { c.wide.Delete(ticket.ID) })
	}
}

// turnTo moves the lanes to a leader. If the last had been sent enough to use them, they open while this one is vetted. It needs mu.
func (w *wideUpload) turnTo(c *Client, to route) {
	if w.node == to.node || w.bytes > mostWide { // or every long upload would open lanes to a new leader at once
		return
	}
	w.close()
	w.bytes = w.load(to.node)
	var ctx context.Context
	ctx, w.close = context.WithCancel(w.during)
	w.node, w.lanes = to.node, UploadPiece.Open(ctx, c, to.node, w.request, w.maxLanes)
	if w.worthwhile(c, to) {
		w.lanes.OpenAll()
	}
	w.bytes = 0
}

// ExpectUpload says that a request may be about to upload so many bytes.
func (c *Client) ExpectUpload(request string, bytes int) {
	found, widened := c.wide.Load(request)
	leader := c.leader.Load()
	if widened && leader != nil && leader.via == "" {
		w := found.(*wideUpload)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.expected, w.expectedBy = min(bytes, mostWide), leader.node // of an edited index, little will be missing
		w.predial(c, leader.node, bytes)
	}
}

// load returns how much a node is likely to be sent if it takes over. It needs mu.
func (w *wideUpload) load(node string) int {
	if w.bytes == 0 && node != w.expectedBy {
		return w.expected
	}
	return w.bytes
}

// expectNewLeader prepares for the uploads so far to go again, to any of the other nodes.
func (c *Client) expectNewLeader(lost string) {
	c.eachWide(func(w *wideUpload) {
		for _, node := range *c.origins.Load() {
			if node != lost && w.bytes <= mostWide {
				if w.predial(c, node, w.load(node)) {
					c.warmCalls(node)
				}
			}
		}
	})
}

func (w *wideUpload) predial(c *Client, node string, bytes int) (started bool) {
	return c.distances.to(node) >= Far && bytes >= leastWide && c.predial(w.during, node, min(w.maxLanes, stripe.LanesFor(bytes)))
}

// worthwhile needs mu.
func (w *wideUpload) worthwhile(c *Client, to route) bool {
	return to.via == "" && c.distances.to(to.node) >= Far && w.bytes >= leastWide && w.bytes <= mostWide
}

// lanesFor returns the lanes that so many bytes should take to a leader, if any.
func (w *wideUpload) lanesFor(c *Client, to route, bytes int) (_ Lanes, usable bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.node != to.node {
		return Lanes{}, false
	}
	w.bytes, w.expected = w.bytes+bytes, 0
	return w.lanes, w.worthwhile(c, to) && w.lanes.Context().Err() == nil
}

// turnLanesTo moves every open request's lanes to the leader of the next call.
func (c *Client) turnLanesTo(leader route) {
	c.eachWide(func(w *wideUpload) { w.turnTo(c, leader) })
}

func (c *Client) eachWide(do func(*wideUpload)) {
	for _, found := range c.wide.Range {
		w := found.(*wideUpload)
		w.mu.Lock()
		do(w)
		w.mu.Unlock()
	}
}

// forgetLanes lets lanes that were given up open again, since it was their node that failed and not the link.
func (c *Client) forgetLanes(node string) {
	c.eachWide(func(w *wideUpload) {
		if w.node == node && w.lanes.Context().Err() != nil {
			w.node = ""
		}
	})
}

// UploadInAnyOrder is [Client.Upload] that uses the request's lanes whenever the leader is far.
func (c *Client) UploadInAnyOrder(ctx context.Context, request string, records []object.Record) error {
	found, widened := c.wide.Load(request)
	if !widened {
		return c.Upload(ctx, request, records)
	}
	path := withRequest(uploadPath, request)
	for {
		err := c.newLeaderSearch(string(Leads)).retry(ctx, func(try *attempt) error {
			return c.guard(try, path, func() error {
				if lanes, usable := found.(*wideUpload).lanesFor(c, try.route, object.DataSize(records)); usable {
					if records = sendOver(lanes, try, records); len(records) == 0 {
						return nil
					}
					if try.tenure.Err() != nil {
						return &RetryError{Reason: errReplaced.Error()}
					}
					if errors.Is(context.Cause(lanes.Context()), stripe.ErrGaveUp) {
						return stripe.ErrGaveUp
					}
				}
				return try.post(path, fromRecords(records)(), &None{}) // which also tells why the lanes' records were refused
			})
		})
		if !errors.Is(err, stripe.ErrGaveUp) {
			return err
		}
		c.leader.Store(nil) // it may be silent, and the next call would wait as long again
	}
}

// sendOver returns the records that the lanes may not have stored.
func sendOver(lanes Lanes, try *attempt, records []object.Record) (unsent []object.Record) {
	sending, sent := context.WithCancel(try.ctx)
	defer sent()
	defer context.AfterFunc(try.tenure, sent)()
	go func() {
		for delay.For(sending, lateAfter) { // lanes have no keep-alives
			go try.late(sending)
		}
	}()
	return lanes.SendRecords(sending, records, nil)
}
