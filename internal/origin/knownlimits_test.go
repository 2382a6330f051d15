package origin_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestNodesLeftBehindAcknowledgeNothingThoughNobodyCanTellThem(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"f": "one"}))
		_, err := recoveryOf(c, c.Nodes[0]).Run(t.Context())
		check(t, err)
		c.Nodes[1].Start()
		c.Nodes[2].Start()
		var fault error
		if outcome, err := (change{Files: files{"g": "lost"}}).Send(t.Context(), c.Client(c.AdminKey)); err == nil {
			fault = fmt.Errorf("they acknowledged version %d", outcome.Version)
		}
		testbug.Known(t, "022-left-behind-nodes", fault)
	})
}

func TestKnownANodeThatTrustsItsDiskReusesNoNumberOnASnapshot(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		node.TrustOwnDisk = true
		c.Publish(files{"f": "kept"})
		restore := backUp(t, node)
		lost := c.Publish(files{"f": "lost"})
		restore()
		node.Reboot()
		node.Start()
		var fault error
		if outcome, _ := (change{Files: files{"g": "new"}}).Send(t.Context(), c.Client(c.AdminKey)); outcome.Version == lost {
			fault = fmt.Errorf("it acknowledged a second version %d", lost)
		}
		testbug.Known(t, "025-one-node-backup-reuses-numbers", fault)
	})
}

func TestAFileThatOnlyALostVersionReplacedGetsALaterTime(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "kept"})
		restore := backUp(t, node)
		c.Publish(files{"f": "lost"})
		time.Sleep(time.Minute)
		fetchedAt := time.Now()
		restore()
		done, err := recoveryOf(c, node).Run(t.Context())
		check(t, err)
		node.Start()
		node.AwaitVersion(done.Version)
		if statusSince(t, fmt.Sprintf("%s/v/%d/f", node.URL, done.Version), fetchedAt) != http.StatusOK {
			t.Errorf("a client with the lost file doesn't get that of version %d", done.Version)
		}
	})
}

func TestMembersNewerThanTheBackupAcknowledgeNothingUnderTheNewRepoToml(t *testing.T) {
	publishToNewerMembers := func(t *testing.T, c *cluster, configs string, named bool) error {
		repo := recoverFromBeforeMembers(t, c, configs, named)
		c.Nodes[0].Stop()
		for _, n := range c.Nodes[1:] {
			n.Start()
			repo.Origins = append(repo.Origins, n.Address)
		}
		client, err := control.Open(repo, c.AdminKey, 20*time.Second)
		check(t, err)
		defer client.Close()
		_, err = change{Files: files{"g": "lost"}}.Send(t.Context(), client)
		return err
	}
	t.Run("at hand", func(t *testing.T) {
		simulate(t, 1, func(t *testing.T, c *cluster) {
			wantError(t, publishToNewerMembers(t, c, c.Dir, false), fail.ErrUnavailable)
		})
	})
	t.Run("named in repo.toml", func(t *testing.T) {
		simulate(t, 1, func(t *testing.T, c *cluster) {
			wantError(t, publishToNewerMembers(t, c, t.TempDir(), true), fail.ErrUnavailable)
		})
	})
	t.Run("elsewhere", func(t *testing.T) {
		simulate(t, 1, func(t *testing.T, c *cluster) {
			wantError(t, publishToNewerMembers(t, c, t.TempDir(), false), fail.ErrUnavailable)
		})
	})
}

func TestALeapOfEveryNodesClockDatesNoFileInTheFuture(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		for _, wrongBy := range []time.Duration{year, 0} {
			setClocks(c, wrongBy)
			time.Sleep(20 * time.Second)
			c.Publish(files{"f": wrongBy.String()})
			if off := stampError(t, c); off.Abs() > 5*time.Second {
				t.Errorf("with clocks %v ahead, the stamp is %v ahead", wrongBy, off)
			}
		}
	})
}

func TestNodesThatStartInTheFutureDateNoFileThere(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		for i, wrongBy := range []time.Duration{time.Hour, 0, year, 6 * 24 * time.Hour, 0} {
			restartWithClocks(c, wrongBy)
			c.Publish(files{"f": fmt.Sprint(i)})
			if off := stampError(t, c); off.Abs() > 5*time.Second {
				t.Errorf("with clocks %v ahead, the stamp is %v ahead", wrongBy, off)
			}
		}
	})
}

func TestASlowPublisherBackdatesNoFileWhileTheOriginRuns(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		for i := 0; i == 0 || stampError(t, c) < 70*time.Second; i++ {
			c.Publish(files{"f": fmt.Sprint(i)})
		}
		slowBy := stampError(t, c)
		setClocks(c, slowBy)
		time.Sleep(20 * time.Second)
		c.Leader().Stop()
		c.Publish(files{"f": "later"})
		if off := stampError(t, c) - slowBy; off.Abs() > 5*time.Second {
			t.Errorf("the stamp is %v ahead of the origin's clocks", off)
		}
	})
}

func restartWithClocks(c *cluster, wrongBy time.Duration) {
	setClocks(c, wrongBy)
	for _, n := range c.Nodes {
		n.Stop()
		n.Start()
	}
	time.Sleep(20 * time.Second)
}

func stampError(t *testing.T, c *cluster) time.Duration {
	head := testrepo.Must(trust.ParseRoot(testrepo.Must(c.Client(c.AdminKey).Begin(t.Context())).Root))
	return time.Until(time.Unix(head.Stamp, 0))
}

func TestKnownNodesThatHearLateOfARecoveryServeNoFailedPublish(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Nodes[0].AwaitVersion(c.Publish(files{"f": "first"}))
		leaveBehind(t, c, c.Nodes[0])
		slowNews(t, c.Nodes[0]).Store(int64(3500 * time.Millisecond))
		read := make(chan string)
		time.AfterFunc(3*time.Second, func() {
			_, body := get(c.Nodes[1].URL + "/v/2/f")
			read <- body
		})
		err := overwrite(t, c.Client(c.AdminKey), files{"f": "failed"})
		var fault error
		if <-read == "failed" {
			fault = errors.New("a reader was given it")
		}
		wantError(t, err, fail.ErrUnknownOutcome)
		testbug.Known(t, "022-left-behind-nodes", fault)
	})
}
