package control

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/base/fail"
)

// withTicket makes a call that names one of a ticket's counts, and makes it again if that has moved.
// An origin that has stopped publishing gives no ticket, but still takes such calls.
func (c *Client) withTicket(ctx context.Context, call func(*Ticket) error) error {
	for {
		ticket, err := c.begin(ctx, Opening{})
		switch {
		case errors.Is(err, fail.ErrUnavailable):
			return err
		case err != nil:
			err = call(nil)
		default:
			err = call(&ticket)
		}
		if !errors.Is(err, ErrHeadMoved) {
			return err
		}
	}
}
