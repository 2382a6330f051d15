package pool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// A mirror in use is sampled every sampleGap, or less often if the whole fleet would take over samplesASecond.
	sampleGap      = 5 * time.Second
	samplesASecond = 5
	// complaintGap is the least time between samples that readers' retries cause.
	complaintGap = time.Second
	// A sample is one chunk. It must come within sampleWithin, and a second for each crawl bytes.
	sampleWithin = 2 * time.Second
	crawl        = 64 << 10
	// A mirror that fails is tried again after a time that doubles from sampleGap to longestBan. Wrong bytes get that at once.
	longestBan = 10 * time.Minute
)

var (
	errWrongBytes   = errors.New("it gave wrong bytes")
	errInconclusive = errors.New("the sample shows nothing")
)

// A sampler fetches parts of what readers are sent for, as they would. A mirror whose last sample failed gets no readers.
type sampler struct {
	mirror  *Mirror
	failure atomic.Pointer[error]

	mu        sync.Mutex
	running   bool
	last, due time.Time
	ban       time.Duration
}

func (s *sampler) failing() bool { return s.failure.Load() != nil }

// admit reports whether a reader may be sent for a download, and samples that if it is time.
func (s *sampler) admit(h Holder, d Download) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.running && d.File.Size > 0 && !time.Now().Before(s.due) {
		s.running = true
		go s.run(h, d)
	}
	return !s.failing()
}

func (s *sampler) run(h Holder, d Download) { s.record(s.take(s.mirror.pool.running, h, d)) }

// Complain samples a download that a reader seems to have failed to get.
func (h Holder) Complain(d Download) {
	s := &h.samples
	s.mu.Lock()
	if !s.failing() && time.Since(s.last) >= complaintGap {
		s.due = time.Time{}
	}
	s.mu.Unlock()
	s.admit(h, d)
}

func (s *sampler) record(err error) {
	pool := s.mirror.pool
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running, s.last = false, time.Now()
	wait := max(sampleGap, time.Duration(len(pool.members.Load().all))*time.Second/samplesASecond)
	switch {
	case errors.Is(err, errInconclusive), pool.running.Err() != nil:
	case err == nil:
		s.ban /= 2
		s.failure.Store(nil)
	default:
		if s.ban = min(max(2*s.ban, sampleGap), longestBan); errors.Is(err, errWrongBytes) {
			s.ban = longestBan
		}
		wait = s.ban
		if s.failure.Swap(&err) == nil {
			pool.Logger.Warn("a mirror failed a sample, and gets no readers until it passes one", "mirror", s.mirror.Name, "cause", err)
		}
	}
	s.due = s.last.Add(wait)
}

func (s *sampler) take(ctx context.Context, h Holder, d Download) error {
	pool := s.mirror.pool
	var chunk manifest.Chunk
	var err error
	for chunk, err = range manifest.Chunks(ctx, pool.Manifests.Tree(d.Root).Nodes, d.File, rand.Uint64N(d.File.Size)) {
		break
	}
	if err != nil {
		return errInconclusive
	}
	patience := sampleWithin + time.Duration(chunk.Size)*time.Second/crawl
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	got, err := s.fetch(ctx, h.Link(d.Path), chunk)
	_, ordered := pool.Reader.KnownTakedowns().Latest(d.File.Sum)
	switch {
	case err == nil && object.Sum(got) == chunk.ID:
		return nil
	case ordered:
		return errInconclusive
	case err == nil:
		err = errWrongBytes
	case ctx.Err() != nil:
		err = fmt.Errorf("it took over %v for %d bytes", patience.Round(time.Second), chunk.Size)
	}
	return fmt.Errorf("%w, of %q in version %d", err, d.Path, h.Version)
}

func (s *sampler) fetch(ctx context.Context, url string, chunk manifest.Chunk) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", chunk.Offset, chunk.Offset+chunk.Size-1))
	response, err := s.mirror.remote.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusOK && chunk.Offset > 0: // a CDN may ignore the range
		return nil, errInconclusive
	case response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPartialContent:
		return nil, fmt.Errorf("it answered %s", response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, int64(chunk.Size)))
}
