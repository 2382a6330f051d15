package wire

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"strconv"
)

// Probe sends some incompressible bytes and then copies some to into, so that
// the caller can time its link. Each count is at most MaxProbe.
func (c *Client) Probe(ctx context.Context, send, receive int, into io.Writer) error {
	req := request{path: PathProbe, query: url.Values{"reply": {strconv.Itoa(receive)}}, body: []byte{}, noise: int64(send), versioned: true}
	return c.do(ctx, req, func(body io.Reader) error {
		n, err := io.Copy(into, io.LimitReader(body, int64(receive)+1))
		if err == nil && n != int64(receive) {
			err = fmt.Errorf("got %d bytes, not %d", n, receive)
		}
		return err
	})
}

// Noise returns an endless stream of bytes that don't compress.
func Noise() io.Reader { return rand.NewChaCha8([32]byte{}) }
