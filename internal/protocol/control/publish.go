package control

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	// publishPath refuses a request with a field that it doesn't know.
	publishPath = "/v1/publish4"
	maxRequest  = 64 << 10 // bytes of the line that holds a Request
)

// Begin is BeginNamed for a request with no name.
func (c *Client) Begin(ctx context.Context) (Ticket, error) { return c.BeginNamed(ctx, "") }

// BeginNamed is BeginWith for a ticket that a quorum has confirmed.
func (c *Client) BeginNamed(ctx context.Context, name string) (Ticket, error) {
	return c.BeginWith(ctx, Opening{Name: name})
}

// BeginWith opens a publish. It lasts while ctx does.
func (c *Client) BeginWith(ctx context.Context, opening Opening) (Ticket, error) {
	c.publishes.Store(true)
	ticket, err := c.begin(ctx, opening)
	if err != nil {
		return Ticket{}, err
	}
	c.news.keySeq.Store(ticket.KeySeq)
	c.holders.Store(ticket.ID, "")
	context.AfterFunc(ctx, func() { c.holders.Delete(ticket.ID) })
	c.widen(ctx, ticket, opening.Uplink)
	return ticket, nil
}

// begin looks for the leader, if it must, with the call itself.
func (c *Client) begin(ctx context.Context, opening Opening) (ticket Ticket, err error) {
	s := c.newLeaderSearch(string(Begin))
	if s.fields, err = json.Marshal(opening); err != nil {
		return Ticket{}, err
	}
	err = s.retry(ctx, func(try *attempt) error {
		ticket, err = s.takeTicket(try)
		if _, again := errors.AsType[*RetryError](err); again {
			return err
		}
		if err := c.refuseLoneFounder(ticket); err != nil {
			return err
		}
		named, unconfirmed := c.confirm(try)
		if err := cmp.Or(unconfirmed, err); err != nil { // a refusal too is believed only from the leader
			return err
		}
		_, err = c.accept(try, named, trust.Epoch(ticket.Version), ticket.Doubt)
		return err
	})
	if err != nil {
		return Ticket{}, err
	}
	return ticket, nil
}

// noteUpload notes a node that may have, or keep, some of a request's objects.
func (c *Client) noteUpload(request, node string) {
	c.holders.CompareAndSwap(request, "", node)
	if holder, _ := c.holders.Load(request); holder != node {
		c.holders.Delete(request)
	}
}

// forgetHolder has the open requests take a node for a new leader, since it may have restarted.
func (c *Client) forgetHolder(node string) {
	for request := range c.holders.Range {
		c.holders.CompareAndDelete(request, node)
	}
}

// takeTicket returns the ticket by which the search has just found the leader, or else asks for one.
func (s *leaderSearch) takeTicket(try *attempt) (ticket Ticket, err error) {
	if s.reply != nil && s.replier == try.route {
		err = json.Unmarshal(s.reply, &ticket)
	} else {
		err = try.post(string(Begin), bytes.NewReader(s.fields), &ticket)
	}
	s.reply = nil
	return ticket, err
}

// refuseLoneFounder fails if a ticket is from a node that has never had a peer, though the client knows of several.
func (c *Client) refuseLoneFounder(ticket Ticket) error {
	if listed := len(*c.origins.Load()); ticket.Alone && listed > 1 {
		return fail.As(fail.ErrUnavailable, "repo.toml lists %d origin nodes, but the one that answered has never had a peer, so it may be "+
			"on an old or empty disk: start it with its current config or, if it is the only node, correct repo.toml", listed)
	}
	return nil
}

// Settle decides a request for good: it returns the outcome if the request
// landed, and otherwise makes sure that it never will.
func (c *Client) Settle(ctx context.Context, request string) (Outcome, bool, error) {
	settled, err := Settle.Do(ctx, c, request)
	if err != nil {
		return Outcome{}, false, err
	}
	return settled.Outcome, settled.Landed, nil
}

// Publish applies changes, in tree order, to the head. It ranges over them once
// for each node that it tries, never twice at once. After
// [fail.ErrUnknownOutcome] the request may still land; after [ErrIncomplete] it
// must be sent again or settled; after any other error it has not landed and won't.
func (c *Client) Publish(ctx context.Context, request Request, changes iter.Seq2[manifest.Change, error]) (Outcome, error) {
	if !utf8.ValidString(request.Name) { // JSON would make different names equal
		return Outcome{}, fail.As(fail.ErrUsage, "the publish's id %q is not UTF-8 text", request.Name)
	}
	intent, err := request.Intent.encode()
	if err != nil {
		return Outcome{}, err
	}
	request.IntentSize = len(intent)
	var outcome Outcome
	var reply any = &outcome
	request.ListEffects = request.DryRun && request.Effects != nil
	if request.ListEffects {
		reply = receiveChanges(&outcome, request.Effects)
	}
	heeded := heedUnexcused
	if request.Intent != nil && request.Intent.TakesOut { // the recovered stage could land the file before this came back
		heeded = heedAll
	}
	var last *attempt
	defer c.holders.Delete(request.ID)
	err = c.newLeaderSearch(string(Leads)).retry(ctx, func(try *attempt) error {
		last = try
		if holder, _ := c.holders.Swap(request.ID, try.node); holder != try.node && holder != "" && request.OnNewLeader != nil {
			moment, cancel := context.WithTimeout(try.ctx, try.replyTimeout)
			defer cancel()
			request.OnNewLeader(moment)
		}
		var whole bool
		send := func() (err error) {
			outcome = Outcome{}
			whole, err = c.sendRequest(try, request, intent, changes, reply)
			if isFromPreviousRelease(err) {
				return ErrOlderLeader
			}
			return err
		}
		if request.DryRun { // whose reply is shown as it comes
			if err := c.requireTrueOrigin(try, heeded); err != nil {
				return err
			}
			return send()
		}
		err := c.change(try, heeded, send)
		if retry, again := errors.AsType[*RetryError](err); again && whole && retry.Proposed {
			c.inDoubt.Store(request.ID, true)
		}
		return err
	})
	if err != nil {
		outcome = Outcome{}
	}
	_, decided := errors.AsType[Decided](err)
	if _, doubt := c.inDoubt.Load(request.ID); doubt && err != nil && !decided && !errors.Is(err, ErrIncomplete) {
		outcome, err = c.resolveDoubt(ctx, request.ID, last, err)
	}
	if err == nil || decided {
		c.inDoubt.Delete(request.ID)
	}
	return outcome, err
}

// sendRequest posts one copy of a request, and reports whether all of it was written.
func (c *Client) sendRequest(try *attempt, request Request, intent []byte, changes iter.Seq2[manifest.Change, error], reply any) (whole bool, _ error) {
	request.Sent = time.Now().UTC()
	request.Nearest = c.idOf(c.distances.muchNearerThan(try.node))
	if known := c.news.newest(); known != nil && len(known.note) <= MaxKeyList { // a longer one goes by [Fence]
		request.KeyList = known.note
	}
	line, err := json.Marshal(request)
	if err != nil {
		return false, err
	}
	r, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := writeChanges(w, slices.Concat(line, []byte("\n"), intent), changes)
		written <- err
		w.CloseWithError(err)
	}()
	err = try.post(publishPath, r, reply)
	r.Close()
	writeErr := <-written
	if source, ok := errors.AsType[sourceError](writeErr); ok {
		return false, source.error
	}
	return writeErr == nil, err
}

// resolveDoubt ends a request of which one copy went unanswered, and a later one has failed. If a node was there
// to refuse that, it is given a moment to settle the request, so that the failure is certain.
func (c *Client) resolveDoubt(ctx context.Context, request string, last *attempt, failure error) (Outcome, error) {
	unknown := fail.As(fail.ErrUnknownOutcome, "the publish may or may not have been saved: %v", failure)
	if last == nil || !last.answered {
		return Outcome{}, unknown
	}
	ctx, cancel := context.WithTimeout(ctx, c.scaled(firstReplyTimeout))
	defer cancel()
	outcome, landed, err := c.Settle(ctx, request)
	switch {
	case err != nil:
		return Outcome{}, unknown
	case landed:
		return outcome, nil
	}
	return Outcome{}, failure
}

// A sourceError came from the changes, not from the connection.
type sourceError struct{ error }

// writeChanges writes a header and the changes. A stream that fails
// midway never gets HTTP's closing chunk, so the origin can't take it for whole.
func writeChanges(to io.Writer, header []byte, changes iter.Seq2[manifest.Change, error]) error {
	w := bufio.NewWriterSize(to, 64<<10)
	_, _ = w.Write(header) // Flush reports it
	if changes == nil {
		return w.Flush()
	}
	for change, err := range changes {
		if err != nil {
			return sourceError{err}
		}
		if _, err := w.Write(manifest.AppendChange(w.AvailableBuffer(), change)); err != nil {
			return err
		}
	}
	return w.Flush()
}

// HandlePublish serves [Client.Publish]. The function gets the rest of the body still
// encoded, for [Request.ReadIntent] and then [manifest.ReadChange].
func HandlePublish(mux *http.ServeMux, serve func(ctx context.Context, from Caller, request Request, body io.Reader) (Outcome, error)) {
	handle(mux, publishPath, func(r *http.Request, from Caller) (any, error) {
		body := bufio.NewReaderSize(r.Body, maxRequest)
		line, err := body.ReadSlice('\n')
		if err != nil {
			return nil, malformed(err)
		}
		var request Request
		if err := unmarshalStrictly(line, &request); err != nil {
			return nil, malformed(err)
		}
		if request.ListEffects {
			request.Effects = sendChanges[Outcome](from)
		}
		return serve(r.Context(), from, request, body)
	})
	// Such a publisher may overwrite what it never saw, and believe nodes that were left behind.
	for _, path := range []string{"/v1/publish", "/v1/publish2", "/v1/publish3"} {
		handle(mux, path, func(*http.Request, Caller) (any, error) {
			return nil, fail.As(fail.ErrUsage, "this origin needs publishers of release 0.6.0 or later: upgrade slipway")
		})
	}
}
