package origin_test

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// recoveryOf gives up the other nodes that the test has stopped by now.
func recoveryOf(c *cluster, n *testcluster.Node) recovery.Options {
	recovery := recovery.Options{ConfigFile: n.ConfigFile, DataDir: n.Dir, RootKeyFile: c.RootKey, Logger: slog.New(slog.DiscardHandler)}
	for _, other := range othersThan(c, n) {
		if !other.Running() {
			recovery.Without = append(recovery.Without, other.Address)
		}
	}
	return recovery
}

func othersThan(c *cluster, n *testcluster.Node) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(other *testcluster.Node) bool { return other == n })
}

func TestRecoveryOnTheSurvivorThatIsBehindKeepsEveryAcknowledgedVersion(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		leader := c.Leader()
		behind, ahead := othersThan(c, leader)[0], othersThan(c, leader)[1]
		behind.AwaitVersion(c.Publish(files{"f": "one"}))
		behind.Stop()
		named := change{Request: request{Name: "build 7"}, Files: files{"g": noise(2, 600_000)}}
		_, err := named.Send(t.Context(), c.Client(c.AdminKey))
		check(t, err)
		c.Publish(files{"f": "three"})
		leader.Wipe()
		ahead.Stop()
		check(t, os.RemoveAll(ahead.MarkDir))
		ahead.Start()

		done, err := recoveryOf(c, behind).Run(t.Context())
		if err != nil || done.From != 3 || !slices.Equal(done.Compared, []string{ahead.Address}) || !slices.Equal(done.Unheard, []string{leader.Address}) {
			t.Fatalf("%+v, %v", done, err)
		}
		ahead.Stop()
		behind.Start()
		time.Sleep(time.Hour) // for any clean-up
		wantFiles(t, behind, done.Version, files{"f": "three", "g": named.Files["g"]})
		wantFiles(t, behind, 3, files{"f": "three"})
		wantFiles(t, behind, 2, files{"f": "one", "g": named.Files["g"]})
		if again, err := named.Send(t.Context(), c.Client(c.AdminKey)); err != nil || !again.Repeated || again.Version != 2 {
			t.Errorf("the same id again: %+v, %v", again, err)
		}
	})
}

func TestNodesThatARecoveryLeftBehindStopForGood(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		survivor := c.Nodes[0]
		survivor.AwaitVersion(c.Publish(files{"f": "one"}))
		for _, n := range c.Nodes {
			n.Stop()
		}
		_, err := recoveryOf(c, survivor).Run(t.Context())
		check(t, err)
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(3 * time.Second)
		for i := range 5 {
			want := files{"f": fmt.Sprint(i)}
			version := c.Publish(want)
			if version <= trust.EpochSize {
				t.Fatalf("the old cluster acknowledged version %d", version)
			}
			wantFiles(t, survivor, version, want)
		}

		// They remember, with nobody left to tell them.
		for _, n := range c.Nodes {
			n.Stop()
		}
		for _, n := range c.Nodes[1:] {
			n.Start()
		}
		client, err := control.Open(c.Repo, c.AdminKey, 20*time.Second)
		check(t, err)
		defer client.Close()
		_, err = change{Files: files{"g": "lost"}}.Send(t.Context(), client)
		wantError(t, err, nil)
		for _, n := range c.Nodes[1:] {
			status, err := n.Reader().Status(t.Context())
			if err != nil || status.Version != 0 || !strings.Contains(fmt.Sprint(status.Problems), "left behind") {
				t.Errorf("%+v, %v", status, err)
			}
		}
	})
}

// leaveBehind recovers the first node, and starts the others where they can't reach it.
func leaveBehind(t *testing.T, c *cluster, survivor *testcluster.Node) {
	for _, n := range c.Nodes {
		n.Stop()
	}
	_, err := recoveryOf(c, survivor).Run(t.Context())
	check(t, err)
	for _, n := range c.Nodes[1:] {
		n.Cut(survivor)
		survivor.Cut(n) // or it would tell them itself
		n.Start()
	}
	survivor.Start()
	time.Sleep(10 * time.Second)
}

func TestTheAdminFencesOffNodesThatWereLeftBehind(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		survivor := c.Nodes[0]
		key := c.Grant(credential.Publisher, "p")
		survivor.AwaitVersion(c.Publish(files{"f": "one"}))
		leaveBehind(t, c, survivor)
		repo := c.Repo
		repo.Origins = repo.Origins[1:]
		check(t, repo.Save(c.RepoFile))
		old, err := admin.Open(c.RepoFile, c.AdminKey, 20*time.Second)
		check(t, err)
		defer old.Close()
		if err := old.Revoke(t.Context(), "p"); !strings.Contains(fmt.Sprint(err), "left behind") {
			t.Errorf("revoking on the old cluster gave %v", err)
		}
		check(t, c.Admin.Revoke(t.Context(), "p"))
		_, err = c.Client(key).Begin(t.Context())
		wantError(t, err, control.ErrDenied)
	})
}

func TestAPublisherFencesOffNodesThatWereLeftBehind(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx, survivor := t.Context(), c.Nodes[0]
		survivor.AwaitVersion(c.Publish(files{"f": "one"}))
		leaveBehind(t, c, survivor)

		repo := c.Repo
		repo.Origins = repo.Origins[1:]
		client, err := control.Open(repo, c.AdminKey, 20*time.Second)
		check(t, err)
		defer client.Close()
		ticket, err := client.BeginNamed(ctx, "")
		if err != nil || ticket.Version != 1 {
			t.Fatalf("the old cluster gave %+v, %v", ticket, err)
		}
		client.SetOrigins(c.Repo.Origins)
		// The recovered origin answers, and has the publisher begin again from its own head.
		_, err = client.Publish(ctx, request{ID: ticket.ID}, nil)
		wantError(t, err, control.ErrIncomplete)
		outcome, err := client.Publish(ctx, request{ID: begin(t, client)}, nil)
		if err != nil || outcome.Version != trust.EpochSize+1 {
			t.Errorf("got %+v, %v; want the recovered origin's answer", outcome, err)
		}
	})
}

func TestAHaltThatARecoveryCuredStaysCured(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		lost, err := change{Files: files{"g": "two"}}.Send(t.Context(), c.Client(c.AdminKey))
		check(t, err)
		restore()
		check(t, os.RemoveAll(node.MarkDir))
		node.Start()
		c.Publish(files{"f": "another two"})
		showLost := change{Request: request{Seen: lost.Root}, Files: files{"h": "h"}}
		_, err = showLost.Send(t.Context(), c.Client(c.AdminKey))
		wantError(t, err, nil)

		node.Stop()
		recovery := recoveryOf(c, node)
		_, err = recovery.Run(t.Context())
		wantRefusal(t, err, "was shown another version 2")
		recovery.Without = []string{plan.AcknowledgedVersions}
		_, err = recovery.Run(t.Context())
		check(t, err)
		node.Start()
		_, err = showLost.Send(t.Context(), c.Client(c.AdminKey))
		check(t, err)
		c.Publish(files{"f": "later"})
	})
}
