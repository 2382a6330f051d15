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

	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/serve/uplink"
)

const (
	// bodyStep is how much of a request's body must come in each [conns.ReadPatience].
	bodyStep = 4 << 10
	// maxAwaitsEach is how many objects one request waits for at a time.
	maxAwaitsEach = 1024
)

// maxPages is how many status pages may be built or sent at a time.
const maxPages = 16

// limits are the resources that all requests share. On the smallest mirror, content in hand
// takes at most 34 MiB beyond a 16 KiB buffer for each response, requests 20 MiB, and
// announcements and lists 12 MiB.
type limits struct {
	scale int64 // see [size]

	memory     *semaphore.Weighted // bytes of content being sent
	smallFiles *semaphore.Weighted // bytes of small files being sent, but for the smallest
	buffers    *semaphore.Weighted // pooled buffers that responses may hold while they write
	misses     *semaphore.Weighted // nodes and files being read for the cache
	pages      *conns.Pool         // status pages being built or sent
	bodies     *conns.Pool         // bytes of large request bodies
	awaits     *semaphore.Weighted // objects that requests wait for, at about 160 bytes each
	gzippers   *semaphore.Weighted // each takes about a MiB, and can fill a core
	scans      *conns.Pool         // searches through all retained versions, and counts of wide listings
	// loads are objects being read, before they count against memory. Each class
	// has its own, so that relaying never queues for the disk behind readers.
	loads [uplink.Classes]*semaphore.Weighted

	nodeSets *sharedBodies // that follow announcements
	lists    *sharedBodies // of mirrors
	fleets   *sharedBodies // views of the fleet

	writing atomic.Int64 // responses that have a buffer
}

func newLimits(s size) *limits {
	scale := s.scale
	l := &limits{
		scale:      scale,
		memory:     semaphore.NewWeighted(scale * 8 << 20),
		smallFiles: semaphore.NewWeighted(scale * 2 << 20),
		buffers:    semaphore.NewWeighted(scale * 32),
		misses:     semaphore.NewWeighted(32),
		pages:      conns.NewPool(maxPages),
		bodies:     conns.NewPool(scale * 16 << 20),
		awaits:     semaphore.NewWeighted(scale * 32 << 10),
		gzippers:   semaphore.NewWeighted(int64(min(2*runtime.GOMAXPROCS(0), 8))),
		scans:      conns.NewPool(2),
		nodeSets:   newSharedBodies(int(scale) * 8 << 20),
		fleets:     newSharedBodies(int(scale) << 20),
		lists:      newSharedBodies(int(scale) * 4 << 20),
	}
	for class := range l.loads {
		l.loads[class] = semaphore.NewWeighted(scale * 8)
	}
	return l
}

// spare takes some of a resource that makes a response cheaper, if it is free.
// Among very many responses it would help only a few, and their buffers need the memory.
func (l *limits) spare(resource *semaphore.Weighted, n int64) bool {
	return l.writing.Load() <= l.scale*256 && resource.TryAcquire(n)
}

var errBusy = unavailable{errors.New("the server is busy")}

// acquireShare takes n of a pool for a request, or refuses that.
func acquireShare(ctx context.Context, n int64, pool *conns.Pool) (release func(), err error) {
	release, ok := pool.AcquireShare(ctx, n)
	if !ok {
		return nil, errBusy
	}
	return release, nil
}

// acquirePage takes one of the few places for a reply that is built for its request.
func (l *limits) acquirePage(ctx context.Context) (release func(), err error) {
	return acquireShare(ctx, 1, l.pages)
}

// acquireScan takes one of the few places for long work that sends nothing meanwhile.
func (l *limits) acquireScan(ctx context.Context) (release func(), err error) {
	return acquireShare(ctx, 1, l.scans)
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
		release, err = acquireShare(r.Context(), cost, l.bodies)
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
		_ = control.SetReadDeadline(time.Now().Add(conns.ReadPatience)) // a dead connection fails the read
		if _, err := io.CopyN(into, r.Body, min(left, bodyStep)); err != nil {
			return badRequest(fmt.Errorf("read the body: %w", err))
		}
	}
	return nil
}
