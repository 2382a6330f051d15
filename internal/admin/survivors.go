package admin

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/wire"
)

// survivors are the origin's other nodes, which may or may not be running.
type survivors struct {
	addresses []string
	transport *http.Transport // shows the recovered node's credential
}

func findSurvivors(node origin.Config) (*survivors, error) {
	key, err := credential.Parse(node.Credential)
	if err != nil {
		return nil, fail.As(fail.ErrUsage, "the node's credential: %w", err)
	}
	secure, err := key.ClientTLS(node.Repo.Authority)
	if err != nil {
		return nil, err
	}
	dial := http.DefaultTransport.(*http.Transport).DialContext
	s := &survivors{transport: &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			return dial(ctx, network, address)
		},
		TLSClientConfig:       secure,
		TLSHandshakeTimeout:   surveyTimeout,
		ResponseHeaderTimeout: surveyTimeout,
	}}
	s.add(slices.Concat(addresses(node.Members), node.Repo.Origins))
	return s, nil
}

// add takes addresses or URLs. The node's own address stays in, since a node
// restored on another machine may share it with the one that it replaces.
func (s *survivors) add(nodes []string) {
	for _, node := range nodes {
		if address := strings.TrimPrefix(node, "http://"); !slices.Contains(s.addresses, address) {
			s.addresses = append(s.addresses, address)
		}
	}
}

func (s *survivors) urls() []string { return config.Repo{Origins: s.addresses}.OriginURLs() }

// copyLogs returns the logs of the survivors that are running.
func (s *survivors) copyLogs(ctx context.Context, log *slog.Logger) [][]byte {
	logs := make([][]byte, len(s.addresses))
	var copying sync.WaitGroup
	for i, address := range s.addresses {
		copying.Go(func() {
			data, err := origin.CopyLog(ctx, s.transport, address)
			if err != nil {
				log.Debug("no log from an origin node", "node", address, "error", err)
				return
			}
			logs[i] = data
		})
	}
	copying.Wait()
	return logs
}

// refuseIfWorking fails if the survivors can still acknowledge publishes.
func (s *survivors) refuseIfWorking(ctx context.Context) error {
	var group errgroup.Group
	for _, url := range s.urls() {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			if _, err := wire.NewClient(url, http.DefaultClient).Head(ctx, true); err == nil {
				return fail.As(fail.ErrUsage, "%s still has a quorum, so nothing needs recovering; to go on anyway, stop a majority of the origin's nodes", url)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// fence tells the survivors of the recovery. Any that misses this finds out by asking.
func (s *survivors) fence(ctx context.Context, keyList []byte) {
	var telling sync.WaitGroup
	for _, address := range s.addresses {
		telling.Go(func() {
			peer := control.NewPeer(address, s.transport, surveyTimeout)
			defer peer.Close()
			_, _ = control.Fence.Do(ctx, peer, keyList)
		})
	}
	telling.Wait()
}
