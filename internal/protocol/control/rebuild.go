package control

import (
	"context"

	"github.com/harborline/slipway/internal/format/object"
)

// Rebuild serves [Client.Rebuild].
const Rebuild Call[RebuildOrder, None] = "/v1/rebuild"

// A RebuildOrder names a patch that a request has uploaded.
type RebuildOrder struct {
	Request string    `json:"request"`
	Patch   object.ID `json:"patch"` // its tree: see package delta
}

// Rebuild has the origin apply a patch, and keep the objects as if the request
// had uploaded them. It is only a shortcut, so a failure does no harm.
func (c *Client) Rebuild(ctx context.Context, order RebuildOrder) error {
	_, err := Rebuild.Do(ctx, c, order)
	return err
}
