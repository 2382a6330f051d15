package serve

import (
	"errors"
	"net/http"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// takeFence answers a POST to [wire.PathFence]. Anyone may bring the list, since the root key has signed it.
func (n *noteHandler) takeFence(w *reply, r *http.Request, _ string) error {
	if n.onFence == nil {
		return refusal{http.StatusNotFound, "only a mirror takes a key list"}
	}
	note, release, err := n.limits.readBody(w, r, trust.MaxKeyListNote)
	if err != nil {
		return err
	}
	defer release()
	if _, err := n.board.Chain().OpenKeyList(note); err != nil {
		return badRequest(err)
	}
	if err := n.onFence(note); err != nil {
		return unavailable{err}
	}
	return w.send(plainText, nil)
}

// takeWarrants answers [wire.PathWarrants].
func (n *noteHandler) takeWarrants(w *reply, r *http.Request, _ string) error {
	if n.onWarrants == nil {
		return refusal{http.StatusNotFound, "only the origin takes a checkpoint"}
	}
	data, release, err := n.limits.readBody(w, r, checkpoint.MaxSize)
	if err != nil {
		return err
	}
	defer release()
	switch err := n.onWarrants(r.Context(), data); {
	case errors.Is(err, fail.ErrCorrupt):
		return badRequest(err)
	case err != nil:
		return unavailable{err}
	}
	return w.send(plainText, nil)
}

// rootsBefore answers [wire.PathRootsBefore].
func (n *noteHandler) rootsBefore(w *reply, r *http.Request, number string) error {
	before, err := parseNumber(number)
	if err != nil {
		return err
	}
	notes := [][]byte{}
	for _, root := range n.store.VersionsBefore(before, wire.MaxRoots) {
		notes = append(notes, root.Note)
	}
	return w.sendJSON(r, notes)
}
