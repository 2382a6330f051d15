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
	"time"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/testcluster"
	"github.com/harborline/slipway/internal/testrepo"
)

// recoverWithoutNotes recovers a node with a copy of admin.key that lacks the file with that suffix.
func recoverWithoutNotes(t *testing.T, c *cluster, suffix string) (version uint64) {
	check(t, os.Remove(c.AdminKey+suffix))
	node := c.Nodes[0]
	done, err := recoveryOf(c, node).Run(t.Context())
	check(t, err)
	node.Start()
	node.AwaitVersion(done.Version)
	return done.Version
}

func TestKnownARevocationThatNothingRecordsOutlastsARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		leaked := c.Grant(credential.Publisher, "leaked")
		c.Publish(files{"f": "one"})
		restore := backUp(t, c.Nodes[0])
		check(t, c.Admin.Revoke(t.Context(), "leaked"))
		restore()
		recoverWithoutNotes(t, c, ".revoked")
		testrepo.Must(c.Admin.Resume(t.Context(), nil))
		var fault error
		if _, err := (change{Files: files{"g": "backdoor"}}).Send(t.Context(), c.Client(leaked)); err == nil {
			fault = errors.New("the revoked key has published")
		}
		testbug.Known(t, "060-recover-restores-revoked-key", fault)
	})
}

func TestKnownATakedownThatNothingRecordsOutlastsARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "backdoor"})
		restore := backUp(t, c.Nodes[0])
		takeDownBad(t, c)
		restore()
		version := recoverWithoutNotes(t, c, ".takedowns")
		var fault error
		if status, _ := get(fmt.Sprintf("%s/v/%d/bad", c.Nodes[0].URL, version)); status == http.StatusOK {
			fault = errors.New("the file is served again")
		}
		testbug.Known(t, "064-recover-drops-takedowns", fault)
	})
}

func TestKnownAContainedFileIsErasedWhenItsContainerExpires(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Retention: 10 * time.Second}, func(t *testing.T, c *cluster) {
		outer := noise(7, 900_000)
		records, _, err := change{Files: files{"outer": outer}}.Build()
		check(t, err)
		c.Publish(files{"bad": outer[:records[0].Size], "outer": outer})
		takeDownBad(t, c)
		c.Publish(nil, "outer")
		time.Sleep(5 * time.Minute)
		if status, _ := get(c.Nodes[0].URL + "/v/1/outer"); status != http.StatusGone {
			t.Fatalf("the container gives %d", status)
		}
		var fault error
		if packsHave(c.Nodes[0], outer[:64]) {
			fault = errors.New("the file is still in a pack")
		}
		testbug.Known(t, "062-erasure-never-finishes", fault)
	})
}

func packsHave(n *testcluster.Node, content string) bool {
	return slices.ContainsFunc(testrepo.Must(filepath.Glob(filepath.Join(n.Dir, store.DirName, "packs", "*"))), func(pack string) bool {
		data, _ := os.ReadFile(pack) // it may have just been deleted
		return strings.Contains(string(data), content)
	})
}

func TestKnownARottenListThatNobodyRepairsHidesNoContainer(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		testbug.Known(t, "new-rotten-list-hides-container", takeDownPastRot(t, c, false))
	})
}
