package wire

import (
	"errors"
	"net/http"
	"strings"
)

const maxRedirects = 5

// followRedirect is the redirect policy of one request. A redirect may move a
// server's base URL, as from http to https, and nothing else: so a server can't
// have its followers send requests of its choosing. The request is repeated as it
// was, where net/http would turn a POST into a GET.
func (c *Client) followRedirect(path string) func(*http.Request, []*http.Request) error {
	permanent := true
	return func(next *http.Request, earlier []*http.Request) (err error) {
		first := earlier[0]
		prefix, samePath := strings.CutSuffix(next.URL.EscapedPath(), path)
		if !samePath {
			return errors.New("redirected to another page")
		}
		if earlier[len(earlier)-1].URL.Scheme == "https" && next.URL.Scheme != "https" {
			return errors.New("redirected from HTTPS to plain HTTP")
		}
		if len(earlier) > maxRedirects {
			return errors.New("redirected too many times")
		}
		status := next.Response.StatusCode
		permanent = permanent && (status == http.StatusMovedPermanently || status == http.StatusPermanentRedirect)
		if permanent {
			base := next.URL.Scheme + "://" + next.URL.Host + prefix
			c.moved.Store(&base)
		}
		next.Method = first.Method
		next.URL.RawQuery = first.URL.RawQuery
		next.ContentLength = first.ContentLength
		next.GetBody = first.GetBody
		next.Body, err = first.GetBody()
		return err
	}
}

// address is the base URL, or where it has moved for good, which saves each
// request a round trip.
func (c *Client) address() string {
	if moved := c.moved.Load(); moved != nil {
		return *moved
	}
	return c.base
}
