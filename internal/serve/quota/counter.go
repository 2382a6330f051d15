package quota

import (
	"io"
	"net/http"
	"sync/atomic"
)

// A Counter is a transport that counts the bodies of all replies, whoever has asked for them.
type Counter struct {
	http.RoundTripper
	received atomic.Uint64
}

// Received returns the bytes so far.
func (c *Counter) Received() uint64 { return c.received.Load() }

// RoundTrip implements [http.RoundTripper].
func (c *Counter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = countedBody{response.Body, &c.received}
	}
	return response, err
}

type countedBody struct {
	io.ReadCloser
	received *atomic.Uint64
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.received.Add(uint64(n))
	return n, err
}
