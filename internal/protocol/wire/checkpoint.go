package wire

import (
	"context"
	"errors"
	"net/url"
	"strconv"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	// PathCheckpointNote gives the note of the server's checkpoint.
	PathCheckpointNote = "/checkpoint"
	// PathCheckpoint takes a number, and gives that note with the records changed since. With 0 it gives all.
	PathCheckpoint = "/checkpoint/after/"
	// PathDisplacedNote gives the note of the last checkpoint that the server gave up for one that didn't continue it.
	PathDisplacedNote = "/checkpoint/displaced"
	// PathDisplaced gives all of that checkpoint.
	PathDisplaced = "/checkpoint/displaced/whole"
)

// MaxAnnouncedChanges bounds the changes to the checkpoint in an announcement: about 250 publishes.
const MaxAnnouncedChanges = 24 << 10

// CheckpointNote returns the note of the server's checkpoint. A server with none gives fail.ErrNotFound.
func (c *Client) CheckpointNote(ctx context.Context) ([]byte, error) {
	return c.document(ctx, PathCheckpointNote)
}

// SavedCheckpointNote is CheckpointNote for the last one that is on the server's disk.
func (c *Client) SavedCheckpointNote(ctx context.Context) ([]byte, error) {
	return c.documentWithin(ctx, request{path: PathCheckpointNote, query: url.Values{"saved": {""}}}, MaxDocument)
}

// DisplacedNote is CheckpointNote for [PathDisplacedNote].
func (c *Client) DisplacedNote(ctx context.Context) ([]byte, error) {
	return c.document(ctx, PathDisplacedNote)
}

// Checkpoint returns the server's checkpoint, verified as by [checkpoint.Open]. If that continues
// held, which may be nil, only the changes are sent. A server with none gives fail.ErrNotFound.
func (c *Client) Checkpoint(ctx context.Context, chain *trust.Chain, held *checkpoint.Checkpoint) (*checkpoint.Checkpoint, error) {
	return c.ResumeCheckpoint(ctx, chain, held, new(checkpoint.Partial))
}

// ResumeCheckpoint is [Client.Checkpoint] that goes on from what any server has sent before, and leaves there what it gets before a failure.
func (c *Client) ResumeCheckpoint(ctx context.Context, chain *trust.Chain, held *checkpoint.Checkpoint, partial *checkpoint.Partial) (*checkpoint.Checkpoint, error) {
	req := request{path: PathCheckpoint + strconv.FormatUint(held.Position().Seq, 10)}
	resumed := partial.Continues(held)
	if resumed {
		req.query = url.Values{"bucket": {strconv.Itoa(int(partial.Bucket))}, "since": {strconv.FormatUint(partial.Seq, 10)}}
	}
	data, err := c.documentWithin(ctx, req, checkpoint.MaxSize)
	if err != nil {
		*partial = partial.With(chain, held, data)
		return nil, err
	}
	theirs, err := partial.Open(chain, held, data)
	*partial = checkpoint.Partial{}
	switch {
	case !errors.Is(err, checkpoint.ErrMismatch):
	case resumed: // the start may be a liar's, or later than this server's
		return c.ResumeCheckpoint(ctx, chain, held, partial)
	case held != nil:
		return c.ResumeCheckpoint(ctx, chain, nil, partial)
	}
	return theirs, err
}

// ParseCut reads the query of a request for [PathCheckpoint].
func ParseCut(query url.Values) checkpoint.Cut {
	bucket, _ := strconv.ParseUint(query.Get("bucket"), 10, 16) // or all is sent
	since, _ := strconv.ParseUint(query.Get("since"), 10, 64)
	return checkpoint.Cut{Bucket: uint16(bucket), Seq: since}
}

// Displaced is Checkpoint for [PathDisplaced].
func (c *Client) Displaced(ctx context.Context, chain *trust.Chain) (*checkpoint.Checkpoint, error) {
	data, err := c.documentWithin(ctx, request{path: PathDisplaced}, checkpoint.MaxSize)
	if err != nil {
		return nil, err
	}
	return checkpoint.Open(chain, nil, data)
}
