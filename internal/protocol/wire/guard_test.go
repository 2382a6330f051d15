package wire

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

// pretend returns a network in memory on which every address leads to handler.
func pretend(t *testing.T, handler http.Handler, dialed *[]string) network {
	var memory testnet.Network
	listener := memory.Listen()
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	names := map[string][]string{
		"public.test": {"192.0.2.1"}, "private.test": {"10.0.0.1"}, "both.test": {"192.0.2.1", "10.0.0.1"},
		"itself.test": {"127.0.1.1"}, "localhost": {"127.0.0.1"},
	}
	return network{
		lookUp: func(_ context.Context, _, host string) (addresses []netip.Addr, _ error) {
			if address, err := netip.ParseAddr(host); err == nil {
				return []netip.Addr{address}, nil
			}
			for _, address := range names[host] {
				addresses = append(addresses, netip.MustParseAddr(address))
			}
			return addresses, nil
		},
		dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			*dialed = append(*dialed, address)
			return memory.Dial(ctx, network, listener.Addr().String())
		},
	}
}

func TestAMirrorsAddressIsNoNarrowerThanTheOrigins(t *testing.T) {
	hosts := map[scope][]string{
		unusable: {"0.0.0.0", "0.1.2.3", "[::]", "[fe80::1]", "224.0.0.1"},
		loopback: {"127.0.0.1", "[::1]", "[::ffff:127.0.0.1]", "localhost", "itself.test"},
		private:  {"10.1.2.3", "100.64.0.1", "[fd00::1]", "[fec0::1]", "[64:ff9b::10.0.0.1]", "[64:ff9b:1::1]", "private.test", "both.test"},
		public:   {"192.0.2.1", "[2001:db8::1]", "public.test"},
	}
	for origin, narrowest := range map[string]scope{
		"127.0.0.1": loopback, "localhost": loopback, "itself.test": private, "private.test": private, "public.test": public, "unknown.test": public,
	} {
		var dialed []string
		client := Guard{Origins: []string{"http://" + origin + ":8000"}}.clientOn(pretend(t, http.NotFoundHandler(), &dialed))
		for s, hosts := range hosts {
			for _, host := range hosts {
				dialed = nil
				response, err := client.Get("http://" + host)
				if err == nil {
					response.Body.Close()
				}
				if allowed := s >= narrowest; allowed != (err == nil) || allowed != (len(dialed) > 0) {
					t.Errorf("from an origin at %s, %s gave %v after dialling %v", origin, host, err, dialed)
				}
			}
		}
	}
}

func TestARedirectIsHeldToTheSameRule(t *testing.T) {
	var dialed []string
	redirect := http.RedirectHandler("http://private.test/", http.StatusFound)
	response, err := Guard{Origins: []string{"http://192.0.2.9"}}.clientOn(pretend(t, redirect, &dialed)).Get("http://public.test/")
	if err == nil {
		response.Body.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "10.0.0.1 is a private address") || len(dialed) != 1 {
		t.Errorf("got %v after dialling %v", err, dialed)
	}
}

func TestATrustedHostIsReachedButNotWhereItRedirects(t *testing.T) {
	var dialed []string
	guard := Guard{Origins: []string{"http://192.0.2.9"}, Trusted: []string{"http://127.0.0.1:81/prefix"}}
	redirect := http.RedirectHandler("http://127.0.0.1:82/", http.StatusFound)
	response, err := guard.clientOn(pretend(t, redirect, &dialed)).Get("http://127.0.0.1:81/")
	if err == nil {
		response.Body.Close()
	}
	if !errors.Is(err, ErrBadAddress) || len(dialed) != 1 {
		t.Errorf("got %v after dialling %v", err, dialed)
	}
}
