package control

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
)

const (
	publishPath = "/v1/publish"
	// publish2Path is the same call. Release 0.3.0 would ignore a request's Sync,
	// KeepTimes and Folding and report success, but it refuses this path.
	publish2Path = "/v1/publish2"
	// publish3Path does the same for Expect, which release 0.4.0 would ignore.
	publish3Path = "/v1/publish3"
	maxRequest   = 64 << 10 // bytes of the line that holds a Request

	// A new connection takes two round trips. That is worth overlapping once an
	// answer has taken connectAfter, which is longer than a nearby origin needs.
	connectAfter     = 8 * time.Millisecond
	earlyConnections = 6
)

// Begin opens a publish. A node that has no version is believed only if others
// say that it leads: it may be a removed one that was started on an empty disk.
func (c *Client) Begin(ctx context.Context) (Ticket, error) {
	ticket, err := c.begin(ctx)
	if err != nil || ticket.Version > 0 || len(*c.origins.Load()) <= 2 {
		return ticket, err
	}
	if _, err := c.confirmLeader(ctx); err != nil {
		return Ticket{}, err
	}
	return c.begin(ctx)
}

// begin looks for the leader, if it must, with the call itself. It opens the
// uploads' first connections while it waits.
func (c *Client) begin(ctx context.Context) (ticket Ticket, err error) {
	connect := time.AfterFunc(connectAfter, func() {
		c.connected.Do(func() { c.connectAhead(ctx) })
	})
	defer connect.Stop()
	s := c.newLeaderSearch(string(Begin))
	err = s.retry(ctx, func(try *attempt) error {
		if s.reply != nil {
			return json.Unmarshal(s.reply, &ticket)
		}
		return try.post(string(Begin), noFields(), &ticket)
	})
	if err == nil {
		err = c.RefuseLoneFounder(ticket)
	}
	if err != nil {
		return Ticket{}, err
	}
	return ticket, nil
}

// RefuseLoneFounder fails if a ticket is from a node that has never had a peer, though the client knows of several.
func (c *Client) RefuseLoneFounder(ticket Ticket) error {
	if listed := len(*c.origins.Load()); ticket.Alone && listed > 1 {
		return fail.As(fail.ErrUnavailable, "repo.toml lists %d origin nodes, but the one that answered has never had a peer, so it may be "+
			"on an old or empty disk: start it with its current config or, if it is the only node, correct repo.toml", listed)
	}
	return nil
}

// connectAhead leaves idle connections to every node, since any may turn out to lead.
func (c *Client) connectAhead(ctx context.Context) {
	s := c.newLeaderSearch(string(Leads))
	for _, node := range *c.origins.Load() {
		for range earlyConnections {
			go func() { _ = s.attempt(ctx, route{node: node}).post(s.probe, noFields(), &None{}) }()
		}
	}
}

// Settle decides a request for good: it returns the outcome if the request
// landed, and otherwise makes sure that it never will.
func (c *Client) Settle(ctx context.Context, request string) (Outcome, bool, error) {
	settled, err := Settle.Do(ctx, c, request)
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
	path := publishPath
	if request.Sync || request.KeepTimes || request.Folding != nil {
		path = publish2Path
	}
	if request.Expect != nil {
		path = publish3Path
	}
	var outcome Outcome
	err := c.newLeaderSearch(string(Leads)).retry(ctx, func(try *attempt) error {
		request.Sent = time.Now().UTC()
		line, err := json.Marshal(request)
		if err != nil {
			return err
		}
		r, w := io.Pipe()
		written := make(chan error, 1)
		go func() {
			err := writeChanges(w, line, changes)
			written <- err
			w.CloseWithError(err)
		}()
		err = try.post(path, r, &outcome)
		r.Close()
		writeErr := <-written
		if source, ok := errors.AsType[sourceError](writeErr); ok {
			return source.error
		}
		if retry, ok := errors.AsType[*RetryError](err); ok && writeErr == nil && retry.Proposed && !request.DryRun {
			c.inDoubt.Store(request.ID, true)
		}
		return err
	})
	if _, decided := errors.AsType[Decided](err); err == nil || decided {
		c.inDoubt.Delete(request.ID)
	} else if _, doubt := c.inDoubt.Load(request.ID); doubt && !errors.Is(err, ErrIncomplete) {
		err = fail.As(fail.ErrUnknownOutcome, "the publish may or may not have been saved: %v", err)
	}
	return outcome, err
}

// A sourceError came from the changes, not from the connection.
type sourceError struct{ error }

// writeChanges writes the request's line and the changes. A stream that fails
// midway never gets HTTP's closing chunk, so the origin can't take it for whole.
func writeChanges(to io.Writer, line []byte, changes iter.Seq2[manifest.Change, error]) error {
	w := bufio.NewWriterSize(to, 64<<10)
	_, _ = w.Write(append(line, '\n')) // Flush reports it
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

// HandlePublish serves [Client.Publish]. The function gets the changes still
// encoded, for [manifest.ReadChange].
func HandlePublish(mux *http.ServeMux, serve func(ctx context.Context, from Caller, request Request, changes io.Reader) (Outcome, error)) {
	publish := func(r *http.Request, from Caller) (any, error) {
		body := bufio.NewReaderSize(r.Body, maxRequest)
		var request Request
		line, err := body.ReadSlice('\n')
		if err == nil {
			err = json.Unmarshal(line, &request)
		}
		if err != nil {
			return nil, malformed(err)
		}
		return serve(r.Context(), from, request, body)
	}
	handle(mux, publishPath, publish)
	handle(mux, publish2Path, publish)
	handle(mux, publish3Path, publish)
}
