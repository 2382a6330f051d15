package wire

import (
	"context"
	"encoding/json"
	"io"
	"strconv"
)

const (
	// PathFence takes the key list of a recovery, by POST. A mirror passes that on to the origin nodes that it has replaced.
	PathFence = PathKeyList + "fence"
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
