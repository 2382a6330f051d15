package pool

import (
	"context"
	"net/http"
	"time"

	"github.com/harborline/slipway/internal/serve"
)

// A mirror gets trialWithin to answer a resume, and is taken at its answer for trialLasts.
const (
	trialWithin = time.Second
	trialLasts  = 10 * time.Minute
)

// A resumeTrial is what came of a resume at a mirror's public URL. One of release 0.8.0 doesn't refuse it, nor one behind a cache that drops ranges.
type resumeTrial struct {
	refused bool
	until   time.Time
}

// WholeLink is [Holder.Link] for a new download only.
func (h Holder) WholeLink(path string) string { return h.link(serve.WholeMark, path) }

func (h Holder) refusesResumes(ctx context.Context, d Download) bool {
	if last := h.resumes.Load(); last != nil && time.Now().Before(last.until) {
		return last.refused
	}
	ctx, cancel := context.WithTimeout(ctx, trialWithin)
	defer cancel()
	trial := resumeTrial{until: time.Now().Add(sampleGap)}
	if status, err := h.resume(ctx, d); err == nil && status < http.StatusInternalServerError {
		trial = resumeTrial{status == http.StatusPreconditionFailed, time.Now().Add(trialLasts)}
	}
	h.resumes.Store(&trial)
	return trial.refused
}

func (h Holder) resume(ctx context.Context, d Download) (status int, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, h.WholeLink(d.Path), nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Range", "bytes=1-")
	response, err := h.remote.HTTP.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}
