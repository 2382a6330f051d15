package serve

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/object"
)

const (
	maxHeaderBytes = 32 << 10
	// readPatience is the time allowed for a request's head, and for each
	// bodyStep of its body.
	readPatience = 20 * time.Second
	bodyStep     = 4 << 10
	// idlePatience is how long a connection is kept between requests. It is above
	// the usual 90 s of clients, so that they hang up first.
	idlePatience = 2 * time.Minute
	// writePatience is how long a client may take nothing of a response, and
	// writeCheck how long while connections are running out.
	writePatience = time.Minute
	writeCheck    = 5 * time.Second
	// maxAwaitsEach is how many objects one request waits for at a time.
	maxAwaitsEach = 256
)

// limits are the resources that all requests share. With a mirror's 2,048
// connections, content in hand takes at most 44 MiB beyond a
// 16 KiB buffer each, and request bodies 16 MiB.
type limits struct {
	memory      *semaphore.Weighted // bytes of content being sent
	smallFiles  *semaphore.Weighted // bytes of small files being sent, but for the smallest
	buffers     *semaphore.Weighted // pooled buffers that batches may hold while they write
	loads       *semaphore.Weighted // objects being read, before they count against memory
	misses      *semaphore.Weighted // nodes and files being read for the cache
	downloads   *semaphore.Weighted // of large files, which leave connections for all else
	pages       *semaphore.Weighted // status pages being built or sent
	bodies      *semaphore.Weighted // bytes of requests
	awaits      *semaphore.Weighted // goroutines waiting for an object
	earlyChunks *semaphore.Weighted // chunks read ahead
	gzippers    *semaphore.Weighted // each takes about a MiB, and can fill a core

	maxConnections int64
	connections    atomic.Int64
	writing        atomic.Int64 // responses that have a buffer
}

func newLimits(connections int) *limits {
	n := int64(connections)
	return &limits{
		memory:         semaphore.NewWeighted(n * 4 << 10),
		smallFiles:     semaphore.NewWeighted(n * 4 << 10),
		buffers:        semaphore.NewWeighted(n / 64),
		loads:          semaphore.NewWeighted(8),
		misses:         semaphore.NewWeighted(32),
		downloads:      semaphore.NewWeighted(n / 2),
		pages:          semaphore.NewWeighted(16),
		bodies:         semaphore.NewWeighted(max(n*8<<10, 4*object.MaxSize)),
		awaits:         semaphore.NewWeighted(2 * n),
		earlyChunks:    semaphore.NewWeighted(4 * readAhead),
		gzippers:       semaphore.NewWeighted(int64(min(2*runtime.GOMAXPROCS(0), 8))),
		maxConnections: n,
	}
}

// crowded reports whether connections are running out.
func (l *limits) crowded() bool { return l.connections.Load() > l.maxConnections*7/8 }

var errBusy = unavailable{errors.New("the server is busy")}

// headCost returns what a request's head counts against limits.bodies while it is
// answered, which for nearly all is nothing.
func headCost(r *http.Request) int64 {
	const perField = 64
	size := 2 * len(r.RequestURI) // raw and decoded
	for name, values := range r.Header {
		for _, value := range values {
			size += perField + len(name) + len(value)
		}
	}
	return int64(max(0, 2*(size-bodyStep))) // reading it left as much garbage
}

// readBody returns a request's body, which counts against the server's memory
// until release.
func (l *limits) readBody(w *reply, r *http.Request, limit int) (body []byte, release func(), err error) {
	if err := checkLength(r, limit); err != nil {
		return nil, nil, err
	}
	// A body is held twice, raw and parsed. Most are small and never queue.
	cost := 2 * max(0, r.ContentLength-bodyStep)
	if cost > 0 {
		ctx, cancel := context.WithTimeout(r.Context(), writeCheck)
		defer cancel()
		if l.bodies.Acquire(ctx, cost) != nil {
			return nil, nil, errBusy
		}
	}
	release = func() { l.bodies.Release(cost) }
	into := bytes.NewBuffer(make([]byte, 0, r.ContentLength+bytes.MinRead))
	if err := copyBody(into, w, r); err != nil {
		release()
		return nil, nil, err
	}
	return into.Bytes(), release, nil
}

func checkLength(r *http.Request, limit int) error {
	switch {
	case r.ContentLength < 0:
		return refusal{http.StatusLengthRequired, "the request needs a Content-Length"}
	case r.ContentLength > int64(limit):
		return refusal{http.StatusRequestEntityTooLarge, fmt.Sprintf("the body may have at most %d bytes", limit)}
	}
	return nil
}

// copyBody reads a request's body for as long as it keeps coming.
func copyBody(into io.Writer, w *reply, r *http.Request) error {
	control := http.NewResponseController(w.ResponseWriter)
	for left := r.ContentLength; left > 0; left -= bodyStep {
		_ = control.SetReadDeadline(time.Now().Add(readPatience)) // a dead connection fails the read
		if _, err := io.CopyN(into, r.Body, min(left, bodyStep)); err != nil {
			return badRequest(fmt.Errorf("read the body: %w", err))
		}
	}
	return nil
}
