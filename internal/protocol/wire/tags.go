package wire

import (
	"context"

	"github.com/harborline/slipway/internal/format/checkpoint"
)

// PathTag takes a tag's name, and gives what [checkpoint.OpenTag] verifies.
const PathTag = "/checkpoint/tag/"

// TagProof returns the proof of a tag, be it deleted. Only the origin can say that there
// is none, with fail.ErrNotFound. A mirror says [ErrNotHeld].
func (c *Client) TagProof(ctx context.Context, name string) ([]byte, error) {
	return c.documentWithin(ctx, request{path: PathTag + name}, checkpoint.MaxSize) // the takedowns may share its bucket
}
