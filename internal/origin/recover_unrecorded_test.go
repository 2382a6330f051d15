package origin_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// recoverWithoutNotes recovers a node with a copy of admin.key that has none beside it.
func recoverWithoutNotes(t *testing.T, c *cluster) (version uint64) {
	check(t, os.Remove(c.AdminKey+".notes"))
	node := c.Nodes[0]
	done, err := recoveryOf(c, node).Run(t.Context())
	check(t, err)
	node.Start()
	node.AwaitVersion(done.Version)
	return done.Version
}

func TestResumingAllRevivesNoKeyWhoseRevocationNothingRecords(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		leaked := c.Grant(credential.Publisher, "leaked")
		c.Publish(files{"f": "one"})
		restore := backUp(t, c.Nodes[0])
		check(t, c.Admin.Revoke(t.Context(), "leaked"))
		restore()
		recoverWithoutNotes(t, c)
		testrepo.Must(c.Admin.Resume(t.Context(), nil))
		_, err := change{Files: files{"g": "backdoor"}}.Send(t.Context(), c.Client(leaked))
		wantRefusal(t, err, "suspended")
	})
}

func TestKnownATakedownThatNothingRecordsOutlastsARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "backdoor"})
		restore := backUp(t, c.Nodes[0])
		takeDownBad(t, c)
		restore()
		version := recoverWithoutNotes(t, c)
		var fault error
		if status, _ := get(fmt.Sprintf("%s/v/%d/bad", c.Nodes[0].URL, version)); status == http.StatusOK {
			fault = errors.New("the file is served again")
		}
		testbug.Known(t, "064-recover-drops-takedowns", fault)
	})
}

func packsHave(n *testcluster.Node, content string) bool {
	return slices.ContainsFunc(testrepo.Must(filepath.Glob(filepath.Join(n.Dir, store.DirName, "packs", "*"))), func(pack string) bool {
		data, _ := os.ReadFile(pack) // it may have just been deleted
		return strings.Contains(string(data), content)
	})
}
