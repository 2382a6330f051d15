package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"

	"github.com/harborline/slipway/internal/base/fail"
)

// A Tagging is a request to create a tag or, with Delete, to remove it.
type Tagging struct {
	Name    string `json:"name"`
	Version uint64 `json:"version,omitempty"`
	Delete  bool   `json:"delete,omitempty"`
}

// Tag returns the version that the name means.
const Tag Call[Tagging, uint64] = "/v1/tag"

// What the audit log calls those.
const (
	Tagged   Action = "tag"
	Untagged Action = "untag"
)

// Tag makes that call. After [fail.ErrUnknownOutcome] it is safe to repeat.
func (c *Client) Tag(ctx context.Context, t Tagging) (version uint64, _ error) {
	body, err := json.Marshal(t)
	if err != nil {
		return 0, err
	}
	sent := false
	err = c.newLeaderSearch(string(Leads)).retry(ctx, func(try *attempt) error {
		return c.change(try, heedAll, func() error {
			sent = true
			return try.post(string(Tag), bytes.NewReader(body), &version)
		})
	})
	if _, decided := errors.AsType[Decided](err); sent && !decided && errors.Is(err, fail.ErrUnavailable) {
		return 0, fail.As(fail.ErrUnknownOutcome, "the change to the tag may or may not have been saved: %v", err)
	}
	return version, err
}
