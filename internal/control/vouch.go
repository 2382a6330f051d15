package control

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fail"
)

// Vouch gives a node the admin's word that its disk is the one it last ran on.
// Any node answers it, whether or not there is a leader.
const Vouch Call[None, None] = "/v1/members/vouch"

// Vouch makes that call to the node at address. It keeps trying until the client's timeout.
func (c *Client) Vouch(ctx context.Context, address string) error {
	node := NewPeer(address, c.http, c.timeout)
	node.http.Proxy = c.http.Proxy
	defer node.Close()
	trying, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for {
		_, err := Vouch.Do(ctx, node, None{})
		if _, again := errors.AsType[*RetryError](err); !again {
			return err
		}
		if !delay.For(trying, longestPause/10) {
			return fail.As(fail.ErrUnavailable, "%s did not answer for %v: %v", address, c.timeout, err)
		}
	}
}
