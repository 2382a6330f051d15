package wire

import "context"

const (
	// PathTakedowns gives the signed takedown orders.
	PathTakedowns = "/takedowns"
	// HeaderTakedowns gives their serial, on every reply of a server that has any.
	HeaderTakedowns = "Slipway-Takedowns"
	// HeaderWithheld gives the serial of the orders whose chunks a reply by hash is sure to leave out.
	HeaderWithheld = "Slipway-Withheld"
)

// Takedowns returns the server's signed takedown orders.
func (c *Client) Takedowns(ctx context.Context) ([]byte, error) {
	return c.document(ctx, PathTakedowns)
}
