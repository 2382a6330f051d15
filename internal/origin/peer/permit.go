package peer

import (
	"encoding/base64"
	"net/http"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// PermittedReader reads from the TLS port of a node that has no leader, with a permit that lets it have private objects too.
func PermittedReader(address string, transport http.RoundTripper, permit []byte) *wire.Client {
	return wire.NewClient("https://"+address+ReadPrefix, &http.Client{Transport: permitted{transport, base64.StdEncoding.EncodeToString(permit)}})
}

// permitted is a transport that shows a permit.
type permitted struct {
	http.RoundTripper
	permit string
}

func (p permitted) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(HeaderPermit, p.permit)
	return p.RoundTripper.RoundTrip(r)
}
