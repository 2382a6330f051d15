package serve

import (
	"net/http"
	"strings"
	"sync"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// maxWatermarks take about 2 MB.
const maxWatermarks = 16384

// watermarkHandler remembers the watermark of each mirror that reports one. It keeps them
// only in memory, since a server that has been down may have missed a report.
// A mirror that nobody remembers merely waits longer after a reboot.
type watermarkHandler struct {
	mu   sync.Mutex
	byID map[string]wire.Watermark
}

func (h *watermarkHandler) report(w *reply, r *http.Request, _ string) error {
	ids, reported, err := wire.ParseWatermark(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	var highest wire.Watermark
	for _, id := range ids {
		highest = highest.Later(h.raise(id, reported))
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
