package serve

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	maxWatermarks = 16384 // about 2 MB
	passOnTimeout = 3 * time.Second
)

// watermarkHandler remembers the watermark of each mirror that reports one. It keeps them
// only in memory, since a server that has been down may have missed a report.
// A mirror that nobody remembers merely waits longer after a reboot.
type watermarkHandler struct {
	node Node

	mu   sync.Mutex
	byID map[string]wire.Watermark
}

func (h *watermarkHandler) report(w *reply, r *http.Request, _ string) error {
	ids, reported, err := wire.ParseWatermark(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	if to := r.URL.Query().Get("to"); to != "" {
		return h.passOn(w, r, to, ids, reported)
	}
	var highest wire.Watermark
	for _, id := range ids {
		highest = highest.Later(h.raise(id, reported))
	}
	return w.sendJSON(r, highest)
}

// A Messenger is a [Node] that passes on watermarks for mirrors that can't reach a witness themselves.
type Messenger interface {
	// Witness returns the origin node or listed relay at that URL, or nil if there is none.
	Witness(url string) *wire.Client
}

func (h *watermarkHandler) passOn(w *reply, r *http.Request, to string, ids []string, reported wire.Watermark) error {
	var witness *wire.Client
	if node, ok := h.node.(Messenger); ok {
		witness = node.Witness(to)
	}
	if witness == nil {
		return badRequest(errors.New("only a mirror passes on a watermark, and only to an origin node or a listed relay"))
	}
	ctx, cancel := context.WithTimeout(r.Context(), passOnTimeout)
	defer cancel()
	highest, err := witness.ReportWatermark(ctx, ids, reported)
	if err != nil {
		return unavailable{errors.New("the witness didn't answer")}
	}
	return w.sendJSON(r, highest)
}

// raise takes a report, and returns the highest under that name.
func (h *watermarkHandler) raise(id string, reported wire.Watermark) wire.Watermark {
	h.mu.Lock()
	defer h.mu.Unlock()
	highest, known := h.byID[id]
	if highest.Later(reported) == highest {
		return highest
	}
	if !known && len(h.byID) >= maxWatermarks {
		for other := range h.byID { // any one: the oldest are of mirrors that are off, and need theirs most
			delete(h.byID, other)
			break
		}
	}
	h.byID[strings.Clone(id)] = reported // or it would keep the whole query alive
	return reported
}
