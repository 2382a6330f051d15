package origin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// No entry has failed on the full disk, so the log knows nothing of it.
func TestARemovalDoesNotCountAnIdleFollowerWithAFullDisk(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		for _, n := range c.Nodes {
			n.AwaitVersion(version)
		}
		leader := c.Leader()
		followers := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *testcluster.Node) bool { return n == leader })
		full, sound := followers[0], followers[1]
		diskOf(full).room.Store(0)

		awaitProblem(t, full, "too full")
		wantError(t, c.Admin.RemoveMember(t.Context(), sound.Address), fail.ErrUsage)
		wantError(t, c.Admin.RemoveMember(t.Context(), leader.Address), fail.ErrUsage)
		check(t, c.Admin.RemoveMember(t.Context(), full.Address))
		c.Publish(files{"f": "two"})
	})
}

func TestARemovedNodesKeySignsNoLaterVersion(t *testing.T) {
	t.Run("at once", func(t *testing.T) { retireLeader(t, false) })
	t.Run("at the second try", func(t *testing.T) { retireLeader(t, true) })
}

func retireLeader(t *testing.T, interrupted bool) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		removed, kept := c.Leader(), follower(c)
		kept.AwaitVersion(c.Publish(files{"f": "one"}))
		key := testrepo.Must(trust.NewSigner(testrepo.Must(origin.LoadConfig(removed.ConfigFile)).OnlineKey))
		_, err := c.Admin.RetireMember(t.Context(), removed.Address, c.RootKey+".in-the-safe")
		wantRefusal(t, err, "nothing has changed")
		if interrupted {
			check(t, c.Admin.RemoveMember(t.Context(), removed.Address))
		}
		testrepo.Must(c.Admin.RetireMember(t.Context(), removed.Address, c.RootKey))
		time.Sleep(time.Second)
		chain := testrepo.Must(c.Repo.Chain())
		for note := range kept.Reader().KeyListsAfter(t.Context(), chain, chain.Seq()) {
			chain = testrepo.Must(chain.Extend(note))
		}
		next := testrepo.Must(chain.OpenRoot(testrepo.Must(kept.Reader().Root(t.Context(), 1)))).Root
		next.Version++
		if _, err := chain.OpenRoot(testrepo.Must(key.SignRoot(next)).Note); err == nil {
			t.Error("readers would take its version")
		}
		_, err = c.Admin.RetireMember(t.Context(), removed.Address, c.RootKey)
		wantRefusal(t, err, "is not a member")
	})
}
