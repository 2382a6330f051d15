package origin_test

import (
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// listMirror has the origin list a mirror of its first node. From when freeze is called, that
// keeps the head, orders and key lists that it had, and takes so long to give its head.
func listMirror(t *testing.T, c *cluster, version uint64, slowness time.Duration) (freeze func()) {
	var frozen atomic.Pointer[map[string]string]
	node := c.Nodes[0]
	mirror := newStandIn(t, c, "slow", node, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			kept := frozen.Load()
			if kept == nil {
				next.ServeHTTP(w, r)
				return
			}
			if r.URL.Path == wire.PathHead {
				time.Sleep(slowness)
			}
			body, has := (*kept)[r.URL.Path]
			if !has {
				http.NotFound(w, r)
				return
			}
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			_, _ = io.WriteString(w, body)
		})
	})
	testcluster.Eventually(t, func() error {
		mirror.checkIn(version)
		list, err := signedList(t.Context(), c, node)
		if err == nil && len(list.Mirrors) == 0 {
			err = fail.ErrNotFound
		}
		return err
	})
	return func() {
		kept := map[string]string{}
		for _, path := range []string{wire.PathHead, wire.PathTakedowns, "/keys/2"} {
			if status, body := get(node.URL + path); status == http.StatusOK {
				kept[path] = body
			}
		}
		frozen.Store(&kept)
	}
}

func TestASoleVoterOnABackupAsksItsMirrorsBeforeItSigns(t *testing.T) {
	for _, lost := range []string{"version", "key list"} {
		t.Run(lost, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				node := c.Nodes[0]
				freeze := listMirror(t, c, c.Publish(files{"f": "one"}), 2*time.Second)
				time.Sleep(time.Minute) // for the list to be saved
				restore := backUp(t, node)
				if lost == "key list" {
					_, err := c.Admin.Rotate(t.Context(), c.RootKey)
					check(t, err)
				}
				node.AwaitVersion(c.Publish(files{"f": "two"}))
				freeze()
				restore()
				node.Reboot()
				node.Start()
				wantNoPublish(t, c)
				awaitProblem(t, node, "shown a signed "+lost+" 2")
			})
		})
	}
}

func TestAPublishersKeyListHaltsAnOriginThatLostTheRotation(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node, ctx := c.Nodes[0], t.Context()
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		_, err := c.Admin.Rotate(ctx, c.RootKey)
		check(t, err)
		note, err := node.Reader().KeyList(ctx, 2)
		check(t, err)
		publishNothing := func() error {
			origin := c.Client(c.AdminKey)
			origin.Learn(note)
			ticket, err := origin.BeginNamed(ctx, "")
			check(t, err)
			_, err = origin.Publish(ctx, control.Request{ID: ticket.ID}, testcluster.Sequence(nil))
			return err
		}
		check(t, publishNothing()) // an origin that has the list goes on
		c.Publish(files{"f": "two"})

		restore()
		node.Reboot()
		node.Start()
		wantError(t, publishNothing(), nil)
		for range 2 {
			wantNoPublish(t, c)
			awaitProblem(t, node, "shown a signed key list 2")
			node.Reboot()
			node.Start()
		}

		node.Stop()
		_, err = recoveryOf(c, node).Run(ctx)
		check(t, err)
		node.Start()
		c.Publish(files{"f": "recovered"})
	})
}

func TestAPublisherThatKnowsOfPeersRefusesALoneFounder(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		founder := c.Nodes[0]
		c.Publish(files{"f": "one"})
		firstConfig, err := os.ReadFile(founder.ConfigFile)
		check(t, err)
		for range 2 {
			c.AddMember().AwaitVersion(1)
		}
		c.Publish(files{"f": "two"})
		for _, n := range c.Nodes {
			n.Reboot()
		}
		founder.Wipe()
		check(t, os.WriteFile(founder.ConfigFile, firstConfig, 0o600))
		founder.Start()
		check(t, c.Admin.Found(t.Context())) // by mistake
		_, err = change{Files: files{"g": "lost"}}.Send(t.Context(), c.Client(c.AdminKey))
		wantError(t, err, fail.ErrUnavailable)
		if !strings.Contains(err.Error(), "never had a peer") {
			t.Errorf("the publisher said %v", err)
		}
		current, err := admin.Open(c.RepoFile, c.AdminKey, 10*time.Second)
		check(t, err)
		defer current.Close()
		wantRefusal(t, current.Revoke(t.Context(), "builder"), "never had a peer")
	})
}
