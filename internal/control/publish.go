package control

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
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

// BeginWith opens a publish. The other nodes are asked to confirm it while ctx lasts.
func (c *Client) BeginWith(ctx context.Context, opening Opening) (Ticket, error) {
	ticket, leader, err := c.begin(ctx, opening)
	if err != nil {
		return Ticket{}, err
	}
	c.leaderChecks.Store(ticket.ID, c.checkLeaderEarly(ctx, leader, ticket))
	context.AfterFunc(ctx, func() { c.leaderChecks.Delete(ticket.ID) })
	c.widen(ctx, leader, ticket)
	return ticket, nil
}

// leaderCheck returns the check that began with a request, or else a new one.
func (c *Client) leaderCheck(request string) *leaderCheck {
	if check, begun := c.leaderChecks.LoadAndDelete(request); begun {
		return check.(*leaderCheck)
	}
	return &leaderCheck{client: c}
}

// begin looks for the leader, if it must, with the call itself.
func (c *Client) begin(ctx context.Context, opening Opening) (ticket Ticket, leader string, err error) {
	s := c.newLeaderSearch(string(Begin))
	if s.fields, err = json.Marshal(opening); err != nil {
		return Ticket{}, "", err
	}
	err = s.retry(ctx, func(try *attempt) error {
		leader = try.node
		if s.reply != nil {
			return json.Unmarshal(s.reply, &ticket)
		}
		return try.post(string(Begin), bytes.NewReader(s.fields), &ticket)
	})
	if err == nil {
		err = c.RefuseLoneFounder(ticket)
	}
	if err != nil {
		return Ticket{}, "", err
	}
	return ticket, leader, nil
}

// RefuseLoneFounder fails if a ticket is from a node that has never had a peer, though the client knows of several.
func (c *Client) RefuseLoneFounder(ticket Ticket) error {
	if listed := len(*c.origins.Load()); ticket.Alone && listed > 1 {
		return fail.As(fail.ErrUnavailable, "repo.toml lists %d origin nodes, but the one that answered has never had a peer, so it may be "+
			"on an old or empty disk: start it with its current config or, if it is the only node, correct repo.toml", listed)
	}
	return nil
}

// Settle decides a request for good: it returns the outcome if the request
// landed, and otherwise makes sure that it never will.
func (c *Client) Settle(ctx context.Context, request string) (Outcome, bool, error) {
	return c.SettleWith(ctx, request, nil)
}

// SettleWith is Settle that first shows each node that it asks a key list, as [Request.KeyList] does. That may be nil.
func (c *Client) SettleWith(ctx context.Context, request string, keyList []byte) (Outcome, bool, error) {
	body, bodyErr := json.Marshal(request)
	proof, proofErr := json.Marshal(keyList)
	err := errors.Join(bodyErr, proofErr)
	if err != nil {
		return Outcome{}, false, err
	}
	check := c.leaderCheck(request)
	var settled Settlement
	err = c.newLeaderSearch(string(Leads)).retry(ctx, func(try *attempt) error {
		if err := check.require(try); err != nil {
			return err
		}
		if keyList != nil {
			if err := try.post(string(Fence), bytes.NewReader(proof), &None{}); err != nil {
				return err
			}
		}
		return try.post(string(Settle), bytes.NewReader(body), &settled)
	})
	return settled.Outcome, settled.Landed, err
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
	check := c.leaderCheck(request.ID)
	var last *attempt
	leader := check.issuer
	err = c.newLeaderSearch(string(Leads)).retry(ctx, func(try *attempt) error {
		last = try
		var preparing sync.WaitGroup
		defer preparing.Wait()
		if try.node != leader && request.OnNewLeader != nil {
			leader = try.node
			moment, cancel := context.WithTimeout(try.ctx, try.replyTimeout)
			defer cancel()
			preparing.Go(func() { request.OnNewLeader(moment) })
		}
		if request.DryRun || !request.Sent.IsZero() || !c.isAt(check.likely, try.node) {
			if err := check.require(try); err != nil {
				return err
			}
		}
		preparing.Wait()
		request.Sent = time.Now().UTC()
		request.Nearest = c.idOf(c.distances.muchNearerThan(try.node))
		line, err := json.Marshal(request)
		if err != nil {
			return err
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
			return source.error
		}
		if retry, ok := errors.AsType[*RetryError](err); ok {
			if writeErr == nil && retry.Proposed && !request.DryRun {
				c.inDoubt.Store(request.ID, true)
			}
			return err
		}
		if unconfirmed := check.require(try); unconfirmed != nil {
			outcome = Outcome{}
			c.inDoubt.Store(request.ID, true)
			return unconfirmed
		}
		outcome.Doubt = try.doubt
		return err
	})
	_, decided := errors.AsType[Decided](err)
	if _, doubt := c.inDoubt.Load(request.ID); doubt && err != nil && !decided && !errors.Is(err, ErrIncomplete) {
		outcome, err = c.resolveDoubt(ctx, request.ID, last, err)
	}
	if err == nil {
		err = check.checkOutcome(outcome)
	}
	if err == nil || decided {
		c.inDoubt.Delete(request.ID)
	}
	return outcome, err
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
	for path, unmarshal := range map[string]func([]byte, any) error{
		"/v1/publish": json.Unmarshal, "/v1/publish2": json.Unmarshal, "/v1/publish3": json.Unmarshal,
		publishPath: unmarshalStrictly,
	} {
		handle(mux, path, func(r *http.Request, from Caller) (any, error) {
			body := bufio.NewReaderSize(r.Body, maxRequest)
			line, err := body.ReadSlice('\n')
			if err != nil {
				return nil, malformed(err)
			}
			var request Request
			if err := unmarshal(line, &request); err != nil {
				return nil, malformed(err)
			}
			if path != publishPath && (request.Overwrite || request.Sync) { // which its publisher has judged on a head that may have moved
				return nil, fail.As(fail.ErrUsage, "nothing was published: --overwrite and --sync need a publisher on release 0.6.0 or later; upgrade slipway on this machine")
			}
			if request.ListEffects {
				request.Effects = sendChanges[Outcome](from)
			}
			return serve(r.Context(), from, request, body)
		})
	}
}
