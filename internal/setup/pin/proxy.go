package pin

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/wire"
)

const probeTimeout = 2 * time.Second

// A Proxy returns the URL of the proxy through which a tool reaches a server, or "" for none.
type Proxy func(server *url.URL) (string, error)

// Client returns an HTTP client that reaches each server as the tool would.
func (p Proxy) Client() *http.Client {
	var routes sync.Map // by scheme and host, since finding one may run a program or ask the proxy
	return wire.NewProxiedHTTPClient(func(r *http.Request) (*url.URL, error) {
		server := url.URL{Scheme: r.URL.Scheme, Host: r.URL.Host, Path: "/"}
		route, _ := routes.LoadOrStore(server, sync.OnceValues(func() (*url.URL, error) { return p.route(&server) }))
		return route.(func() (*url.URL, error))()
	})
}

// route returns the proxy to use for a server, or nil to connect directly.
func (p Proxy) route(server *url.URL) (*url.URL, error) {
	if inDomains(server.Hostname(), os.Getenv("no_proxy")) { // which apt and dnf put above their own settings
		return nil, nil
	}
	setting, err := p(server)
	if err != nil {
		return nil, err
	}
	if setting == "" {
		return nil, nil
	}
	proxy, err := url.Parse(setting)
	if err != nil {
		return nil, errors.New("the proxy's address is not a URL") // err would show its password
	}
	if isPackageCache(proxy) {
		return nil, nil
	}
	return proxy, nil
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
