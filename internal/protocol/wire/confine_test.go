package wire

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// The origin is never contacted: its address only sets the rule.
var publicOrigin = []string{"192.0.2.9:7000"}

// counting returns a server on loopback, and how many requests it has had.
func counting(t *testing.T) (string, *atomic.Int64) {
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Add(1) }))
	t.Cleanup(server.Close)
	return server.URL, &asked
}

func askForList(t *testing.T, url string, hc *http.Client) error {
	_, err := NewClient(url, hc).Mirrors(t.Context())
	return err
}

func TestAConfinedClientSendsNothingToANarrowerAddress(t *testing.T) {
	local, asked := counting(t)
	for _, target := range []string{local, strings.Replace(local, "127.0.0.1", "localhost", 1)} {
		redirector := httptest.NewServer(http.RedirectHandler(target+PathMirrors, http.StatusFound))
		defer redirector.Close()
		hc := Confine(NewHTTPClient(), publicOrigin, []string{redirector.URL})
		for _, url := range []string{target, redirector.URL} {
			if err := askForList(t, url, hc); !errors.Is(err, ErrBadAddress) || asked.Load() != 0 {
				t.Errorf("%s: %v, after %d requests", url, err, asked.Load())
			}
		}
	}
}

func TestAConfinedClientReachesWhatIsTrustedOrAsWideAsTheOrigin(t *testing.T) {
	local, _ := counting(t)
	named := strings.Replace(local, "127.0.0.1", "localhost", 1)
	for _, url := range []string{local, named} {
		trusting := Confine(NewHTTPClient(), publicOrigin, []string{url})
		beside := Confine(NewHTTPClient(), []string{"127.0.0.1:7000"}, nil)
		if err := errors.Join(askForList(t, url, trusting), askForList(t, url, beside)); err != nil {
			t.Error(err)
		}
	}
}

// Every request goes to the proxy, which answers it itself.
func TestAConfinedClientKeepsItsProxy(t *testing.T) {
	proxy, asked := counting(t)
	proxyURL, err := url.Parse(proxy)
	if err != nil {
		t.Fatal(err)
	}
	hc := NewHTTPClient()
	hc.Transport.(*http.Transport).Proxy = http.ProxyURL(proxyURL)
	for _, c := range []struct {
		origins []string
		url     string
		allowed bool
	}{
		{publicOrigin, "http://mirror.test", true},
		{publicOrigin, "http://10.0.0.1", false},
		{nil, "http://10.0.0.1", true}, // the origin can't be found
		{nil, "http://127.0.0.1:1", false},
	} {
		asked.Store(0)
		confined := Confine(hc, c.origins, nil)
		confined.Transport.(*confinedTransport).lookUp = func(string) []netip.Addr { return nil }
		err := askForList(t, c.url, confined)
		if (err == nil) != c.allowed || (asked.Load() > 0) != c.allowed {
			t.Errorf("%+v: %v, after %d requests", c, err, asked.Load())
		}
	}
}

func TestANamedMirrorMayRedirectWithinItsOwnScope(t *testing.T) {
	local, asked := counting(t)
	front := httptest.NewServer(http.RedirectHandler(local+PathMirrors, http.StatusMovedPermanently))
	defer front.Close()
	c := NewClient(front.URL, Confine(NewHTTPClient(), publicOrigin, nil, front.URL))
	for range 2 { // the second goes straight to where it has moved
		if _, err := c.Mirrors(t.Context()); err != nil {
			t.Error(err)
		}
	}
	asked.Store(0)
	if err := askForList(t, local, Confine(NewHTTPClient(), publicOrigin, nil, "http://192.0.2.10")); !errors.Is(err, ErrBadAddress) || asked.Load() != 0 {
		t.Errorf("with a public mirror named: %v, after %d requests", err, asked.Load())
	}
}

func TestAPrivateFleetsMirrorIsReachedByItsHostsOwnName(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Listener.Close()
	var err error
	if server.Listener, err = net.Listen("tcp", "127.0.1.1:0"); err != nil {
		testhost.Lacks(t, err)
	}
	server.Start()
	defer server.Close()
	for origin, allowed := range map[string]bool{"10.0.0.1:7000": true, publicOrigin[0]: false} {
		resolving := &http.Transport{
			Proxy: func(*http.Request) (*url.URL, error) { return nil, nil }, //nolint:nilnil // no proxy
			DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
			},
		}
		resolving.DialContext = confining(resolving)
		if err := askForList(t, "http://box.test", Confine(&http.Client{Transport: resolving}, []string{origin}, nil)); (err == nil) != allowed {
			t.Errorf("under %s: %v", origin, err)
		}
	}
}

func TestAFailedLookupOfTheOriginIsMadeAgain(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		var addresses []netip.Addr
		lookups := 0
		resolver := network{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			lookups++
			return addresses, nil
		}}
		originScope := resolver.lazyScope([]string{"http://origin.test:7000"}, private)
		want := func(s scope, wantLookups int) {
			t.Helper()
			if got := originScope(); got != s || lookups != wantLookups {
				t.Fatalf("the scope is %v after %d lookups", got, lookups)
			}
		}
		want(private, 1)
		addresses = []netip.Addr{netip.MustParseAddr("192.0.2.9")}
		want(private, 1)
		time.Sleep(lookUpAgainAfter)
		want(public, 2)
		addresses = nil
		time.Sleep(lookUpAgainAfter)
		want(public, 2)
	})
}

// The clients of all mirrors share their idle connections.
func TestAMirrorCannotRedirectToAnothersOpenConnection(t *testing.T) {
	local, asked := counting(t)
	local = strings.Replace(local, "127.0.0.1", "localhost", 1)
	redirector := httptest.NewServer(http.RedirectHandler(local+PathMirrors, http.StatusFound))
	defer redirector.Close()
	shared := NewHTTPClient()
	for _, url := range []string{redirector.URL, local} {
		if err := askForList(t, local, Confine(shared, publicOrigin, nil, local)); err != nil {
			t.Fatal(err)
		}
		asked.Store(0)
		if err := askForList(t, url, Confine(shared, publicOrigin, []string{redirector.URL})); err == nil || asked.Load() != 0 {
			t.Errorf("%s: %v, after %d requests", url, err, asked.Load())
		}
	}
}

func TestAConfinedClientReusesTheConnectionsThatItMayDial(t *testing.T) {
	var opened atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	proxied := NewHTTPClient()
	proxied.Transport.(*http.Transport).Proxy = notingDirect(func(*http.Request) (*url.URL, error) { return url.Parse(server.URL) })
	for url, hc := range map[string]*http.Client{
		strings.Replace(server.URL, "127.0.0.1", "localhost", 1): Confine(NewHTTPClient(), []string{"127.0.0.1:7000"}, nil),
		"http://mirror.test": Confine(proxied, publicOrigin, nil),
	} {
		opened.Store(0)
		if err := errors.Join(askForList(t, url, hc), askForList(t, url, hc)); err != nil || opened.Load() != 1 {
			t.Errorf("%s: %v, over %d connections", url, err, opened.Load())
		}
	}
}

func TestANameIsJudgedBehindAProxyAndByAnyClient(t *testing.T) {
	local, asked := counting(t)
	proxy, err := url.Parse(local)
	if err != nil {
		t.Fatal(err)
	}
	for _, hc := range []*http.Client{NewProxiedHTTPClient(http.ProxyURL(proxy)), {Transport: &http.Transport{}}} {
		err := askForList(t, strings.Replace(local, "127.0.0.1", "localhost", 1), Confine(hc, publicOrigin, nil))
		if !errors.Is(err, ErrBadAddress) || asked.Load() != 0 {
			t.Errorf("%v, after %d requests", err, asked.Load())
		}
	}
}
