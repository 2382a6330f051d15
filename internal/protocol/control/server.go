package control

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/credential"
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

	term    *atomic.Pointer[context.Context]
	allowed *atomic.Pointer[func() error]
	// startReply begins a successful reply that the call writes itself. If the call then fails, the connection is cut.
	startReply func() io.Writer
}

// LastsOnlyWhile ends the call with allowed's error, within a second of its giving one.
func (c Caller) LastsOnlyWhile(allowed func() error) { c.allowed.Store(&allowed) }

func (c Caller) checkAllowed() error {
	if allowed := c.allowed.Load(); allowed != nil {
		return (*allowed)()
	}
	return nil
}

// WaitsOnlyDuring stops the call's keep-alives once term ends. The caller then times out and
// looks for the new leader, even if this call is stuck on a disk.
func (c Caller) WaitsOnlyDuring(term context.Context) { c.term.Store(&term) }

// Handle serves the call on mux.
func (c Call[In, Out]) Handle(mux *http.ServeMux, serve func(context.Context, Caller, In) (Out, error)) {
	handle(mux, string(c), func(r *http.Request, from Caller) (any, error) {
		var in In
		limit := int64(MaxMessage)
		if from.Role == credential.Publisher && string(c) != string(Fence) {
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
		from.allowed = new(atomic.Pointer[func() error])
		conn := http.NewResponseController(w)
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		r = r.WithContext(ctx) // a copy, whose body may be replaced
		r.Body = &watchedBody{ReadCloser: r.Body, ctx: ctx, conn: conn, progress: from.Progress}
		endWatch := WatchPermission(from.checkAllowed, cancel)
		defer endWatch() //nolint:errcheck // only in case of a panic
		stop := sync.OnceFunc(startKeepAlives(w, from))
		defer stop() // or after a panic they would write to a finished reply
		defer logPanic(path)
		started := false
		from.startReply = func() io.Writer {
			stop()
			started = true
			w.Header().Set("Content-Type", "application/json") // or a follower wouldn't pass it on
			return watchedReply{w, ctx}
		}
		reply, err := serve(r, from)
		stop()
		refusal := endWatch()
		if started {
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			return
		}
		_, undecided := errors.AsType[*RetryError](err) // it may yet land
		if err != nil && refusal != nil && !undecided {
			err = refusal // whatever the call has made of its end
		} else if err != nil && r.Context().Err() != nil {
			err = &RetryError{Reason: "the node is stopping", Proposed: true}
		}
		Reply(w, reply, err)
	})
}

// logPanic is deferred. The server's own log is mostly strangers' failed handshakes, and isn't shown.
func logPanic(path string) {
	cause := recover()
	if cause == nil {
		return
	}
	if cause != http.ErrAbortHandler { //nolint:errorlint // as net/http compares it
		slog.Error("a call has failed on a bug", "call", path, "panic", cause, "stack", string(debug.Stack()))
	}
	panic(http.ErrAbortHandler)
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

// A watchedReply fails if its reader stops taking it, or its call has been ended.
type watchedReply struct {
	http.ResponseWriter
	ctx context.Context
}

func (w watchedReply) Write(p []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(bodyStall)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

// A watchedBody fails if it stops arriving, however long it has run, or its call has been ended.
type watchedBody struct {
	io.ReadCloser
	conn     *http.ResponseController
	progress *atomic.Uint64
	ctx      context.Context
}

func (b *watchedBody) Read(p []byte) (int, error) {
	if err := b.ctx.Err(); err != nil {
		return 0, err
	}
	if err := b.conn.SetReadDeadline(time.Now().Add(bodyStall)); err != nil {
		return 0, err
	}
	n, err := b.ReadCloser.Read(p)
	b.progress.Add(uint64(n))
	if err == io.EOF { // the server now reads only to notice a closed connection
		_ = b.conn.SetReadDeadline(time.Time{})
	}
	return n, err
}
