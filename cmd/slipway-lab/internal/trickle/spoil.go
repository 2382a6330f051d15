package trickle

import (
	"context"
	"io"
	"net/http"
	"net/url"
)

// honestBytes is how much of each reply is left alone, so that the origin's checks pass.
const honestBytes = 32 << 10

// Withholder is like [Proxy], but each long reply stops for good after its start.
func Withholder(mirror *url.URL, prefixes []string) http.Handler {
	return spoiler(mirror, prefixes, func(ctx context.Context, _ []byte) error {
		<-ctx.Done()
		return ctx.Err()
	})
}

// Liar is like [Proxy], but each long reply comes at full speed, with wrong bytes after its start.
func Liar(mirror *url.URL, prefixes []string) http.Handler {
	return spoiler(mirror, prefixes, func(_ context.Context, data []byte) error {
		data[len(data)/2] ^= 1
		return nil
	})
}

// A spoil alters some bytes of a reply, or ends the reply before them.
type spoil func(ctx context.Context, data []byte) error

func spoiler(mirror *url.URL, prefixes []string, spoil spoil) http.Handler {
	return wrapping(mirror, prefixes, func(request *http.Request, body io.ReadCloser) (io.ReadCloser, error) {
		return &spoiltBody{ReadCloser: body, ctx: request.Context(), spoil: spoil, honest: honestBytes}, nil
	})
}

type spoiltBody struct {
	io.ReadCloser
	ctx    context.Context
	spoil  spoil
	honest int // bytes that are yet to be left alone
}

func (b *spoiltBody) Read(p []byte) (int, error) {
	if b.honest > 0 {
		n, err := b.ReadCloser.Read(p[:min(len(p), b.honest)])
		b.honest -= n
		return n, err
	}
	n, err := b.ReadCloser.Read(p)
	if n == 0 {
		return 0, err
	}
	if err := b.spoil(b.ctx, p[:n]); err != nil {
		return 0, err
	}
	return n, err
}
