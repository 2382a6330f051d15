package control

import (
	"context"
	"net/http"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

const leafHintsPath = "/v1/foretell"

// A Leaf is a node at the bottom of a file's chunk list, in its place in the file.
type Leaf struct {
	ID object.ID
	// Before is zero for a file's first leaf, and otherwise the last one's Through.
	Before object.ID
}

// Through names the file's content from its start to the end of this leaf.
func (l Leaf) Through() object.ID { return object.Sum(slices.Concat(l.Before[:], l.ID[:])) }

// HintLeaves tells the origin the order of some uploaded chunks in their files, so that it can
// check the files' hashes while the rest of a request is uploaded. The leaves may come in any
// order. A failure does no harm.
func (c *Client) HintLeaves(ctx context.Context, request string, leaves []Leaf) error {
	for batch := range slices.Chunk(leaves, MaxIDs/2) {
		var ids []object.ID
		for _, leaf := range batch {
			ids = append(ids, leaf.ID, leaf.Before)
		}
		if err := c.do(ctx, withRequest(leafHintsPath, request), fromIDs(ids), &None{}); err != nil {
			return err
		}
	}
	return nil
}

// HandleLeafHints serves [Client.HintLeaves]. The function reads the leaves when it is ready for them.
func HandleLeafHints(mux *http.ServeMux, serve func(ctx context.Context, from Caller, request string, read func() ([]Leaf, error)) error) {
	handle(mux, leafHintsPath, func(r *http.Request, from Caller) (any, error) {
		return None{}, serve(r.Context(), from, r.URL.Query().Get("id"), func() (leaves []Leaf, _ error) {
			ids, err := readIDs(r.Body, 2)
			for pair := range slices.Chunk(ids, 2) {
				leaves = append(leaves, Leaf{ID: pair[0], Before: pair[1]})
			}
			return leaves, err
		})
	})
}
