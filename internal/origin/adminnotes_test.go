package origin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/admin"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/testrepo"
)

func TestARevocationThroughASymlinkOutlastsARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		c.Grant(credential.Publisher, "leaked")
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		link := filepath.Join(t.TempDir(), "link.key")
		check(t, os.Symlink(c.AdminKey, link))
		linked := testrepo.Must(admin.Open(c.RepoFile, link, time.Minute))
		defer linked.Close()
		check(t, linked.Revoke(ctx, "leaked"))
		restore()
		testrepo.Must(recoveryOf(c, node).Run(ctx))
		node.Start()
		if done, err := c.Admin.Resume(ctx, nil); err != nil || !slices.Equal(done.Revoked, []string{"leaked"}) {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

func TestTheAdminsCopyKeepsAnOrderThatTheOriginHasLost(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		c.Publish(files{"first": "backdoor", "second": "worm"})
		restore := backUp(t, node)
		testrepo.Must(c.Admin.TakeDown(ctx, control.Takedown{Path: "first", Reason: "bad"}))
		restore()
		node.Reboot()
		node.Start()
		testrepo.Must(c.Admin.TakeDown(ctx, control.Takedown{Path: "second", Reason: "bad"}))
		node.Stop()
		testrepo.Must(recoveryOf(c, node).Run(ctx))
		node.Start()
		for _, name := range []string{"first", "second"} {
			awaitStatus(t, node.URL+"/v/1000000001/"+name, http.StatusUnavailableForLegalReasons)
		}
	})
}

func TestARecoveryRefusesAnAdminKeyThatLeadsNowhere(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		c.Nodes[0].Stop()
		recovery := recoveryOf(c, c.Nodes[0])
		recovery.AdminKeyFile = filepath.Join(t.TempDir(), "link.key")
		check(t, os.Symlink("unplugged/admin.key", recovery.AdminKeyFile))
		if _, err := recovery.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "leads nowhere") {
			t.Errorf("it ended with %v", err)
		}
	})
}
