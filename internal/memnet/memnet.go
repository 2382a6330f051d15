// Package memnet is TCP in memory, for tests. Waiting on it counts as being idle
// in a [testing/synctest] bubble, as waiting on a socket doesn't, so servers and
// their clients can run on the bubble's clock whatever the machine's speed.
//
// The process has one table of addresses, so a bubble must dial only its own.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

const backlog = 1024

var (
	mu        sync.Mutex
	listeners = map[string]*listener{}
	lastPort  uint16
)

// Listen opens IP:PORT. Port 0 stands for one that has not been given out
// lately, and neither has the next.
func Listen(address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	mu.Lock()
	defer mu.Unlock()
	if at.Port() == 0 {
		lastPort = lastPort%60000 + 2
		at = netip.AddrPortFrom(at.Addr(), 1024+lastPort)
	}
	if listeners[at.String()] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: syscall.EADDRINUSE}
	}
	l := &listener{addr: net.TCPAddrFromAddrPort(at), arrivals: make(chan net.Conn, backlog)}
	listeners[at.String()] = l
	return l, nil
}

// Dial is like [net.Dialer.DialContext]. It never waits.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	mu.Lock()
	defer mu.Unlock()
	l := listeners[address]
	if l == nil || len(l.arrivals) == backlog {
		return nil, &net.OpError{Op: "dial " + address, Net: network, Err: syscall.ECONNREFUSED}
	}
	up, down, from := newPipe(), newPipe(), &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}
	l.arrivals <- &conn{in: up, out: down, local: l.addr, remote: from}
	return &conn{in: down, out: up, local: from, remote: l.addr}, nil
}

type listener struct {
	addr     net.Addr
	arrivals chan net.Conn // closed with the listener
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.arrivals; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	mu.Lock()
	defer mu.Unlock()
	if listeners[l.addr.String()] != l {
		return net.ErrClosed
	}
	delete(listeners, l.addr.String())
	close(l.arrivals)
	for c := range l.arrivals {
		c.Close()
	}
	return nil
}
