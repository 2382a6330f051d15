package serve

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/serve/uplink"
)

// A Handler answers a request to a redirector. It gets what follows its route's path, percent-decoded once.
// An error becomes the response, as on any server.
type Handler func(x Exchange, rest string) error

// A Route is one kind of request to a redirector.
type Route struct {
	// Path is matched whole, or as a prefix if it ends in a slash.
	Path   string
	Name   string // in metrics
	Method string // GET implies HEAD
	Class  uplink.Class
	Handle Handler
}

// Reroute replaces the API with a redirector's routes, and gives tree every other path. Only /metrics stays.
// It must be called before [Run].
func (s *Server) Reroute(routes []Route, tree Handler) {
	adapt := func(handle Handler) func(*reply, *http.Request, string) error {
		return func(w *reply, r *http.Request, rest string) error {
			if err := checkPathLength(rest); err != nil {
				return err
			}
			return handle(Exchange{Request: r, reply: w, files: s.files}, rest)
		}
	}
	s.port.AnswerDirectly()
	s.passes = nil
	s.urls.aliases, s.urls.onlyTree = []Alias{{urlPath: "/"}}, true
	s.router.alias = route{name: "tree", method: http.MethodGet, handle: adapt(tree)}
	metrics, _ := findRoute(s.router.api, "/metrics")
	s.router.api = []route{*metrics}
	for _, rt := range routes {
		s.router.api = append(s.router.api, route{rt.Path, rt.Name, rt.Method, rt.Class, adapt(rt.Handle)})
	}
}

// An Exchange is a request to a redirector, and its response.
type Exchange struct {
	*http.Request
	reply *reply
	files *fileHandler
}

// Reply returns the response, which no cache may keep unless its header says so.
func (x Exchange) Reply() http.ResponseWriter { return x.reply }

// Client returns the client's address, behind any trusted proxies.
func (x Exchange) Client() netip.Addr { return x.reply.client }

// IsSecure reports whether the request came over TLS.
func (x Exchange) IsSecure() bool { return x.reply.conn.IsSecure() }

// HungUp reports whether the client has stopped sending, as one has that gave up while this server was frozen.
func (x Exchange) HungUp() bool { return x.reply.conn != nil && x.reply.conn.HungUp() }

// Arrived is [conns.Conn.Arrived].
func (x Exchange) Arrived() time.Time {
	if x.reply.conn == nil {
		return time.Now()
	}
	return x.reply.conn.Arrived()
}

// OfConnection returns a value that lasts as long as a request's connection, which answers one request at a time.
func OfConnection[T any](x Exchange) *T {
	if x.reply.conn == nil {
		return new(T)
	}
	if _, isSet := x.reply.conn.Value.(*T); !isSet {
		x.reply.conn.Value = new(T)
	}
	return x.reply.conn.Value.(*T)
}

// Sent counts the bytes of the response's body so far.
func (x Exchange) Sent() int64 { return x.reply.bodyBytes }

// MarkPinned lets caches keep the response as they do one from a pinned URL.
func (x Exchange) MarkPinned(root trust.SignedRoot) { pinned(x.reply.Header(), root) }

// CallPartial gives a whole file the status 206. It gets no Content-Range, for which Varnish would refuse it.
func (x Exchange) CallPartial() { x.reply.asPartial = true }

// SendPath sends the file or the listing that a path leads to.
func (x Exchange) SendPath(root trust.SignedRoot, path string) error {
	return x.files.sendPath(x.reply, x.Request, root, path)
}

// CheckLostRelease refuses an apt that holds the Release of a version which a recovery has lost, and would silently keep it.
func (x Exchange) CheckLostRelease(root trust.SignedRoot, path string) error {
	return x.files.checkLostRelease(x.Request, root, path)
}

// Refusal returns an error that gives the client a status and a text.
func Refusal(status int, text string) error { return refusal{status, text} }

// Unavailable returns an error that gives the client a 503, and its cause.
func Unavailable(cause error) error { return explained{unavailable{cause}} }

// explained is an [unavailable] whose cause the redirector can still test for.
type explained struct{ unavailable }

func (e explained) Unwrap() []error { return []error{e.unavailable, e.error} }

// IsGone reports whether [Server.Acquire] failed because the version has expired, or been given up.
func IsGone(err error) bool {
	refused, _ := errors.AsType[refusal](err)
	return refused.status == http.StatusGone
}

// Acquire opens a version by its number or a tag, and keeps it until release.
func (s *Server) Acquire(ctx context.Context, name string) (root trust.SignedRoot, release func(), err error) {
	return s.files.versions.acquireInPath(ctx, name)
}

// Find returns what a path leads to in a version, which needn't be open. A path that leads nowhere gives an absent entry.
func (s *Server) Find(ctx context.Context, root trust.SignedRoot, path string) (manifest.Entry, error) {
	return s.reader.find(ctx, root, path)
}

// Tree reads a version through the server's caches.
func (s *Server) Tree(root trust.SignedRoot) manifest.Tree { return s.reader.tree(root) }
