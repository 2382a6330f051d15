package wire

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// getOnlyFor is how long a client makes no POST to a server that has refused one.
const getOnlyFor = 2 * time.Minute

// ErrGetOnly says that something in front of the server refuses POST, as many CDNs do.
// It Is fail.ErrUnavailable.
var ErrGetOnly = fail.As(fail.ErrUnavailable, "the server takes only GET")

// errWithheld is a 451, which is only this server's word that there is a takedown.
var errWithheld = fail.As(fail.ErrUnavailable, "withheld")

func refusesPost(resp *http.Response) bool {
	refusals := []int{http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusRequestEntityTooLarge, http.StatusNotImplemented}
	return slices.Contains(refusals, resp.StatusCode) && resp.Request != nil && resp.Request.Method == http.MethodPost
}

func (c *Client) getOnly() bool {
	until := c.getOnlyUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// getFirst is [Client.Objects] by GET, which takes one id.
func (c *Client) getFirst(ctx context.Context, ids []object.ID, each func(object.Record) error) error {
	record, err := c.getObject(ctx, ids[0])
	if err != nil {
		return err
	}
	if !c.getOnly() {
		c.getOnlyUntil.Store(new(time.Now().Add(getOnlyFor)))
	}
	if err := each(record); err != nil {
		return err
	}
	if len(ids) > 1 {
		return ErrGetOnly
	}
	return nil
}

func (c *Client) getObject(ctx context.Context, id object.ID) (object.Record, error) {
	var data []byte
	err := c.do(ctx, request{path: PathObject + id.String(), once: true}, func(body io.Reader) (err error) {
		data, err = io.ReadAll(io.LimitReader(body, object.MaxSize+1))
		if len(data) > object.MaxSize {
			return errors.New("the object is too large")
		}
		return err
	})
	if errors.Is(err, errWithheld) {
		return c.getShared(ctx, id), nil
	}
	if errors.Is(err, fail.ErrNotFound) {
		return object.Record{ID: id, Codec: object.Missing}, nil
	}
	return object.Record{ID: id, Codec: object.Raw, Size: len(data), Data: data}, err
}

// getShared asks for an object that an order names. It is given as a part if a folder or another file has the same bytes.
func (c *Client) getShared(ctx context.Context, id object.ID) object.Record {
	record := object.Record{ID: id, Codec: object.Missing}
	_ = c.Parts(ctx, id, object.Span{To: 1, Of: 1}, func(whole object.Part) error { // or else it stays missing
		record = whole.Record
		return nil
	})
	return record
}
