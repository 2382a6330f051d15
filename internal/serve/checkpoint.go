package serve

import (
	"net/http"
	"strconv"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/wire"
)

var errNoCheckpoint = refusal{http.StatusNotFound, "this server has no such checkpoint"}

func (n *noteHandler) checkpointNote(w *reply, r *http.Request, _ string) error {
	if r.URL.Query().Has("saved") {
		return sendCheckpointNote(w, n.board.SavedCheckpoint())
	}
	return sendCheckpointNote(w, n.board.State().Checkpoint)
}

func (n *noteHandler) displacedNote(w *reply, _ *http.Request, _ string) error {
	return sendCheckpointNote(w, n.board.State().Displaced.Last())
}

func (n *noteHandler) checkpointAfter(w *reply, r *http.Request, number string) error {
	after, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return refusal{http.StatusBadRequest, "give a checkpoint's number, or 0 for all of it"}
	}
	return n.sendCheckpoint(w, n.board.State().Checkpoint, after, wire.ParseCut(r.URL.Query()))
}

func (n *noteHandler) displaced(w *reply, _ *http.Request, _ string) error {
	return n.sendCheckpoint(w, n.board.State().Displaced.Last(), 0, checkpoint.Cut{})
}

func sendCheckpointNote(w *reply, c *checkpoint.Checkpoint) error {
	if c == nil {
		return errNoCheckpoint
	}
	return w.send(plainText, c.Signed().Note)
}

// sendCheckpoint streams, so that a slow reader holds no copy. Anyone may ask for
// all of its megabytes, so it counts as reading and doesn't go ahead of relaying.
func (n *noteHandler) sendCheckpoint(w *reply, c *checkpoint.Checkpoint, after uint64, cut checkpoint.Cut) error {
	if err := n.gate.silenced(); err != nil {
		return unavailable{err}
	}
	if c == nil {
		return errNoCheckpoint
	}
	w.Header()["Content-Type"] = octetStream
	return c.WriteFrom(w, after, cut)
}
