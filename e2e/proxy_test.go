package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// pass carries one direction of a connection to its end.
func pass(to, from net.Conn) { _, _ = io.Copy(to, from); to.Close() }

// startProxy runs an outbound proxy that takes every host's name to mean this machine.
func (s *site) startProxy() (url string) {
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		_, port, _ := net.SplitHostPort(addr)
		return new(net.Dialer).DialContext(ctx, network, "127.0.0.1:"+port)
	}
	forward := &httputil.ReverseProxy{
		Rewrite: func(*httputil.ProxyRequest) {}, Transport: &http.Transport{DialContext: dial}, FlushInterval: -1,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect {
			forward.ServeHTTP(w, r)
			return
		}
		server, err := dial(r.Context(), "tcp", r.Host)
		if err != nil {
			forward.ErrorHandler(w, r, err)
			return
		}
		client, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go pass(server, client)
		pass(client, server)
	}))
	s.t.Cleanup(proxy.Close)
	return proxy.URL
}

// No name here resolves, so whatever works went through the proxy.
func TestEveryRoleWorksThroughAnOutboundProxy(t *testing.T) {
	need(t, "curl")
	s := newShell(t)
	proxy, origin, mirror := s.startProxy(), testport.Addr(t, "127.0.0.1"), testport.Addr(t, "127.0.0.1")
	named := strings.NewReplacer("127.0.0.1", "slipway.invalid").Replace
	s.env = append(s.env, "HTTP_PROXY="+proxy, "HTTPS_PROXY="+proxy,
		"SLIPWAY_REPO=keys/repo.toml", "SLIPWAY_KEY=keys/admin.key", "SLIPWAY_MARK_DIR="+s.dir)

	s.sh("slipway init keys --origin %s", named(origin))
	stopOrigin := s.serve("slipway origin --config keys/origin-0.toml --data origin --listen %s 2>origin.log", origin)
	s.sh("slipway grant mirror leaf -o keys/leaf.key")
	s.serve("slipway mirror --data leaf --key keys/leaf.key --no-relay --listen %s --advertise http://%s 2>leaf.log", mirror, named(mirror))
	s.sh("mkdir tree; echo hello >tree/file; slipway publish tree")

	s.awaitOutput(`"version":1,"lag":0`, "curl -fs http://%s/fleet", origin) // it has checked in
	s.sh(`curl -fs http://%s/fleet | grep -q '"relay":false'`, origin)
	stopOrigin()
	s.sh("slipway get --state reader --mirror http://%s -o got; diff -r tree got", named(mirror))

	secrets := s.sh("grep -rh -A1 'BEGIN PRIVATE' keys | grep -v -e --; grep -rho \"PRIVATE+KEY[^']*\" keys")
	logs := s.sh("cat origin.log leaf.log")
	for secret := range strings.FieldsSeq(secrets) {
		if strings.Contains(logs, secret) {
			t.Errorf("a secret is in the logs:\n%s", logs)
		}
	}
}
