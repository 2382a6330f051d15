package serve

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/wire"
)

func (s *Server) takedowns(w *reply, r *http.Request, _ string) error {
	note := s.Board.State().Takedowns.Note
	if note == nil {
		return refusal{http.StatusNotFound, "this server knows of no takedown"}
	}
	return s.sendText(w, r, plainText, note)
}

// mentionTakedowns tells every client of the orders, since one with a file in its
// own cache would never ask for the bytes.
func (s *Server) mentionTakedowns(h http.Header) {
	if serial := s.Board.State().Takedowns.Serial; serial > 0 {
		h.Set(wire.HeaderTakedowns, strconv.FormatUint(serial, 10))
	}
}

// checkTakedown returns the order in place of the outcome of opening a file, if
// one is in force or has erased it.
func (s *Server) checkTakedown(file manifest.Entry, outcome error) error {
	orders := s.Board.State().Takedowns
	if err := orders.Check(file.Sum); err != nil {
		return err
	}
	if errors.Is(outcome, fail.ErrNotFound) {
		return orders.Explain(file.Sum, file.Stamp, outcome)
	}
	return outcome
}

// forgetTakenDown empties the cache after each erasure, until ctx ends.
func (s *Server) forgetTakenDown(ctx context.Context) {
	for erased := uint64(0); ; {
		state, err := s.Board.Wait(ctx, func(state *bulletin.State) bool { return state.Erased > erased })
		if err != nil {
			return
		}
		erased = state.Erased
		s.cache.clear()
	}
}
