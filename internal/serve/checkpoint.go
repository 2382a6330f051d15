package serve

import (
	"net/http"
	"strconv"

	"github.com/harborline/slipway/internal/format/checkpoint"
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

func (n *noteHandler) checkpointAfter(w *reply, _ *http.Request, number string) error {
	after, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return refusal{http.StatusBadRequest, "give a checkpoint's number, or 0 for all of it"}
	}
	return n.sendCheckpoint(w, n.board.State().Checkpoint, after)
}

func (n *noteHandler) displaced(w *reply, _ *http.Request, _ string) error {
	return n.sendCheckpoint(w, n.board.State().Displaced.Last(), 0)
}

func sendCheckpointNote(w *reply, c *checkpoint.Checkpoint) error {
	if c == nil {
		return errNoCheckpoint
	}
	return w.send(plainText, c.Signed().Note)
}

// sendCheckpoint streams, so that a slow reader holds no copy. Anyone may ask for
// the whole megabyte, so it counts as reading and doesn't go ahead of relaying.
func (n *noteHandler) sendCheckpoint(w *reply, c *checkpoint.Checkpoint, after uint64) error {
	if err := n.gate.silenced(); err != nil {
		return unavailable{err}
	}
	if c == nil {
		return errNoCheckpoint
	}
	w.Header()["Content-Type"] = octetStream
	return c.Write(w, after)
}
