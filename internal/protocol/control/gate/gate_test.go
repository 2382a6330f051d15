package gate

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

// fakeConn is a connection that has endless data, from a chosen address.
type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) Read(p []byte) (int, error)  { return len(p), nil }
func (c *fakeConn) Write(p []byte) (int, error) { return len(p), nil }
func (c *fakeConn) Close() error                { c.closed = true; return nil }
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
		if pool.open != 0 || len(pool.holders) != 0 {
			t.Errorf("class %d still counts a connection", class)
		}
	}
}

func host(i int) string { return fmt.Sprintf("10.0.%d.%d", i/256, i%256) }

// checkIn connects a fleet, and returns the connections that may stay.
func checkIn(t *testing.T, g *Gate, mirrors int) (kept []*fakeConn) {
	for i := range mirrors {
		conn, raw := connect(t, g, host(i))
		stays := g.admit(conn, Mirror, fmt.Sprint("mirror-", i))
		if raw.closed {
			t.Fatalf("mirror %d got no answer", i)
		}
		if stays {
			conn.set(idle)
			kept = append(kept, raw)
		} else {
			conn.Close()
		}
	}
	return kept
}

func TestAFleetAndAFarmOnOneKeyKeepWhatTheyUse(t *testing.T) {
	for _, class := range []Class{Publisher, Admin} {
		g := New(new(fakeListener), LimitFor(20_000))
		fleet := checkIn(t, g, 5000)
		var waiting []*fakeConn
		for range 400 {
			conn, raw := connect(t, g, "192.0.2.1")
			g.admit(conn, class, "farm")
			waiting = append(waiting, raw)
		}
		for range 400 * 32 {
			spare, _ := connect(t, g, "192.0.2.1")
			g.admit(spare, class, "farm")
			spare.set(idle)
		}
		if stillOpen(fleet) != 5000 || stillOpen(waiting) != 400 {
			t.Errorf("class %d: %d mirrors keep their connections, and %d builders their calls", class, stillOpen(fleet), stillOpen(waiting))
		}
	}
}

func TestMirrorsThatDoNotFitDisplaceNoOthers(t *testing.T) {
	g := New(new(fakeListener), 2000)
	if kept := checkIn(t, g, 5000); len(kept) < 1900 || stillOpen(kept) != len(kept) {
		t.Errorf("%d were let stay, of which %d are open", len(kept), stillOpen(kept))
	}
}

func TestBorrowedRoomIsGivenBack(t *testing.T) {
	const limit = 2000
	g := New(new(fakeListener), limit)
	fleet := checkIn(t, g, limit)
	var calls []*fakeConn
	for _, class := range []Class{Publisher, Admin, Member, Stream} {
		for i := range g.pools[class].reserved {
			conn, raw := connect(t, g, "192.0.2.1")
			g.admit(conn, class, fmt.Sprint("key-", i))
			calls = append(calls, raw)
		}
	}
	if stillOpen(calls) != len(calls) || stillOpen(fleet) < g.pools[Mirror].reserved || stillOpen(fleet)+len(calls) > limit+leastShare {
		t.Errorf("%d of %d calls are open, and %d mirrors", stillOpen(calls), len(calls), stillOpen(fleet))
	}
}

func TestACrowdEndsNoHandshakeThatHasBeenAnswered(t *testing.T) {
	g := New(new(fakeListener), MaxConnections)
	conn, answered := connect(t, g, "192.0.2.1")
	_, _ = conn.Write([]byte("hello"))
	for i := range 5000 {
		connect(t, g, host(i))
	}
	if answered.closed {
		t.Error("it was closed")
	}
}

func TestACrowdsHandshakesTakeTurnsAndHoldUpNobodyElse(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		g := New(new(fakeListener), MaxConnections)
		publisher, _ := connect(t, g, "192.0.2.1")
		_, _ = publisher.Write(nil)
		g.admit(publisher, Publisher, "key")
		working := make(chan *gatedConn, 1000)
		for i := range cap(working) {
			conn, _ := connect(t, g, host(i))
			go func() {
				_, _ = conn.Read(make([]byte, 1))
				working <- conn
			}()
		}
		synctest.Wait()
		if want := cap(g.pools[Stranger].turns.taken); len(working) != want {
			t.Errorf("%d handshakes are being worked on, want %d", len(working), want)
		}
		next, _ := connect(t, g, "192.0.2.1")
		for _, conn := range []*gatedConn{publisher, next} { // a wait would be a deadlock
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				t.Error(err)
			}
		}
		for range cap(working) / 2 { // an answer passes the turn on, and so does a failure
			_, _ = (<-working).Write(nil)
			(<-working).Close()
		}
	})
}

func TestOneHostsHandshakesDelayAnothersByOneTurn(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		g := New(new(fakeListener), MaxConnections)
		working := make(chan *gatedConn, 1000)
		begin := func(from string) *gatedConn {
			conn, _ := connect(t, g, from)
			go func() {
				_, _ = conn.Read(make([]byte, 1))
				working <- conn
			}()
			synctest.Wait()
			return conn
		}
		for range cap(working) - 1 {
			begin("192.0.2.1")
		}
		want := len(working) + 1
		publisher := begin("192.0.2.2")
		for answered := range cap(working) {
			conn := <-working
			if conn == publisher && answered != want {
				t.Errorf("the publisher waited for %d handshakes, want %d", answered, want)
			}
			_, _ = conn.Write(nil)
			synctest.Wait()
		}
	})
}

type pipeListener struct {
	net.Listener
	protocols []string
}

// Accept returns a connection on which a real client has begun its handshake.
func (l *pipeListener) Accept() (net.Conn, error) {
	server, client := net.Pipe()
	secure := tls.Client(client, &tls.Config{ServerName: "origin.example.org", NextProtos: l.protocols})
	go func() { _ = secure.Handshake() }() // which ends when the server closes
	return server, nil
}

func TestBuildersHandshakesHoldUpNoFixFromTheirHost(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const firstRead = 512 // crypto/tls asks for no less
		listener := &pipeListener{protocols: []string{BackgroundProtocol}}
		g := New(listener, MaxConnections)
		for range 400 {
			builder, _ := g.Accept()
			defer builder.Close()
			go func() { _, _ = builder.Read(make([]byte, firstRead)) }()
		}
		synctest.Wait()
		listener.protocols = nil
		fix, _ := g.Accept()
		defer fix.Close()
		if _, err := fix.Read(make([]byte, firstRead)); err != nil { // a wait would be a deadlock
			t.Error(err)
		}
	})
}
