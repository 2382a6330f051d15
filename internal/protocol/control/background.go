package control

import "github.com/harborline/slipway/internal/protocol/control/gate"

// InBackground lets other callers' handshakes go before the client's. It must precede any call.
func (c *Client) InBackground() {
	c.http.TLSClientConfig.NextProtos = []string{gate.BackgroundProtocol, "http/1.1"}
}
