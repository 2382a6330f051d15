package serve

import (
	"context"
	"errors"
	"net/http"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

// The shredHandler gives mirrors' lanes to the hub.
type shredHandler struct {
	hub      *feed.Hub // or nil
	board    *bulletin.Board
	gate     *objectGate
	limits   *limits
	stopping context.Context
}

var errNoShreds = refusal{http.StatusNotFound, "this server pushes no shreds"}

// lane answers GET /shreds with an endless stream of frames.
func (h *shredHandler) lane(w *reply, r *http.Request, _ string) error {
	if h.hub == nil || !h.hub.Fed() {
		return errNoShreds
	}
	asked, err := wire.ParseSubscription(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	ctx, cancel := untilStopping(h.stopping, r)
	defer cancel()
	w.speakProtocol()
	w.last = true
	if r.Method == http.MethodHead {
		return nil
	}
	// Shreds don't say which objects they hold, so any new order cuts off those in the socket.
	orders := h.board.State().Takedowns.Serial
	w.sendWhile(func() bool { return h.board.State().Takedowns.Serial == orders })
	return h.hub.Serve(ctx, asked, func(frames []byte) error {
		if err := errors.Join(h.gate.silenced(), h.gate.closed()); err != nil {
			return unavailable{err}
		}
		if _, err := w.Write(frames); err != nil {
			return err
		}
		err := w.flush()
		if w.conn != nil {
			w.conn.AwaitSent()
		}
		return err
	})
}

// more answers POST /more-shreds.
func (h *shredHandler) more(w *reply, r *http.Request, _ string) error {
	if h.hub == nil {
		return errNoShreds
	}
	body, release, err := h.limits.readBody(w, r, wire.MaxAskBytes)
	if err != nil {
		return err
	}
	defer release()
	ask, err := wire.ParseAsk(r.URL.Query(), body)
	if err != nil {
		return badRequest(err)
	}
	h.hub.Ask(ask)
	w.speakProtocol()
	return w.send(octetStream, nil)
}
