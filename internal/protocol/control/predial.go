package control

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/harborline/slipway/internal/base/config"
)

// A lane takes one round trip to connect, and one for its handshake. The first costs the uplink a twentieth of the bytes,
// so it is made as soon as lanes may be needed: while the leader says what it lacks, or while another is elected.

// predialLife is well within a node's patience with a connection that says nothing.
const predialLife = 3 * time.Second

// predial starts so many connections to a node, unless it has some already. Any that no lane takes are closed.
func (c *Client) predial(ctx context.Context, node string, count int) {
	address := config.ControlAddr(node)
	if c.http.Proxy != nil {
		if proxy, err := c.http.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: address}}); proxy != nil || err != nil {
			return
		}
	}
	dials := make(chan chan net.Conn, count)
	if _, started := c.predialed.LoadOrStore(address, dials); started {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, predialLife)
	for range count {
		dialed := make(chan net.Conn, 1)
		dials <- dialed
		go func() {
			defer close(dialed)
			if conn, err := c.http.DialContext(ctx, "tcp", address); err == nil {
				dialed <- conn
			}
		}()
	}
	close(dials)
	context.AfterFunc(ctx, func() {
		cancel()
		c.predialed.Delete(address)
		for dialed := range dials {
			discard(dialed)
		}
	})
}

func discard(dialed <-chan net.Conn) {
	if conn := <-dialed; conn != nil {
		_ = conn.Close()
	}
}

// dialLane takes a connection that predial has started, or else makes one.
func (c *Client) dialLane(ctx context.Context, network, address string) (net.Conn, error) {
	if dials, found := c.predialed.Load(address); found {
		if dialed := <-dials.(chan chan net.Conn); dialed != nil {
			select {
			case conn := <-dialed:
				if conn != nil {
					return conn, nil
				}
			case <-ctx.Done():
				go discard(dialed)
				return nil, ctx.Err()
			}
		}
	}
	return c.http.DialContext(ctx, network, address)
}
