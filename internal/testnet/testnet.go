// Package testnet is a network in memory. Waiting on it counts as idle inside a
// [testing/synctest] bubble, which waiting on a socket doesn't. So a timer fires
// only when nothing else can happen, however slow the machine is.
package testnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

const backlog = 1024

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Network joins listeners and dialers. The zero value is ready to use. Bubbles
// may share one, if each dials only its own listeners.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	lastPort  uint16
}

// Listen returns a listener at an address of its own. The port after it is free too.
func (n *Network) Listen() net.Listener {
	n.mu.Lock()
	n.lastPort += 2
	address := netip.AddrPortFrom(loopback, n.lastPort)
	n.mu.Unlock()
	return n.ListenAt(address.String())
}

// ListenAt returns a listener at IP:PORT, which must be free.
func (n *Network) ListenAt(address string) net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	} else if n.listeners[address] != nil {
		panic(address + " is in use")
	}
	l := &listener{network: n, address: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), arrivals: make(chan net.Conn, backlog)}
	n.listeners[address] = l
	return l
}

// Dial is like [net.Dialer.DialContext]. It never waits.
func (n *Network) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	if l == nil || len(l.arrivals) == backlog {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	up, down, from := newPipe(), newPipe(), net.TCPAddrFromAddrPort(netip.AddrPortFrom(loopback, 1))
	l.arrivals <- &conn{in: up, out: down, local: l.address, remote: from}
	return &conn{in: down, out: up, local: from, remote: l.address}, nil
}

type listener struct {
	network  *Network
	address  net.Addr
	arrivals chan net.Conn // closed with the listener
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.arrivals; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	n := l.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[l.address.String()] == l {
		delete(n.listeners, l.address.String())
		close(l.arrivals)
		for c := range l.arrivals {
			c.Close()
		}
	}
	return nil
}
