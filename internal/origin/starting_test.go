package origin_test

import (
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestANodeThatIsSlowToOpenItsDiskSaysThatItIsStarting(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		want := files{"f": "one"}
		version, n := c.Publish(want), c.Nodes[0]
		n.AwaitVersion(version)
		n.Stop()
		diskOf(n).onWrite(func() error {
			diskOf(n).mend()
			time.Sleep(45 * time.Second)
			return nil
		})
		n.Start()
		began := time.Now()
		for range 3 {
			response, err := http.Get(n.URL + "/healthz")
			check(t, err)
			response.Body.Close()
			reason := response.Header.Get(wire.HeaderReason)
			if waited := time.Since(began); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(reason, "starting") || waited > 6*time.Second {
				t.Fatalf("after %v it gave %d: %s", waited, response.StatusCode, reason)
			}
		}
		time.Sleep(50 * time.Second)
		if status, body := get(n.URL + "/v/1/f"); body != "one" { // on the connection that the first server was waiting for
			t.Fatalf("it then gave %d: %s", status, body)
		}
	})
}

// A deafConn hears nothing while deaf is set.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

func TestKnownASavedPublishOutwaitsARestartOnAStalledDisk(t *testing.T) {
	onDisks(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one", "g": "two"})
		n, deaf := c.Nodes[0], new(atomic.Bool)
		client := clientThrough(t, c, func(string) time.Duration { return 0 }, func(conn net.Conn, _ time.Duration) net.Conn { return deafConn{conn, deaf} })
		job := change{Request: request{ID: begin(t, client), Overwrite: true}, Delete: []string{"f"}}
		_, changes, err := job.Build()
		check(t, err)
		deaf.Store(true)
		ended := make(chan error, 1)
		go func() { ended <- errorOf(client.Publish(t.Context(), job.Request, testcluster.Sequence(changes))) }()
		n.AwaitVersion(2)
		n.Stop()
		deaf.Store(false)
		diskOf(n).onWrite(func() error {
			diskOf(n).mend()
			time.Sleep(2 * time.Minute)
			return nil
		})
		n.Start()
		fault := <-ended
		time.Sleep(3 * time.Minute)
		if fault != nil {
			wantError(t, fault, fail.ErrUnknownOutcome)
		}
		testbug.Known(t, "restarted-node-is-silent-on-a-stalled-disk", fault)
	})
}
