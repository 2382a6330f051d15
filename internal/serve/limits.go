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
	"golang.org/x/sys/unix"
)

const (
	maxHeaderBytes = 32 << 10
	// readPatience is the time allowed for a request's head, and for each
	// bodyStep of its body.
	readPatience = 20 * time.Second
	bodyStep     = 4 << 10
	// idlePatience is how long a connection is kept between requests while there
	// is room. Mirrors keep theirs ready from one publish to the next.
	idlePatience = 15 * time.Minute
	// writePatience is how long a client may take nothing of a response, and
	// writeCheck how long while connections are running out.
	writePatience = time.Minute
	writeCheck    = 5 * time.Second
	// maxAwaitsEach is how many objects one request waits for at a time.
	maxAwaitsEach = 256
)

// A mirror keeps within mirrorFiles open files, or the host's limit if that is
// lower. What its connections leave is for its store's 96 packs, and for its own
// 128 requests, 192 idle connections and streams of offers. An
// origin node leaves half, for its control port too.
const (
	mirrorFiles       = 1024
	originConnections = 8192
)

func defaultConnections(origin bool) int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for a bad argument
	if origin {
		return int(min(files.Cur/2, originConnections))
	}
	return int(min(files.Cur, mirrorFiles) * 9 / 16)
}

// maxPages is how many status pages may be built or sent at a time.
const maxPages = 16

// limits are the resources that all requests share. On a mirror, content in hand
// takes at most 34 MiB beyond a 16 KiB buffer for each response, requests 20 MiB, and
// announcements and lists 12 MiB.
type limits struct {
	conns *connTable

	memory      *semaphore.Weighted // bytes of content being sent
	smallFiles  *semaphore.Weighted // bytes of small files being sent, but for the smallest
	buffers     *semaphore.Weighted // pooled buffers that batches may hold while they write
	misses      *semaphore.Weighted // nodes and files being read for the cache
	pages       *semaphore.Weighted // status pages being built or sent
	heads       *semaphore.Weighted // bytes of large request heads
	bodies      *semaphore.Weighted // bytes of large request bodies
	awaits      *semaphore.Weighted // goroutines waiting for an object
	earlyChunks *semaphore.Weighted // chunks read ahead
	gzippers    *semaphore.Weighted // each takes about a MiB, and can fill a core
	scans       *semaphore.Weighted // searches through all retained versions, and counts of wide listings
	// loads are objects being read, before they count against memory. Each class
	// has its own, so that relaying never queues for the disk behind readers.
	loads [trafficClasses]*semaphore.Weighted

	nodeSets *sharedBodies // that follow announcements
	lists    *sharedBodies // of mirrors

	writing atomic.Int64 // responses that have a buffer
}

func newLimits(connections int, origin bool) *limits {
	scale := int64(1)
	if origin {
		scale = 4
	}
	bodies := scale * 16 << 20
	l := &limits{
		conns:       newConnTable(connections, bodies/2),
		memory:      semaphore.NewWeighted(scale * 8 << 20),
		smallFiles:  semaphore.NewWeighted(scale * 2 << 20),
		buffers:     semaphore.NewWeighted(scale * 32),
		misses:      semaphore.NewWeighted(32),
		pages:       semaphore.NewWeighted(maxPages),
		heads:       semaphore.NewWeighted(scale * 4 << 20),
		bodies:      semaphore.NewWeighted(bodies),
		awaits:      semaphore.NewWeighted(scale * 4096),
		earlyChunks: semaphore.NewWeighted(4 * readAhead),
		gzippers:    semaphore.NewWeighted(int64(min(2*runtime.GOMAXPROCS(0), 8))),
		scans:       semaphore.NewWeighted(2),
		nodeSets:    newSharedBodies(int(scale) * 8 << 20),
		lists:       newSharedBodies(int(scale) * 4 << 20),
	}
	for class := range l.loads {
		l.loads[class] = semaphore.NewWeighted(8)
	}
	return l
}

var errBusy = unavailable{errors.New("the server is busy")}

// acquireShare takes n of a resource, and n of the share of it that the request's
// host may hold. It waits a little for them.
func acquireShare(ctx context.Context, n int64, all *semaphore.Weighted, shareOf func(*host) *semaphore.Weighted) (release func(), err error) {
	pools := []*semaphore.Weighted{all}
	if c := connOf(ctx); c != nil {
		pools = []*semaphore.Weighted{shareOf(c.sending.host), all}
	}
	ctx, cancel := context.WithTimeout(ctx, writeCheck)
	defer cancel()
	var held []*semaphore.Weighted
	release = func() {
		for _, pool := range held {
			pool.Release(n)
		}
	}
	for _, pool := range pools {
		if pool.Acquire(ctx, n) != nil {
			release()
			return nil, errBusy
		}
		held = append(held, pool)
	}
	return release, nil
}

// acquirePage takes one of the few places for a reply that is built for its request.
func (l *limits) acquirePage(ctx context.Context) (release func(), err error) {
	return acquireShare(ctx, 1, l.pages, func(h *host) *semaphore.Weighted { return h.pages })
}

// acquireScan takes one of the few places for long work that sends nothing meanwhile.
func (l *limits) acquireScan(ctx context.Context) (release func(), err error) {
	return acquireShare(ctx, 1, l.scans, func(h *host) *semaphore.Weighted { return h.scans })
}

// readBody returns a request's body, which counts against the server's memory
// until release.
func (l *limits) readBody(w *reply, r *http.Request, limit int) (body []byte, release func(), err error) {
	if err := checkLength(r, limit); err != nil {
		return nil, nil, err
	}
	// A body is held twice, raw and parsed. Most are small and never queue.
	release = func() {}
	if cost := 2 * (r.ContentLength - bodyStep); cost > 0 {
		release, err = acquireShare(r.Context(), cost, l.bodies, func(h *host) *semaphore.Weighted { return h.bodies })
		if err != nil {
			return nil, nil, err
		}
	}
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
