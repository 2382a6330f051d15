package session

import "github.com/harborline/slipway/internal/format/trust"

// Chain returns the key lists that this client has seen.
func (r *Reader) Chain() *trust.Chain { return r.state.chain() }
