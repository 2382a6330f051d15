package serve

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

func hostNumber(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}) }

// lobby drives a connTable on a clock that moves a millisecond a step.
type lobby struct {
	*connTable
	now time.Time
}

func newLobby(size int) *lobby { return &lobby{connTable: newConnTable(size, 1)} }

func (l *lobby) connect(host int) *conn {
	l.now = l.now.Add(time.Millisecond)
	c := &conn{peer: hostNumber(host)}
	l.add(c, l.now)
	return c
}

// ask sends requests on new connections, and returns how many were admitted.
func (l *lobby) ask(host, requests int, class trafficClass) (admitted int) {
	for range requests {
		c := l.connect(host)
		if h, _ := l.begin(c, c.peer, class, l.now); h != nil {
			admitted++
		} else {
			l.remove(c)
		}
	}
	return admitted
}

func (l *lobby) busyOf(host int) int { return l.hosts[hostNumber(host)].busy }

func TestOneHostMayUseAllThatIsFreeAndNoMore(t *testing.T) {
	l := newLobby(160)
	if got := l.ask(1, 1000, reading); got != 130 {
		t.Errorf("a lone host got %d of the readers' 130 places", got)
	}
	if got := l.ask(2, 10, reading); got != 10 || l.busyOf(1) != 120 {
		t.Errorf("a newcomer got %d, and left the first %d", got, l.busyOf(1))
	}
	if l.ask(1, 1000, reading) != 0 || l.ask(2, 1000, reading) != 55 || l.busyOf(1) != 65 {
		t.Errorf("two greedy hosts have %d and %d", l.busyOf(1), l.busyOf(2))
	}
}

func TestAnHonestCrowdIsNotCutAndLeavesRoomForMirrors(t *testing.T) {
	l := newLobby(160)
	admitted := 0
	for host := range 500 {
		admitted += l.ask(host, 1, reading)
	}
	if admitted != 130 || l.busyOf(0) != 1 || l.busyOf(129) != 1 {
		t.Errorf("%d were admitted", admitted)
	}
	if got := l.ask(1000, 32, relaying); got != 20 {
		t.Errorf("a mirror got %d places", got)
	}
	if got := l.ask(1001, 1, reading); got != 1 || l.busyOf(1000) != 19 {
		t.Errorf("posing as a mirror shut a reader out")
	}
}

func TestWaitingConnectionsGiveWayByWaste(t *testing.T) {
	l := newLobby(100)
	for range connsPerHost {
		c := l.connect(1)
		l.begin(c, c.peer, relaying, l.now)
		l.end(c, l.now)
	}
	l.connect(2) // a quiet client
	l.now = l.now.Add(time.Second)
	for range 2000 {
		l.connect(3)
	}
	if l.len() != 100 {
		t.Fatalf("it holds %d connections", l.len())
	}
	if l.hosts[hostNumber(1)].waiting != connsPerHost || l.hosts[hostNumber(2)].waiting != 1 {
		t.Error("a flood of connections closed the others'")
	}
	for _, c := range l.all() {
		l.remove(c)
	}
	if len(l.hosts) != 0 || l.allBusy() != 0 {
		t.Errorf("%d hosts are left", len(l.hosts))
	}
}

func TestAHostBehindAProxyCannotFillTheServer(t *testing.T) {
	s := newSite(t, func(c *Config) { c.MaxConnections = 16 })
	s.publish(files{"f": "content"})
	const watch = "GET /watch?after=9&wait=25s HTTP/1.1\r\nHost: x\r\nX-Forwarded-For: 10.9.9.9, 192.0.2.1\r\n\r\n"
	for n := range 15 {
		fmt.Fprint(s.dial(), watch)
		eventually(t, func() bool { return s.server.limits.conns.allBusy() == n+1 })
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
	if open := s.server.limits.conns.len(); open > 16 {
		t.Errorf("%d connections are open", open)
	}
}

func TestABusyConnectionIsNeverClosedForANewOneAndGivesItsPlaceBack(t *testing.T) {
	const watchers = 8
	s := newSite(t, func(c *Config) { c.MaxConnections = 2 * watchers })
	s.publish(files{"f": "content"})
	conns := s.server.limits.conns
	var open []net.Conn
	for n := range watchers {
		open = append(open, s.dial())
		fmt.Fprint(open[n], "GET /watch?after=9&wait=25s HTTP/1.1\r\nHost: x\r\n\r\n")
		eventually(t, func() bool { return conns.allBusy() == n+1 })
	}
	busy := conns.all()
	for range 100 {
		open = append(open, s.dial())
	}
	// Connections are accepted in order, so this answer comes after all of those.
	s.wantBody(s.do("/v/1/f", "Connection: close"), 200, "content")
	for _, c := range busy {
		if !slices.Contains(conns.all(), c) {
			t.Fatal("a connection was closed in the middle of its request")
		}
	}
	for _, c := range open {
		check(c.Close())
	}
	eventually(t, func() bool { return conns.len() == 0 && conns.allBusy() == 0 })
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
	conns := s.server.limits.conns
	eventually(t, func() bool { return conns.len() == 0 && conns.allBusy() == 0 })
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
		if got := s.clientAddress(r).String(); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
	if hostOf(addressOf("2001:db8::1")) != hostOf(addressOf("2001:db8::ffff:2")) || hostOf(hostNumber(1)) == hostOf(hostNumber(2)) {
		t.Error("a host is an IPv6 /64 or an IPv4 address")
	}
}

func TestAFullServerAnswersMonitoringAndSaysThatItIsFull(t *testing.T) {
	s := newSite(t, func(c *Config) { c.MaxConnections = 64 })
	s.publish(files{"f": "content"})
	for host := range s.server.limits.conns.room(announcing) {
		fmt.Fprintf(s.dial(), "GET /watch?after=9&wait=25s HTTP/1.1\r\nHost: x\r\nX-Forwarded-For: %s\r\n\r\n", hostNumber(host))
	}
	full := func() bool { return s.server.limits.conns.allBusy() == s.server.limits.conns.room(announcing) }
	eventually(t, full)
	s.want(s.do("/v/1/f"), 503)
	for path, want := range map[string]string{"/healthz": "ok", "/metrics": "slipway_problems 1", "/status": "turned away"} {
		eventually(t, full) // the last response's place is freed after its client has it
		if got := s.want(s.do(path), 200); !strings.Contains(got.body, want) {
			t.Errorf("%s lacks %q", path, want)
		}
	}
}
