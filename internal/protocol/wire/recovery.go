package wire

import (
	"context"
	"encoding/json"
	"io"
	"strconv"

	"github.com/harborline/slipway/internal/format/checkpoint"
)

const (
	// PathFence takes the key list of a recovery, by POST. A mirror passes that on to the origin nodes that it has replaced.
	PathFence = PathKeyList + "fence"
	// PathWarrants takes a whole checkpoint of a retired key, by POST. The origin's leader puts its warrants into force.
	PathWarrants = PathKeyList + "warrants"
	// PathRootsBefore takes a number, and gives up to MaxRoots of the signed roots that a server holds below that, from the
	// newest down, as a JSON array of base64. It includes those that a recovery has abandoned.
	PathRootsBefore = PathRoot + "before/"
	// MaxRoots keeps that reply small, though a root may have a message of 4 KiB.
	MaxRoots = 64
)

// Fence shows a mirror the key list of a recovery.
func (c *Client) Fence(ctx context.Context, keyList []byte) error {
	return c.do(ctx, request{path: PathFence, body: keyList}, func(io.Reader) error { return nil })
}

// ShowWarrants gives the origin's leader a checkpoint that may have warrants which it lacks.
func (c *Client) ShowWarrants(ctx context.Context, held *checkpoint.Checkpoint) error {
	return c.do(ctx, request{path: PathWarrants, body: held.Encode(0)}, func(io.Reader) error { return nil })
}

// RootsBefore returns the notes at [PathRootsBefore], unverified.
func (c *Client) RootsBefore(ctx context.Context, version uint64) (notes [][]byte, _ error) {
	const limit = 2 << 20
	data, err := c.documentWithin(ctx, request{path: PathRootsBefore + strconv.FormatUint(version, 10)}, limit)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(data, &notes)
	return notes, err
}
