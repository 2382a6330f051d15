package control

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
)

// Vouch gives a node the admin's word that its disk is the one it last ran on.
// Any node answers it, whether or not there is a leader.
const Vouch Call[None, None] = "/v1/members/vouch"

// Vouch makes that call to the node at address. A node that has been moved says to try again for
// about a minute. The client's timeout counts only the time since the node last answered.
func (c *Client) Vouch(ctx context.Context, address string) error {
	search := c.newLeaderSearch(string(Vouch))
	heard := time.Now()
	told := false
	for {
		try := search.attempt(ctx, route{node: address})
		err := try.post(string(Vouch), noFields(), &None{})
		_, unreachable := errors.AsType[*RetryError](err)
		if !unreachable && !errors.Is(err, fail.ErrUnavailable) {
			return err
		}
		search.noteFailure(try, err)
		if try.answered {
			heard = time.Now()
		}
		if try.answered && !told && c.OnWait != nil {
			told = true
			c.OnWait(err.Error())
		}
		if time.Since(heard) >= c.timeout {
			return fail.As(fail.ErrUnavailable, "%s did not answer for %v: %v", address, c.timeout, err)
		}
		if !delay.For(ctx, longestPause/10) {
			return ctx.Err()
		}
	}
}
