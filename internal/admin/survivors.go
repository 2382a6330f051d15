package admin

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/wire"
)

// A nodeClient reaches the TLS ports of other origin nodes, with the recovered node's credential.
type nodeClient struct{ transport *http.Transport }

func newNodeClient(node origin.Config, authority string) (*nodeClient, error) {
	key, err := credential.Parse(node.Credential)
	if err != nil {
		return nil, fail.As(fail.ErrUsage, "the node's credential: %w", err)
	}
	secure, err := key.ClientTLS(authority)
	if err != nil {
		return nil, err
	}
	dial := http.DefaultTransport.(*http.Transport).DialContext
	return &nodeClient{&http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			return dial(ctx, network, address)
		},
		TLSClientConfig:       secure,
		TLSHandshakeTimeout:   surveyTimeout,
		ResponseHeaderTimeout: surveyTimeout,
		DisableKeepAlives:     true,
	}}, nil
}

func (c *nodeClient) copyLog(ctx context.Context, address string) (*consensus.Log, error) {
	log, err := origin.CopyLog(ctx, c.transport, address)
	if err != nil {
		return nil, err
	}
	return &log, nil
}

// reader reads from a node as a member does. Its public port gives no objects while it lacks takedown orders.
func (c *nodeClient) reader(address string) *wire.Client {
	transport := c.transport.Clone()
	transport.ResponseHeaderTimeout = 0 // a fetch has its own limits
	return wire.NewClient("https://"+config.ControlAddr(address)+peer.ReadPrefix, &http.Client{Transport: transport})
}

// storedRoot returns a root from a node's store, even if the node may not answer readers.
func (c *nodeClient) storedRoot(ctx context.Context, address string, version uint64) ([]byte, error) {
	client := control.NewPeer(address, c.transport, surveyTimeout)
	defer client.Close()
	note, err := origin.StoredRootCall.Do(ctx, client, version)
	if err == nil && note == nil {
		err = wire.ErrNotHeld
	}
	return note, err
}

// shown returns what has told a node that the origin has lost data.
func (c *nodeClient) shown(ctx context.Context, address string) (origin.Shown, error) {
	client := control.NewPeer(address, c.transport, surveyTimeout)
	defer client.Close()
	shown, err := origin.ShownCall.Do(ctx, client, control.None{})
	if errors.Is(err, control.ErrNoSuchCall) {
		return shown, nil // the releases without it keep no such notes
	}
	return shown, err
}

// originNodes includes the recovered node's own address, since a node restored
// on another machine may share it with the one that it replaces.
func (s *survey) originNodes() []*server {
	return slices.DeleteFunc(s.all(), func(server *server) bool { return server.address == "" })
}

// refuseIfWorking fails if one of the nodes can still acknowledge publishes. A thief's origin doesn't count.
func (s *survey) refuseIfWorking(ctx context.Context, nodes []*server) error {
	var working atomic.Pointer[server]
	eachOf(nodes, func(node *server) {
		if s.mayBeThiefs(node.address) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		if _, err := node.Head(ctx, true); err == nil {
			working.Store(node)
		}
	})
	var refusal error
	if node := working.Load(); node != nil {
		refusal = fail.As(fail.ErrUsage, "%s still has a quorum, so nothing needs recovering; to go on anyway, stop a majority of the origin's nodes", node)
	}
	return cmp.Or(refusal, ctx.Err())
}

// fence tells the origin nodes of the recovery. Any that misses this finds out by asking.
func (s *survey) fence(ctx context.Context, keyList []byte) {
	eachOf(s.originNodes(), func(node *server) {
		client := control.NewPeer(node.address, s.nodes.transport, surveyTimeout)
		defer client.Close()
		_, err := control.Fence.Do(ctx, client, keyList)
		node.untold = err != nil
	})
}
