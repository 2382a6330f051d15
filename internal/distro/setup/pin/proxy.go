package pin

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// probeWait is how long requests wait for a proxy to say what it is. Some proxies never do.
	probeWait = 2 * time.Second
	// probeTimeout is how long a late answer still counts, for the requests after it.
	probeTimeout = 5 * time.Minute
)

// A route returns the proxy for a server's next request, or nil to connect directly.
type route func() (*url.URL, error)

func fixed(proxy *url.URL, err error) route {
	return func() (*url.URL, error) { return proxy, err }
}

// A Proxy returns the URL of the proxy through which a tool reaches a server, or "" for none.
type Proxy func(server *url.URL) (string, error)

// Client returns an HTTP client that reaches each server as the tool would.
func (p Proxy) Client() *http.Client {
	var routes sync.Map // by scheme and host, since finding one may run a program or ask the proxy
	return wire.NewProxiedHTTPClient(func(r *http.Request) (*url.URL, error) {
		server := url.URL{Scheme: r.URL.Scheme, Host: r.URL.Host, Path: "/"}
		find, _ := routes.LoadOrStore(server, sync.OnceValue(func() route { return p.routeTo(&server) }))
		next := find.(func() route)()
		return next()
	})
}

func (p Proxy) routeTo(server *url.URL) route {
	if inDomains(server.Hostname(), os.Getenv("no_proxy")) { // which apt and dnf put above their own settings
		return fixed(nil, nil)
	}
	setting, err := p(server)
	if err != nil || setting == "" {
		return fixed(nil, err)
	}
	proxy, err := url.Parse(setting)
	if err != nil {
		return fixed(nil, errors.New("the proxy's address is not a URL")) // err would show its password
	}
	var bypass atomic.Bool
	waiting, answered := context.WithTimeout(context.Background(), probeWait)
	go func() {
		defer answered()
		bypass.Store(isPackageCache(proxy))
	}()
	<-waiting.Done()
	return func() (*url.URL, error) {
		if bypass.Load() {
			return nil, nil
		}
		return proxy, nil
	}
}

// inDomains reports whether a host is in, or beneath, any of a list of domains.
func inDomains(host, list string) bool {
	for domain := range strings.SplitSeq(strings.ToLower(list), ",") {
		domain = strings.Trim(domain, " .")
		if domain == "*" || (domain != "" && strings.HasSuffix("."+strings.ToLower(host), "."+domain)) {
			return true
		}
	}
	return false
}

// isPackageCache reports whether a proxy is apt-cacher-ng, which refuses everything but
// packages and their indexes. It asks the proxy about itself. Going by a refusal instead
// would let any mirror draw a client out from behind its proxy.
func isPackageCache(proxy *url.URL) bool {
	if proxy.Scheme != "http" {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+proxy.Host+"/", nil)
	if err != nil {
		return false
	}
	reply, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.Status == "406 Usage Information"
}
