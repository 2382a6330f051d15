package serve

import (
	"errors"
	"net/http"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// patches answers GET /patches.
func (n *noteHandler) patches(w *reply, r *http.Request, _ string) error {
	query, err := wire.ParsePatchQuery(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	ctx, cancel := untilStopping(n.stopping, r)
	defer cancel()
	notes := n.board.AwaitPatches(ctx, query)

	var answer wire.Patches
	var size int64
	for _, p := range notes {
		answer.Notes = append(answer.Notes, p.Note)
		size += int64(len(p.Note))
	}
	last := notes.Last()
	withObjects := query.TakesObjectsOf(last.Patch)
	if withObjects {
		size += int64(last.Size)
	}
	release, err := acquireShare(r.Context(), 2*size, n.limits.bodies)
	if err != nil {
		return err
	}
	defer release()
	if withObjects {
		answer.Objects = n.board.PatchObjects(r.Context(), last.Tree)
	}
	return sendPatches(w, answer)
}

// slowPatches answers GET /slow-patches.
func (n *noteHandler) slowPatches(w *reply, r *http.Request, _ string) error {
	query, err := wire.ParsePatchQuery(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	ctx, cancel := untilStopping(n.stopping, r)
	defer cancel()
	notes, err := n.board.SlowPatches(ctx, query)
	if errors.Is(err, fail.ErrNotFound) {
		return refusal{http.StatusNotFound, err.Error()}
	}
	if err != nil {
		return unavailable{err}
	}
	var answer wire.Patches
	for _, p := range notes {
		answer.Notes = append(answer.Notes, p.Note)
	}
	return sendPatches(w, answer)
}

func sendPatches(w *reply, answer wire.Patches) error {
	body, err := answer.Encode()
	if err != nil {
		return err
	}
	w.speakProtocol()
	_, err = w.Write(body)
	return err
}
