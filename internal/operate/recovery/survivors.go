package recovery

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// A nodeClient reaches the TLS ports of other origin nodes, with the recovered node's credential.
type nodeClient struct {
	transport *http.Transport
	permit    []byte // see [peer.HeaderPermit]
}

func newNodeClient(node origin.Config, authority string, root trust.Signer) (*nodeClient, error) {
	key, err := credential.Parse(node.Credential)
	if err != nil {
		return nil, fail.As(fail.ErrUsage, "the node's credential: %w", err)
	}
	secure, err := key.ClientTLS(authority)
	if err != nil {
		return nil, err
	}
	permit, err := root.SignPermit(node.Repo.Name, key.Key)
	if err != nil {
		return nil, err
	}
	dial := http.DefaultTransport.(*http.Transport).DialContext
	return &nodeClient{permit: permit, transport: &http.Transport{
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
	return peer.PermittedReader(config.ControlAddr(address), transport, c.permit)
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

// lossProofs returns what has told a node that the origin has lost data.
func (c *nodeClient) lossProofs(ctx context.Context, address string) (origin.LossProofs, error) {
	client := control.NewPeer(address, c.transport, surveyTimeout)
	defer client.Close()
	return origin.LossProofsCall.Do(ctx, client, control.None{})
}

// originNodes includes the recovered node's own address, since a node restored
// on another machine may share it with the one that it replaces.
func (s *survey) originNodes() []*server {
	return slices.DeleteFunc(s.all(), func(server *server) bool { return server.address == "" })
}

// findWorking notes which of the nodes can still acknowledge publishes.
func (s *survey) findWorking(ctx context.Context, nodes []*server) {
	eachOf(nodes, func(node *server) {
		if s.disregards(node) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		_, err := node.Head(ctx, true)
		node.working = err == nil
	})
}

// markStrangers sets aside the logs of nodes that only the online key calls members, if that may be stolen. A thief's
// copy of a node could well have the best log. The known nodes are at the given addresses, or in a known node's log.
func (s *survey) markStrangers(known []string, own consensus.Log) {
	var vouched consensus.Survivors
	learn := func(log consensus.Log) {
		for _, m := range log.Members {
			known = append(known, peer.ToPublic(m).Address)
		}
	}
	learn(own)
	unknown := slices.DeleteFunc(s.originNodes(), func(node *server) bool { return node.log == nil })
	for {
		i := slices.IndexFunc(unknown, func(node *server) bool { return slices.Contains(known, node.address) })
		if i < 0 {
			break
		}
		learn(*unknown[i].log)
		vouched.Logs = append(vouched.Logs, *unknown[i].log)
		unknown = slices.Delete(unknown, i, i+1)
	}
	if _, choice := vouched.Choose(own); !s.Stolen && !choice.Complete { // a complete log would name every member
		return
	}
	for _, node := range unknown {
		node.stranger, node.log = true, nil
	}
}

// fence tells the origin nodes and the mirrors of the recovery. A node that misses this hears it from a mirror, or by asking.
func (s *survey) fence(ctx context.Context, keyList []byte) {
	var telling sync.WaitGroup
	defer telling.Wait()
	telling.Go(func() {
		eachOf(s.heardMirrors(), func(mirror *server) {
			_, err := patiently(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, mirror.Fence(ctx, keyList) })
			mirror.untold = err != nil
		})
	})
	eachOf(s.originNodes(), func(node *server) {
		client := control.NewPeer(node.address, s.nodes.transport, surveyTimeout)
		defer client.Close()
		_, err := control.Fence.Do(ctx, client, keyList)
		node.untold = err != nil
	})
}

func (s *survey) heardMirrors() []*server {
	return slices.DeleteFunc(s.all(), func(server *server) bool { return server.address != "" || !server.answered() })
}

// leftBehind returns the nodes that the recovered origin is to go on asking. A thief's has nothing that is wanted.
func (s *survey) leftBehind() (nodes []state.LeftNode) {
	for _, node := range s.originNodes() {
		if node.address != s.self && !node.stranger && !s.disregards(node) {
			nodes = append(nodes, state.LeftNode{Address: node.address, Heard: node.log != nil})
		}
	}
	return nodes
}

// survivors returns the origin nodes' logs. Those of the latest recovery's cluster
// count, which is a later one than this disk's if that is old enough.
func (s *survey) survivors(disk *origin.Folder) consensus.Survivors {
	var old consensus.Survivors
	if !disk.Log.Empty() {
		old.Cluster = disk.Log.Cluster
	}
	latest := disk.Board.Chain().Latest().Epoch()
	for _, server := range s.all() {
		if server.log == nil || server.log.Empty() {
			continue
		}
		old.Logs = append(old.Logs, *server.log)
		if epoch := s.epochOf(server); epoch > latest || old.Cluster == "" {
			latest = epoch
			old.Cluster = server.log.Cluster
		}
	}
	return old
}

func (s *survey) epochOf(server *server) uint64 {
	return s.chain.Through(max(1, server.news.KeySeq)).Latest().Epoch()
}
