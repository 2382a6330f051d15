package wire

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// originLookupTimeout keeps an origin whose name servers are down from holding up its mirrors.
const originLookupTimeout = time.Second

// Confine is [Guard.Client] for readers and mirrors, which have an HTTP client of their own and
// may need its proxy. The result holds every request and redirect to the guard's rule, unless it
// is to the host of a trusted URL. origins are the origin nodes' HOST:PORT.
//
// A host's name is judged by the address that it connects to, before anything is sent. That
// needs hc to come from [NewHTTPClient], and the request to go through no proxy.
func Confine(hc *http.Client, origins, trusted []string) *http.Client {
	confined := *hc
	confined.Transport = &confinedTransport{
		base:    cmp.Or(hc.Transport, http.DefaultTransport),
		trusted: hostsOf(trusted),
		originScope: sync.OnceValue(func() scope {
			ctx, cancel := context.WithTimeout(context.Background(), originLookupTimeout)
			defer cancel()
			var urls []string
			for _, origin := range origins {
				urls = append(urls, "http://"+origin)
			}
			// A private fleet must go on serving when the origin's names have gone with it.
			return cmp.Or(network{lookUp: net.DefaultResolver.LookupNetIP}.widestScope(ctx, urls), private)
		}),
	}
	return &confined
}

type confinedTransport struct {
	base        http.RoundTripper
	trusted     []string // hosts, with any port
	originScope func() scope
}

// confinement is what the dialler needs to know of a confined request.
type confinement struct {
	request     *http.Request
	originScope func() scope
}

type confinementKey struct{}

func (t *confinedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if slices.Contains(t.trusted, r.URL.Host) {
		return t.base.RoundTrip(r)
	}
	if address, err := netip.ParseAddr(r.URL.Hostname()); err == nil {
		if err := checkScope(address, t.originScope); err != nil {
			if r.Body != nil {
				r.Body.Close()
			}
			return nil, err
		}
	}
	return t.base.RoundTrip(r.WithContext(context.WithValue(r.Context(), confinementKey{}, confinement{r, t.originScope})))
}

// confining makes a transport's dialler refuse the addresses that [Confine] rules out.
func confining(t *http.Transport) dialFunc {
	dial := t.DialContext
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		c, confined := ctx.Value(confinementKey{}).(confinement)
		if err != nil || !confined {
			return conn, err
		}
		if proxy, _ := t.Proxy(c.request); proxy != nil { // the transport has met any error
			return conn, nil
		}
		remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // the zero address is refused
		if err := checkScope(remote.Addr(), c.originScope); err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
}
