package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A caller that can't reach the leader asks a follower to pass its calls on. The
// follower tells the leader who is calling, and the leader believes it, as origin
// nodes trust each other.

const (
	// proxyHeader, on a call to a follower, names the node that the call is for.
	proxyHeader = "Slipway-For"
	// ProxiedPrefix is where members send the calls that they pass on.
	ProxiedPrefix = "/v1/peer/proxied"
	// callerHeader, on those, holds the caller's identity as escaped JSON.
	callerHeader = "Slipway-Caller"
)

// ProxyTarget returns the public HOST:PORT of the node that a call should be
// passed on to, or "" if it is for this node.
func ProxyTarget(r *http.Request) string { return r.Header.Get(proxyHeader) }

// Proxy passes a call on to the node at target, and its keep-alives and reply back.
func Proxy(w http.ResponseWriter, r *http.Request, target string, transport http.RoundTripper, log *slog.Logger) {
	caller, _ := json.Marshal(credential.Peer(*r.TLS)) // strings can't fail
	proxy := httputil.ReverseProxy{
		Transport: transport,
		ErrorLog:  slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		Rewrite: func(call *httputil.ProxyRequest) {
			call.SetURL(&url.URL{Scheme: "https", Host: config.ControlAddr(target), Path: ProxiedPrefix})
			call.Out.Header = http.Header{callerHeader: {url.QueryEscape(string(caller))}}
		},
		ModifyResponse: func(reply *http.Response) error {
			if reply.Header.Get("Content-Type") != "application/json" { // it runs an earlier release
				return errors.New(reply.Status)
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			Reply(w, nil, &RetryError{Reason: fmt.Sprintf("can't pass the call on to %s: %v", target, err), Proposed: true})
		},
	}
	r = r.WithContext(r.Context()) // a copy, whose body may be replaced
	r.Body = &watchedBody{ReadCloser: r.Body, ctx: r.Context(), conn: http.NewResponseController(w), progress: new(atomic.Uint64)}
	proxy.ServeHTTP(w, r)
}

type callerKey struct{}

// HandleProxied serves, with calls, what a member's [Proxy] sends. The caller
// must have checked that the request is from a member.
func HandleProxied(calls http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var caller credential.Identity
		text, err := url.QueryUnescape(r.Header.Get(callerHeader))
		if err == nil {
			err = json.Unmarshal([]byte(text), &caller)
		}
		if err != nil {
			Reply(w, nil, malformed(err))
			return
		}
		r = r.WithContext(context.WithValue(r.Context(), callerKey{}, caller))
		http.StripPrefix(ProxiedPrefix, calls).ServeHTTP(w, r)
	})
}

// callerOf returns who made a call, directly or through a member.
func callerOf(r *http.Request) credential.Identity {
	if caller, proxied := r.Context().Value(callerKey{}).(credential.Identity); proxied {
		return caller
	}
	return credential.Peer(*r.TLS)
}
