package origin_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	storedisk "github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// The end-to-end tests run a command again if a busy machine gave it no answer. Here nothing excuses one.
func TestAnOriginThatCannotPublishSaysWhyAtEveryTry(t *testing.T) {
	t.Parallel()
	for advice, harm := range map[string]func(*testcluster.Node){
		"slipway member vouch": (*testcluster.Node).Reboot,
		"slipway recover":      (*testcluster.Node).Wipe,
		"disks are empty":      func(n *testcluster.Node) { n.Wipe(); n.Reboot() },
		"folder is a copy": func(n *testcluster.Node) {
			n.Reboot()
			testrepo.Must(n, errors.Join(os.Rename(n.Dir, n.Dir+".old"), os.CopyFS(n.Dir, os.DirFS(n.Dir+".old"))))
		},
	} {
		t.Run(advice, func(t *testing.T) {
			if advice == "folder is a copy" && !storedisk.KeepsCreation(t.TempDir()) {
				t.Skip("this file system keeps no times of creation")
			}
			simulate(t, 1, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "one"})
				harm(c.Nodes[0])
				c.Nodes[0].Start()
				for range 20 {
					client := testrepo.Must(control.Open(c.Repo, c.AdminKey, 2*time.Second))
					_, err := change{Files: files{"f": "two"}}.Send(t.Context(), client)
					client.Close()
					wantRefusal(t, err, advice)
				}
			})
		})
	}
}
