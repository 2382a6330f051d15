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

// Network joins listeners and dialers. The zero value is ready to use.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
}

// Listen returns a listener at an address of its own.
func (n *Network) Listen() net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	l := &listener{
		address: net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(len(n.listeners)+1))),
		arrived: make(chan net.Conn),
		closed:  make(chan struct{}),
	}
	n.listeners[l.address.String()] = l
	return l
}

// Dial is like [net.Dialer.DialContext]. Its connections have no buffer.
func (n *Network) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[address]
	n.mu.Unlock()
	if l != nil {
		near, far := net.Pipe()
		select {
		case l.arrived <- far:
			return near, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.closed:
		}
	}
	return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
}

type listener struct {
	address net.Addr
	arrived chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arrived:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}
