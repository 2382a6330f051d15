// Package trickle makes a bad relay out of a good one: a proxy that passes on
// announcements at once, and content slowly, wrongly or never.
package trickle

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/units"
)

// step is the most that is sent at once.
const step = 4 << 10

// Proxy returns a proxy for a mirror. Replies to paths with one of the prefixes
// go to each caller's address at the given rate, over all of its connections.
func Proxy(mirror *url.URL, prefixes []string, perCaller units.Rate) http.Handler {
	var limiters sync.Map // by caller
	return wrapping(mirror, prefixes, func(request *http.Request, body io.ReadCloser) (io.ReadCloser, error) {
		caller, _, err := net.SplitHostPort(request.RemoteAddr)
		if err != nil {
			return body, err
		}
		limiter, _ := limiters.LoadOrStore(caller, rate.NewLimiter(rate.Limit(perCaller), step))
		return slowBody{ReadCloser: body, ctx: request.Context(), limiter: limiter.(*rate.Limiter)}, nil
	})
}

// wrapping returns a proxy that wraps the replies to paths with one of the prefixes.
func wrapping(mirror *url.URL, prefixes []string, wrap func(*http.Request, io.ReadCloser) (io.ReadCloser, error)) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(mirror)
	proxy.FlushInterval = -1
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	proxy.ErrorLog = log.New(io.Discard, "", 0) // callers are expected to hang up
	proxy.ModifyResponse = func(response *http.Response) (err error) {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(response.Request.URL.Path, prefix) }) {
			response.Body, err = wrap(response.Request, response.Body)
		}
		return err
	}
	return proxy
}

type slowBody struct {
	io.ReadCloser
	ctx     context.Context
	limiter *rate.Limiter
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), step)])
	if waitErr := b.limiter.WaitN(b.ctx, n); waitErr != nil {
		return 0, waitErr
	}
	return n, err
}
