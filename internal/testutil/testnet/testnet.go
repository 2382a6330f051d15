// Package testnet is a network in memory. Waiting on it counts as idle inside a
// [testing/synctest] bubble, which waiting on a socket doesn't. So a timer fires
// only when nothing else can happen, however slow the machine is.
package testnet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// Host is in every address that a network gives out, which tells them from real ones.
const Host = "127.0.0.77"

const backlog = 1024

// Network joins listeners and dialers. The zero value is ready to use. Bubbles
// may share one, if each dials only its own listeners.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	lastPort  uint16
}

// NewAddress returns an address that is free, as is the port after it.
func (n *Network) NewAddress() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lastPort = n.lastPort%60000 + 2
	return fmt.Sprint(Host, ":", n.lastPort)
}

// Listen returns a listener at an address of its own.
func (n *Network) Listen() net.Listener {
	return n.ListenAt(n.NewAddress())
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
	up := newPipe()
	down := newPipe()
	from := &net.TCPAddr{IP: net.ParseIP(Host), Port: 1}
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
