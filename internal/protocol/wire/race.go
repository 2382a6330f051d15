package wire

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// headStart is how long one address has before the next is tried too, as in [net.Dialer].
const headStart = 300 * time.Millisecond

// race connects to whichever of a host's addresses answers first, so that a dead one
// costs only headStart. [net.Dialer] does that only for a name that it resolves itself,
// and a second answer from DNS need not be the one that was checked.
func race(ctx context.Context, dial dialFunc, addresses []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected := make(chan net.Conn)
	failed := make(chan error, len(addresses))
	try := func(address netip.Addr) {
		conn, err := dial(ctx, "tcp", net.JoinHostPort(address.String(), port))
		if err != nil {
			failed <- err
			return
		}
		select {
		case connected <- conn:
		case <-ctx.Done():
			conn.Close()
			failed <- ctx.Err()
		}
	}

	var firstErr error
	untried := alternate(addresses)
	for left := len(addresses); left > 0; {
		var nextTurn <-chan time.Time
		if len(untried) > 0 {
			go try(untried[0])
			untried = untried[1:]
			nextTurn = time.After(headStart)
		}
		select {
		case conn := <-connected:
			return conn, nil
		case err := <-failed:
			firstErr = cmp.Or(firstErr, err)
			left--
		case <-nextTurn:
		}
	}
	return nil, cmp.Or(firstErr, errors.New("the host has no address"))
}

// alternate has IPv4 and IPv6 take turns, starting with the first address (RFC 8305).
func alternate(addresses []netip.Addr) (ordered []netip.Addr) {
	var preferred, others []netip.Addr
	for _, address := range addresses {
		address = address.Unmap()
		if address.Is4() == addresses[0].Unmap().Is4() {
			preferred = append(preferred, address)
		} else {
			others = append(others, address)
		}
	}
	for i := range addresses {
		if i < len(preferred) {
			ordered = append(ordered, preferred[i])
		}
		if i < len(others) {
			ordered = append(ordered, others[i])
		}
	}
	return ordered
}
