package control

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
)

const (
	// A node that is working on a call sends an interim response this often,
	// so that a client can tell a slow leader from a dead one.
	keepAliveEvery = 400 * time.Millisecond
	// progressHeader, on interim responses, changes while the work advances.
	progressHeader = "Slipway-Progress"
	// bodyStall is how long a request's body may stop arriving.
	bodyStall = time.Minute
	// maxPublisherMessage takes the place of MaxMessage for a publisher. Its calls name
	// an ID or two, and a thousand of them may be arriving at once.
	maxPublisherMessage = 16 << 10
)

// A Caller is the other end of a call.
type Caller struct {
	credential.Identity
	// Progress counts work done for the call. The client's timeout runs only
	// while it stands still.
	Progress *atomic.Uint64

	term *atomic.Pointer[context.Context]
	body *watchedBody
	// startReply begins a successful reply that the call writes itself. If the call then fails, the connection is cut.
	startReply func() io.Writer
}

// SendsOnlyWhile asks allowed every askAgainEvery for as long as the body goes on, and ends
// the call with its error. It must not be called while the body is being read.
func (c Caller) SendsOnlyWhile(allowed func() error) {
	c.body.allowed = allowed
	c.body.asked = time.Now()
}

const askAgainEvery = time.Minute

// WaitsOnlyDuring stops the call's keep-alives once term ends. The caller then times out and
// looks for the new leader, even if this call is stuck on a disk.
func (c Caller) WaitsOnlyDuring(term context.Context) { c.term.Store(&term) }

// Handle serves the call on mux.
func (c Call[In, Out]) Handle(mux *http.ServeMux, serve func(context.Context, Caller, In) (Out, error)) {
	handle(mux, string(c), func(r *http.Request, from Caller) (any, error) {
		var in In
		limit := int64(MaxMessage)
		if from.Role == credential.Publisher {
			limit = maxPublisherMessage
		}
		if err := json.NewDecoder(io.LimitReader(r.Body, limit)).Decode(&in); err != nil {
			return nil, malformed(err)
		}
		// The server notices a client's departure only once the body is drained.
		if _, err := io.CopyN(io.Discard, r.Body, MaxMessage); err != io.EOF { //nolint:errorlint // CopyN returns it bare
			return nil, fail.As(fail.ErrUsage, "malformed request: data after its end")
		}
		return serve(r.Context(), from, in)
	})
}

func malformed(err error) error { return fail.As(fail.ErrUsage, "malformed request: %v", err) }

// handle runs serve, sending keep-alives meanwhile, and replies with its result as JSON.
func handle(mux *http.ServeMux, path string, serve func(*http.Request, Caller) (any, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		from := Caller{Identity: callerOf(r), Progress: new(atomic.Uint64), term: new(atomic.Pointer[context.Context])}
		r = r.WithContext(r.Context()) // a copy, whose body may be replaced
		from.body = &watchedBody{ReadCloser: r.Body, conn: http.NewResponseController(w), progress: from.Progress}
		r.Body = from.body
		stop := sync.OnceFunc(startKeepAlives(w, from))
		started := false
		from.startReply = func() io.Writer {
			stop()
			started = true
			w.Header().Set("Content-Type", "application/json") // or a follower wouldn't pass it on
			return watchedReply{w}
		}
		reply, err := serve(r, from)
		stop()
		if started {
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			return
		}
		if refusal := from.body.refusal.Load(); err != nil && refusal != nil {
			err = *refusal // whatever the body's reader has made of it
		} else if err != nil && r.Context().Err() != nil {
			err = &RetryError{Reason: "the node is stopping", Proposed: true}
		}
		Reply(w, reply, err)
	})
}

// Reply ends a call with its result, or with err if that is not nil.
func Reply(w http.ResponseWriter, result any, err error) {
	status := http.StatusOK
	if err != nil {
		result, status = Describe(err)
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(result) // a client that is gone will ask again
}

func startKeepAlives(w http.ResponseWriter, to Caller) (stop func()) {
	quit := make(chan struct{})
	go func() {
		ticker := time.NewTicker(keepAliveEvery)
		defer ticker.Stop()
		for {
			select {
			case <-quit:
				return
			case <-ticker.C:
				if term := to.term.Load(); term != nil && (*term).Err() != nil {
					continue
				}
				w.Header().Set(progressHeader, strconv.FormatUint(to.Progress.Load(), 10))
				w.WriteHeader(http.StatusProcessing)
			}
		}
	}()
	return func() { quit <- struct{}{} }
}

// A watchedReply fails if its reader stops taking it.
type watchedReply struct{ http.ResponseWriter }

func (w watchedReply) Write(p []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(bodyStall)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

// A watchedBody fails if it stops arriving, however long it has run, or its sender is no longer allowed.
type watchedBody struct {
	io.ReadCloser
	conn     *http.ResponseController
	progress *atomic.Uint64
	allowed  func() error
	asked    time.Time
	refusal  atomic.Pointer[error] // from allowed
}

func (b *watchedBody) Read(p []byte) (int, error) {
	if err := b.conn.SetReadDeadline(time.Now().Add(bodyStall)); err != nil {
		return 0, err
	}
	n, err := b.ReadCloser.Read(p)
	if b.allowed != nil && n > 0 && time.Since(b.asked) >= askAgainEvery {
		b.asked = time.Now()
		if refusal := b.allowed(); refusal != nil {
			b.refusal.Store(&refusal)
			return 0, refusal
		}
	}
	b.progress.Add(uint64(n))
	if err == io.EOF { // the server now reads only to notice a closed connection
		_ = b.conn.SetReadDeadline(time.Time{})
	}
	return n, err
}
