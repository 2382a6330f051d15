package origin_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A lateLink keeps back all that its connection sends from when holds first says so.
type lateLink struct {
	net.Conn
	holds func() bool
	late  *bytes.Buffer
}

func (l *lateLink) Write(b []byte) (int, error) {
	if l.late == nil && l.holds() {
		l.late = new(bytes.Buffer)
	}
	if l.late != nil {
		return l.late.Write(b)
	}
	return l.Conn.Write(b)
}

// relayLate relays connections to a node's TLS port. What one of them holds back arrives once release is closed.
func relayLate(t *testing.T, node *testcluster.Node, holds func() bool, release <-chan struct{}) (address string) {
	address = testcluster.Network.NewAddress()
	listener := testcluster.Network.ListenAt(config.ControlAddr(address))
	t.Cleanup(func() { listener.Close() })
	relay := func(from net.Conn) {
		defer from.Close()
		to, err := testcluster.Network.Dial(t.Context(), "tcp", config.ControlAddr(node.Address))
		if err != nil {
			return
		}
		defer to.Close()
		go func() { _, _ = io.Copy(from, to) }()
		link := &lateLink{Conn: to, holds: holds}
		_, _ = io.Copy(link, from)
		if link.late != nil {
			<-release
			_, _ = to.Write(link.late.Bytes())
			time.Sleep(time.Second)
		}
	}
	go func() {
		for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
			go relay(from)
		}
	}()
	return address
}

func TestADelayedCopyOfARevocationSparesTheNamesNextKey(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Grant(credential.Publisher, "builder")
		var first sync.Once
		held := false
		release := make(chan struct{})
		repo := c.Repo
		repo.Origins = []string{relayLate(t, c.Nodes[0], func() (holds bool) {
			if _, err := os.Stat(c.AdminKey + ".notes"); err == nil { // that is written just before the call
				first.Do(func() { holds, held = true, true })
			}
			return holds
		}, release)}
		repoFile := filepath.Join(t.TempDir(), admin.RepoFile)
		check(t, repo.Save(repoFile))
		distant := testrepo.Must(admin.Open(repoFile, c.AdminKey, time.Minute))
		defer distant.Close()
		check(t, distant.Revoke(t.Context(), "builder"))
		c.Grant(credential.Publisher, "builder")
		close(release)
		time.Sleep(time.Minute)
		if grants := testrepo.Must(c.Admin.Grants(t.Context())); len(grants) != 1 || !held {
			t.Errorf("held back: %v; in force: %v", held, grants)
		}
	})
}
