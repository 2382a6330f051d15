package wire

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/url"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	// PathPatches answers a PatchQuery.
	PathPatches = "/patches"
	// PathSlowPatches answers one for slow patches, with a note for every version. Only a query that waits has them made.
	PathSlowPatches = "/slow-patches"
	// MaxSlowPatches bounds the versions in such a query, and how far back they may be.
	MaxSlowPatches = 32
	// SlowNotesWait is how long even one that doesn't wait may take, since it is passed on to the origin.
	SlowNotesWait = 5 * time.Second
	// MaxPatchNotes bounds the notes in a reply.
	MaxPatchNotes = 256
	// MaxPatchBytes bounds the records in it.
	MaxPatchBytes = 256 << 10
)

// PatchQuery asks for the notes of the patches that lead from version After to
// version Through. Not every version has one.
type PatchQuery struct {
	After, Through uint64
	// Objects asks for the last of those patches too, if it is small.
	Objects bool
	// Wait is how long the server may wait for that one while it is pending.
	Wait time.Duration
}

// TakesObjectsOf reports whether the reply has the objects of p, if that is its last patch.
func (q PatchQuery) TakesObjectsOf(p trust.Patch) bool {
	return q.Objects && !p.Tree.IsZero() && p.Size <= MaxPatchBytes
}

// ParsePatchQuery reads a PatchQuery from a request's query, and bounds its Wait.
func ParsePatchQuery(q url.Values) (PatchQuery, error) {
	after, errAfter := ParseNumber(q, "after")
	through, errThrough := ParseNumber(q, "through")
	wait, errWait := ParseWait(q)
	return PatchQuery{after, through, q.Has("objects"), wait}, errors.Join(errAfter, errThrough, errWait)
}

// Patches answers a PatchQuery. On the wire it is one line of JSON followed by the records.
type Patches struct {
	Notes []Note `json:"notes"` // oldest first
	// Objects are those of the last patch's tree, parents first.
	Objects []object.Record `json:"-"`
}

// Encode returns the reply's body.
func (p Patches) Encode() ([]byte, error) {
	body, err := json.Marshal(p)
	body = append(body, '\n')
	for _, record := range p.Objects {
		body = record.Append(body)
	}
	return body, err
}

// Patches returns what the server has for q. A server of release 0.3.0 gives fail.ErrNotFound.
func (c *Client) Patches(ctx context.Context, q PatchQuery) (Patches, error) {
	return c.patches(ctx, PathPatches, q, min(q.Wait, MaxWait))
}

// SlowPatches is [Client.Patches] for those. A server of release 0.7.0 gives fail.ErrNotFound.
func (c *Client) SlowPatches(ctx context.Context, q PatchQuery) (Patches, error) {
	return c.patches(ctx, PathSlowPatches, q, max(min(q.Wait, MaxWait), SlowNotesWait))
}

func (c *Client) patches(ctx context.Context, path string, q PatchQuery, silence time.Duration) (Patches, error) {
	query := url.Values{"after": {strconv.FormatUint(q.After, 10)}, "through": {strconv.FormatUint(q.Through, 10)}, "wait": {q.Wait.String()}}
	if q.Objects {
		query.Set("objects", "")
	}
	var p Patches
	req := request{path: path, query: query, silence: silence, versioned: true}
	err := c.do(ctx, req, func(body io.Reader) error {
		r := bufio.NewReader(io.LimitReader(body, MaxPatchNotes*trust.MaxPatchNote+MaxPatchBytes))
		line, err := r.ReadBytes('\n')
		if err != nil {
			return err
		}
		if err := json.Unmarshal(line, &p); err != nil {
			return err
		}
		if len(p.Notes) > MaxPatchNotes {
			return errors.New("too many patch notes")
		}
		return readRecords(r, MaxPatchBytes, func(record object.Record) error {
			p.Objects = append(p.Objects, record)
			return nil
		})
	})
	return p, err
}
