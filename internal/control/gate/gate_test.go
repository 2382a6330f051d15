package gate

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"
)

// fakeConn is a connection that has endless data, from a chosen address.
type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) Read(p []byte) (int, error) { return len(p), nil }
func (c *fakeConn) Close() error               { c.closed = true; return nil }
func (c *fakeConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.from), 1))
}

type fakeListener struct {
	net.Listener
	next *fakeConn
}

func (l *fakeListener) Accept() (net.Conn, error) { return l.next, nil }

func connect(t *testing.T, g *Gate, from string) (*gatedConn, *fakeConn) {
	t.Helper()
	raw := &fakeConn{from: from}
	g.Listener.(*fakeListener).next = raw
	conn, err := g.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return conn.(*gatedConn), raw
}

func stillOpen(conns []*fakeConn) (open int) {
	for _, conn := range conns {
		if !conn.closed {
			open++
		}
	}
	return open
}

func TestACrowdClosesOnlyItsOwnConnections(t *testing.T) {
	for name, address := range map[string]func(int) string{
		"one address":      func(int) string { return "192.0.2.1" },
		"one IPv6 network": func(i int) string { return fmt.Sprintf("2001:db8::%x", i) },
	} {
		g := New(new(fakeListener), MaxConnections)
		_, other := connect(t, g, "192.0.2.2")
		var crowd []*fakeConn
		for i := range 5000 {
			_, raw := connect(t, g, address(i))
			crowd = append(crowd, raw)
		}
		if want := shares[Stranger].total - 1; other.closed || stillOpen(crowd) != want || crowd[len(crowd)-1].closed {
			t.Errorf("%s: the other's is closed: %v; the crowd keeps %d, want its newest %d", name, other.closed, stillOpen(crowd), want)
		}
	}
}

func TestNoClassTakesAnothersRoom(t *testing.T) {
	g := New(new(fakeListener), MaxConnections)
	conn, member := connect(t, g, "192.0.2.1")
	g.admit(conn, Member, "node")
	_, handshake := connect(t, g, "192.0.2.1")
	var strangers, oneMirror []*fakeConn
	for i := range 5000 {
		_, raw := connect(t, g, fmt.Sprintf("10.0.%d.%d", i/256, i%256))
		strangers = append(strangers, raw)
		conn, raw := connect(t, g, "192.0.2.9")
		g.admit(conn, Mirror, "mirror")
		oneMirror = append(oneMirror, raw)
	}
	if member.closed || handshake.closed {
		t.Errorf("closed: a member's connection %v, its next handshake %v", member.closed, handshake.closed)
	}
	if stillOpen(strangers) > shares[Stranger].total || stillOpen(oneMirror) != shares[Mirror].each {
		t.Errorf("strangers keep %d connections, and one mirror %d", stillOpen(strangers), stillOpen(oneMirror))
	}
}

func TestOnlyAGrantedKeyMaySendMuch(t *testing.T) {
	g := New(new(fakeListener), MaxConnections)
	conn, _ := connect(t, g, "192.0.2.1")
	for _, class := range []Class{Stranger, Publisher, Stranger} {
		g.admit(conn, class, "key")
		n, err := io.CopyN(io.Discard, conn, 1<<20)
		if limited := errors.Is(err, errStrangerSentTooMuch) && n <= strangerBytes; limited != (class == Stranger) {
			t.Errorf("class %d sent %d bytes, and then: %v", class, n, err)
		}
	}
	conn.Close()
	for class, pool := range g.pools {
		if pool.open != 0 || len(pool.byHolder) != 0 {
			t.Errorf("class %d still counts a connection", class)
		}
	}
}
