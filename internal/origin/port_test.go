package origin_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func clientTLS(t *testing.T, c *cluster, keyFile string) *tls.Config {
	key, err := credential.Load(keyFile)
	check(t, err)
	secure, err := key.ClientTLS(c.Repo.Authority)
	check(t, err)
	return secure
}

func TestIdleConnectionsAndRevokedKeysHoldUpNoPublish(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		revoked := clientTLS(t, c, c.Grant(credential.Mirror, "gone"))
		check(t, c.Admin.Revoke(t.Context(), "gone"))
		dial := func() net.Conn {
			conn, err := testcluster.Network.Dial(t.Context(), "tcp", config.ControlAddr(c.Nodes[0].Address))
			check(t, err)
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		start := time.Now()
		caller := tls.Client(dial(), revoked)
		fmt.Fprint(caller, "POST /v1/leads HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}")
		_, _ = io.Copy(io.Discard, caller) // until the node hangs up
		for range 9000 {
			dial()
			synctest.Wait() // for the node to accept it
		}
		c.Publish(files{"f": "one"})
		if took := time.Since(start); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// cutOffFrom returns a client whose packets to one node are lost.
func cutOffFrom(t *testing.T, c *cluster, node *testcluster.Node, keyFile string) *control.Client {
	client := control.NewClientWith(c.Repo.Origins, &http.Transport{
		TLSClientConfig: clientTLS(t, c, keyFile),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == config.ControlAddr(node.Address) {
				<-t.Context().Done()
				return nil, t.Context().Err()
			}
			return testcluster.Network.Dial(ctx, network, address)
		},
	}, 10*time.Second)
	t.Cleanup(client.Close)
	return client
}

func TestAPublisherThatReachesOnlyFollowersLandsUnderItsOwnGrant(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		leader := c.Leader()
		client := cutOffFrom(t, c, leader, c.Grant(credential.Publisher, "büilder", "own"))
		want := files{"own": noise(1, 3<<20)}
		outcome, err := change{Files: want}.Send(t.Context(), client)
		check(t, err)
		wantFiles(t, leader, outcome.Version, want)
		if root := openHead(t, c, leader, 1); root.Publisher != "büilder" || c.Leader() != leader {
			t.Errorf("%q published it, and %s leads", root.Publisher, c.Leader().Address)
		}
		_, err = change{Files: files{"other": "x"}}.Send(t.Context(), client)
		wantError(t, err, control.ErrDenied)
		_, err = control.Revoke.Do(t.Context(), client, "büilder")
		wantError(t, err, control.ErrDenied)
	})
}

func TestOnlyAMemberGetsTheLogOrSpeaksForAnother(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		transport := &http.Transport{TLSClientConfig: clientTLS(t, c, c.Grant(credential.Publisher, "p")), DialContext: testcluster.Network.Dial}
		defer transport.CloseIdleConnections()
		for path, method := range map[string]string{"/v1/peer/log": http.MethodGet, control.ProxiedPrefix + "/v1/members": http.MethodPost} {
			call, err := http.NewRequestWithContext(t.Context(), method, "https://"+config.ControlAddr(c.Nodes[0].Address)+path, nil)
			check(t, err)
			reply, err := transport.RoundTrip(call)
			check(t, err)
			reply.Body.Close()
			if reply.StatusCode != http.StatusForbidden {
				t.Errorf("%s: %s", path, reply.Status)
			}
		}
	})
}
