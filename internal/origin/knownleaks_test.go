package origin_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownARemovedNodesKeySignsNoLaterVersion(t *testing.T) {
	var fault error
	simulate(t, 3, func(t *testing.T, c *cluster) {
		removed, kept := c.Nodes[0], c.Nodes[1]
		kept.AwaitVersion(c.Publish(files{"f": "one"}))
		key := testrepo.Must(trust.NewSigner(testrepo.Must(origin.LoadConfig(removed.ConfigFile)).OnlineKey))
		check(t, c.Admin.RemoveMember(t.Context(), removed.Address))
		chain := testrepo.Must(c.Repo.Chain())
		for note := range kept.Reader().KeyListsAfter(t.Context(), chain, chain.Seq()) {
			chain = testrepo.Must(chain.Extend(note))
		}
		next := testrepo.Must(chain.OpenRoot(testrepo.Must(kept.Reader().Root(t.Context(), 1)))).Root
		next.Version++
		if _, err := chain.OpenRoot(testrepo.Must(key.SignRoot(next)).Note); err == nil {
			fault = errors.New("readers would take its version")
		}
	})
	testbug.Known(t, "removed-nodes-disk-keeps-the-online-key", fault)
}

func TestKnownANodeThatIsCutOffWhileItRunsGivesNoTakenDownFile(t *testing.T) {
	var fault error
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"bad": "backdoor"})
		node := follower(c)
		node.AwaitVersion(version)
		heal := c.Isolate(node)
		defer heal()
		takeDownBad(t, c)
		time.Sleep(time.Minute)
		if status, _ := get(node.URL + "/v/1/bad"); status == http.StatusOK {
			fault = errors.New("it gives the file")
		}
	})
	testbug.Known(t, "new-empty-peer-hides-takedown", fault)
}
