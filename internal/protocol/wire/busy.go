package wire

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

// A request that a host turns away is repeated after about firstRetry, and twice as
// long each time: about 1.5 s in all.
const (
	firstRetry = 25 * time.Millisecond
	maxRetries = 6
)

// sendPatiently is [Client.send], repeated while the host turns the request away.
// That also spreads out requests that together exceed a cap on connections.
func (c *Client) sendPatiently(ctx context.Context, req request) (*http.Response, error) {
	for try := 0; ; try++ {
		resp, err := c.send(ctx, req)
		if err != nil {
			return resp, err
		}
		if turnedAway(resp) && resp.Header.Get(HeaderRationed) == "" {
			select {
			case c.capped <- struct{}{}:
			default:
			}
		}
		if req.once || try == maxRetries || !turnedAway(resp) {
			return resp, nil
		}
		_ = refusal(resp) // reads the body, which keeps the connection
		resp.Body.Close()
		pause := firstRetry << try
		if !delay.For(ctx, pause/2+rand.N(pause)) {
			return nil, ctx.Err()
		}
	}
}

// Capped has a value once a limit in front of the server has turned a request away. It is for one receiver.
func (c *Client) Capped() <-chan struct{} { return c.capped }

// turnedAway reports whether a reply comes from a limit in front of the server. The
// server's own 503 gives a reason, such as that it is starting, and another is better asked.
func turnedAway(resp *http.Response) bool {
	unexplained := resp.StatusCode == http.StatusServiceUnavailable && resp.Header.Get(HeaderReason) == ""
	return unexplained || resp.StatusCode == http.StatusTooManyRequests
}
