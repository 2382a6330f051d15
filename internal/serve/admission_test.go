package serve

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
)

func hostNumber(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}) }

func TestAHostBehindAProxyCannotFillTheServer(t *testing.T) {
	s := newSite(t, func(c *Config) { c.MaxConnections = 16 })
	s.publish(files{"f": "content"})
	const watch = "GET /watch?after=9&wait=25s HTTP/1.1\r\nHost: x\r\nX-Forwarded-For: 10.9.9.9, 192.0.2.1\r\n\r\n"
	for n := range 15 {
		fmt.Fprint(s.dial(), watch)
		eventually(t, func() bool { return s.server.port.Busy() == n+1 })
	}
	extra := s.dial()
	fmt.Fprint(extra, watch)
	if answer := string(must(io.ReadAll(extra))); !strings.HasPrefix(answer, "HTTP/1.1 503") || !strings.Contains(answer, "Retry-After: 1") {
		t.Errorf("its next request got %q", answer)
	}
	s.wantBody(s.do("/v/1/f", "X-Forwarded-For: 192.0.2.2"), 200, "content")
}

func TestIdleConnectionsNeverShutAClientOut(t *testing.T) {
	s := newSite(t, func(c *Config) { c.MaxConnections = 16 })
	s.publish(files{"f": "content"})
	for range 100 {
		s.dial()
	}
	s.wantBody(s.do("/v/1/f"), 200, "content")
	if open := s.server.port.Open(); open > 16 {
		t.Errorf("%d connections are open", open)
	}
}

func TestABusyConnectionIsNeverClosedForANewOneAndGivesItsPlaceBack(t *testing.T) {
	const watchers = 8
	s := newSite(t, func(c *Config) { c.MaxConnections = 2 * watchers })
	s.publish(files{"f": "content"})
	port := s.server.port
	var open []net.Conn
	for n := range watchers {
		open = append(open, s.dial())
		fmt.Fprint(open[n], "GET /watch?after=1&wait=25s HTTP/1.1\r\nHost: x\r\n\r\n")
		eventually(t, func() bool { return port.Busy() == n+1 })
	}
	for range 100 {
		open = append(open, s.dial())
	}
	// Connections are accepted in order, so this answer comes after all of those.
	s.wantBody(s.do("/v/1/f", "Connection: close"), 200, "content")
	s.publish(files{"g": "news"})
	for _, c := range open[:watchers] {
		if _, err := c.Read(make([]byte, 1)); err != nil {
			t.Fatal("a connection was closed in the middle of its request")
		}
	}
	for _, c := range open {
		check(c.Close())
	}
	eventually(t, func() bool { return port.Open() == 0 && port.Busy() == 0 })
}

// panickyNode panics when version 2 is read.
type panickyNode struct{ Node }

func (panickyNode) Hold(version uint64) {
	if version == 2 {
		panic("planted")
	}
}

func TestAPanicCostsOneConnection(t *testing.T) {
	s := newSite(t, func(c *Config) { c.Node = panickyNode{c.Node} })
	s.publish(files{"a": "1"})
	s.publish(files{"a": "2"})
	if got := s.do("/v/2/a"); got.err == nil {
		t.Errorf("got %d", got.code)
	}
	port := s.server.port
	eventually(t, func() bool { return port.Open() == 0 && port.Busy() == 0 })
	s.wantBody(s.do("/v/1/a"), 200, "1")
}

func TestOnlyTrustedProxiesAreBelieved(t *testing.T) {
	s := &Server{Config: Config{Settings: Settings{TrustedProxies: []Network{{netip.MustParsePrefix("10.1.0.0/16")}}}}}
	for _, c := range []struct{ peer, forwarded, want string }{
		{"192.0.2.1:5", "198.51.100.1", "192.0.2.1"},
		{"10.2.0.1:5", "198.51.100.1", "10.2.0.1"},
		{"127.0.0.1:5", "", "127.0.0.1"},
		{"[::1]:5", "203.0.113.9, 198.51.100.1", "198.51.100.1"},
		{"127.0.0.1:5", "203.0.113.9,198.51.100.1, 10.1.2.3", "198.51.100.1"},
		{"[::ffff:10.1.0.1]:5", "[2001:db8::1]:80", "2001:db8::1"},
		{"127.0.0.1:5", "198.51.100.1, unknown", "127.0.0.1"},
	} {
		r := &http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": {c.forwarded}}}
		if got := s.ClientAddress(r).String(); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestAFullServerAnswersMonitoringAndSaysThatItIsFull(t *testing.T) {
	s := newSite(t, func(c *Config) { c.MaxConnections = 64 })
	const readers, places = 52, 60
	s.publish(files{"f": "content"})
	for host := range places {
		request := "POST /lookup HTTP/1.1\r\nContent-Length: 100" // whose body never comes
		if host >= readers {
			request = "GET /watch?after=9&wait=25s HTTP/1.1"
		}
		fmt.Fprintf(s.dial(), "%s\r\nHost: x\r\nX-Forwarded-For: %s\r\n\r\n", request, hostNumber(host))
	}
	full := func() bool { return s.server.port.Busy() == places }
	eventually(t, full)
	s.want(s.do("/v/1/f"), 503)
	for path, want := range map[string]string{"/healthz": "ok", "/metrics": "slipway_problems 1", "/status": "turned away"} {
		eventually(t, full) // the last response's place is freed after its client has it
		if got := s.want(s.do(path), 200); !strings.Contains(got.body, want) {
			t.Errorf("%s lacks %q", path, want)
		}
	}
}
