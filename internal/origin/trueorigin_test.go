package origin_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func calling[In, Out any](call control.Call[In, Out], in In) func(context.Context, *control.Client) error {
	return func(ctx context.Context, client *control.Client) error {
		_, err := call.Do(ctx, client, in)
		return err
	}
}

func TestLeftBehindNodesAcknowledgeNoChangeOfACallerWhoReachesTheRecoveredOne(t *testing.T) {
	for name, call := range map[string]func(context.Context, *control.Client) error{
		"tag": func(ctx context.Context, client *control.Client) error {
			_, err := client.Tag(ctx, control.Tagging{Name: "release", Version: 1})
			return err
		},
		"spread": calling(control.SpreadStage, control.StageRevision{Name: "s", Revision: 1}),
		"drop":   calling(control.DropStage, control.StageDrop{Name: "s", Through: 1}),
		"revoke": calling(control.Revoke, "builder"),
		"backup": calling(control.ReadInventory, control.None{}),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				c.Grant(credential.Publisher, "builder")
				stageFiles(t, c.Client(c.AdminKey), "s", files{"g": "staged"})
				c.Nodes[0].AwaitVersion(c.Publish(files{"f": "first"}))
				leaveBehind(t, c, c.Nodes[0])
				client := c.Client(c.AdminKey)
				client.SetOrigins(c.Repo.Origins[1:])
				if err := call(t.Context(), client); err == nil {
					t.Error("they acknowledged it")
				}
			})
		})
	}
}

func TestAPublishHeedsADoubtThatAroseDuringItsUpload(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "first", "g": "stays"})
		survivor := follower(c)
		survivor.AwaitVersion(version)
		client := c.Client(c.AdminKey)
		id := begin(t, client)
		c.Nodes = slices.Insert(otherNodes(c, survivor), 0, survivor)
		leaveBehind(t, c, survivor)

		_, changes, err := change{Delete: []string{"f"}}.Build()
		check(t, err)
		outcome, err := client.Publish(t.Context(), request{ID: id, Overwrite: true}, testcluster.Sequence(changes))
		if err == nil && trust.Epoch(outcome.Version) == 0 {
			t.Errorf("nodes that were left behind acknowledged version %d", outcome.Version)
		}
	})
}

func TestAMajorityThatMissesAVoterPublishesOnlyWhileItsMirrorsAnswer(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		c.Grant(credential.Publisher, "thief")
		leader, absent := c.Leader(), follower(c)
		var cut atomic.Bool
		mirror := newStandIn(t, c, "m", leader, abortingWhile(&cut))
		checkInFor(mirror, version, 20)
		absent.Stop()
		checkInFor(mirror, version, 40)
		c.Publish(files{"f": "two"})

		cut.Store(true)
		time.Sleep(40 * time.Second)
		for _, n := range otherNodes(c, absent) {
			n.Stop()
			n.Start()
		}
		wantRefusal(t, overwrite(t, c.Client(c.AdminKey), files{"f": "lost"}), "slipway member remove "+absent.Address)
		check(t, c.Admin.Revoke(t.Context(), "thief"))
		check(t, c.Admin.RemoveMember(t.Context(), absent.Address))
		c.Publish(files{"f": "three"})
	})
}

// publishAfterLosingAMirror stops a voter, and lets the only mirror's address go dead once account has run.
func publishAfterLosingAMirror(t *testing.T, c *cluster, account func(*standIn)) error {
	version := c.Publish(files{"f": "one"})
	var dead atomic.Bool
	mirror := newStandIn(t, c, "m", c.Leader(), abortingWhile(&dead))
	checkInFor(mirror, version, 20)
	follower(c).Stop()
	checkInFor(mirror, version, 5)
	dead.Store(true)
	account(&mirror)
	time.Sleep(40 * time.Second)
	return overwrite(t, c.Client(c.AdminKey), files{"f": "two"})
}

func TestAMirrorThatIsAccountedForIsNoSignOfACut(t *testing.T) {
	for name, account := range map[string]func(*testing.T, *cluster, *standIn){
		"revoked": func(t *testing.T, c *cluster, _ *standIn) { check(t, c.Admin.Revoke(t.Context(), "m")) },
		"stopped": func(t *testing.T, _ *cluster, m *standIn) {
			testrepo.Must(m.client.CheckIn(t.Context(), fleet.Report{URL: m.url, Version: 1, Leaving: true}))
		},
		"moved": func(t *testing.T, c *cluster, m *standIn) {
			m.url = newStandIn(t, c, "unused", c.Leader(), honestly).url
			checkInFor(*m, 1, 20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				check(t, publishAfterLosingAMirror(t, c, func(m *standIn) { account(t, c, m) }))
			})
		})
	}
}

func TestTheNextLeaderDoesNotWaitForAMirrorThatStoppedCleanly(t *testing.T) {
	simulate(t, 5, func(t *testing.T, c *cluster) {
		check(t, publishAfterLosingAMirror(t, c, func(m *standIn) {
			testrepo.Must(m.client.CheckIn(t.Context(), fleet.Report{URL: m.url, Version: 1, Leaving: true}))
		}))
		c.Leader().Stop()
		c.Publish(files{"f": "three"})
	})
}

func TestAMajorityThatIsCutOffReplacesNoKeyAndWarnsTheAdmin(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		check(t, c.Admin.CheckInTouch(t.Context()))
		wantRefusal(t, publishAfterLosingAMirror(t, c, func(*standIn) {}), "may have been recovered")
		_, err := c.Admin.Rotate(t.Context(), c.RootKey)
		wantRefusal(t, err, "may have been recovered")
		wantError(t, c.Admin.CheckInTouch(t.Context()), fail.ErrUnavailable)

		check(t, c.Admin.Revoke(t.Context(), "m"))
		check(t, c.Admin.CheckInTouch(t.Context()))
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
	})
}

func TestKnownPublishingOutlastsAVoterAndMostMirrors(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		testbug.Known(t, "one-node-and-most-mirrors-stop-publishing", publishAfterLosingAMirror(t, c, func(*standIn) {}))
	})
}

func checkInFor(mirror standIn, version uint64, seconds int) {
	for range seconds {
		mirror.checkIn(version)
		time.Sleep(time.Second)
	}
}

func abortingWhile(cut *atomic.Bool) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cut.Load() {
				panic(http.ErrAbortHandler)
			}
			next.ServeHTTP(w, r)
		})
	}
}
