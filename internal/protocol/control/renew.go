package control

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

// Renew keeps a request's id from being forgotten while the request is undecided.
const Renew Call[string, None] = "/v1/renew"

// renewEvery is soon enough for an origin that decides 3,000 requests a second.
const renewEvery = 5 * time.Second

// KeepOpen renews a request until ctx ends, so that any number of others may overtake it.
func (c *Client) KeepOpen(ctx context.Context, request string) {
	for delay.For(ctx, renewEvery) {
		_, _ = Renew.Do(ctx, c, request) // at worst the request is forgotten, and its publisher begins again
	}
}
