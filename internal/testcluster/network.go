package testcluster

import (
	"context"
	"net"

	"github.com/harborline/slipway/internal/config"
)

// Cut loses, for good, all that this node sends on its own connections to
// another. Those that the other opens go on working.
func (n *Node) Cut(to *Node) { n.cuts.Store(config.ControlAddr(to.Address), true) }

func (n *Node) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return link{conn, n, address}, nil
}

// A link is a connection that can be cut.
type link struct {
	net.Conn
	from *Node
	to   string
}

func (l link) Write(b []byte) (int, error) {
	if _, cut := l.from.cuts.Load(l.to); cut {
		return len(b), nil
	}
	return l.Conn.Write(b)
}
