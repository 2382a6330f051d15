package mirror

import (
	"net/http"
	"sync/atomic"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// A sparingTransport reaches the origin's nodes. Every mirror has a word with every node now and then, and an idle
// connection for each would be most of a node's sockets. So a mirror that is fed by relays ends each with its reply.
//
// Fetches and holds come in runs, and keep theirs. The reminders to witnesses use those up afterwards.
type sparingTransport struct {
	base        http.RoundTripper
	fedByRelays atomic.Bool
}

func (t *sparingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if !t.fedByRelays.Load() || r.Method == http.MethodHead || wire.ParseClaim(r.URL.Query()).Mirror != 0 {
		return t.base.RoundTrip(r)
	}
	last := *r
	last.Close = true
	return t.base.RoundTrip(&last)
}
