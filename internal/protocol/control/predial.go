package control

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/control/stripe"
)

// A lane takes one round trip to connect, and one for its handshake. The first costs the uplink a twentieth of the bytes,
// so it is made as soon as lanes may be needed: while the leader says what it lacks, or while another is elected.

// predialLife is well within a node's patience with a connection that says nothing.
const predialLife = 3 * time.Second

// predial starts so many connections to a node, unless it has some already. Any that no lane takes are closed.
func (c *Client) predial(ctx context.Context, node string, count int) (started bool) {
	address := config.ControlAddr(node)
	if c.http.Proxy != nil {
		if proxy, err := c.http.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: address}}); proxy != nil || err != nil {
			return false
		}
	}
	dials := make(chan chan net.Conn, count)
	if _, already := c.predialed.LoadOrStore(address, dials); already {
		return false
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
	return true
}

// warmedCalls are about as many as an upload has under way besides its lanes.
const warmedCalls = 4

// warmCalls opens connections to a node that may be about to lead. All of an upload's calls turn to it at
// once, and the lanes' bytes wait for the answer to any one that has to make a handshake first.
func (c *Client) warmCalls(node string) {
	for range warmedCalls {
		try := c.newLeaderSearch(string(Leads)).attempt(c.news.running, route{node: node})
		// An empty piece is answered at once, where a probe would hold its connection until the election ends.
		go func() { _, _ = sendPiece(try, withRequest(string(UploadPiece), ""), stripe.Piece{}) }()
	}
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
