package origin_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAPublisherHearsOfARecoveryOnAMemberThatWasSilentToTheLast(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		survivor := c.Nodes[0]
		survivor.AwaitVersion(c.Publish(files{"f": "first"}))
		send := func(content string) error {
			client := c.Client(c.AdminKey)
			client.SetOrigins(c.Repo.Origins[1:])
			return overwrite(t, client, files{"f": content})
		}
		leaveBehind(t, c, survivor)
		replyAfter := slowNews(t, survivor)
		time.Sleep(10 * time.Second)
		check(t, send("beside a silent member"))
		replyAfter.Store(int64(1500 * time.Millisecond))
		wantError(t, send("lost"), nil)
	})
}

func TestOnlyAFarQuorumGoesUnaskedForATicket(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		testrepo.Must(change{Request: request{Name: "used"}, Files: files{"f": "one"}}.Send(t.Context(), client))
		want := func(unconfirmed bool, opening control.Opening) {
			t.Helper()
			if ticket := testrepo.Must(client.BeginWith(t.Context(), opening)); ticket.Unconfirmed != unconfirmed {
				t.Errorf("unconfirmed is %v", ticket.Unconfirmed)
			}
		}
		time.Sleep(time.Second)
		want(false, control.Opening{Quick: true})
		for _, n := range c.Nodes {
			n.Distance(roundTrip / 2)
		}
		time.Sleep(20 * time.Second)
		want(true, control.Opening{Quick: true})
		want(false, control.Opening{})
		want(false, control.Opening{Quick: true, Name: "used"})

		bulk := files{"bulk": noise(1, 3<<20)}
		wantFiles(t, follower(c), c.Publish(bulk), bulk)
	})
}

func TestAPublishThatOutlivesItsLeaderAsksAboutItMeanwhile(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		origin := c.Client(c.AdminKey)
		id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
		records, changes, err := change{Files: files{"g": "second"}}.Build()
		check(t, err)
		check(t, origin.Upload(t.Context(), id, records))
		leader := c.Leader()
		c.Isolate(leader)
		leader.Stop()
		defer testcluster.Network.ListenAt(config.ControlAddr(leader.Address)).Close() // silent, so that the next leader waits for it
		var asked atomic.Bool
		server := http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Store(true) })}
		defer server.Close()
		go func() { _ = server.Serve(testcluster.Network.ListenAt(leader.Address)) }()
		_, err = origin.Publish(t.Context(), request{ID: id}, testcluster.Sequence(changes))
		wantError(t, err, control.ErrIncomplete)
		if !asked.Load() {
			t.Error("the absent member has yet to be asked")
		}
	})
}

// The election is slow, so the new leader's doubt is no longer recent.
func TestTheWaitForASilentLeaderPassesDuringTheElection(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		origin := c.Client(c.AdminKey)
		testrepo.Must(origin.BeginNamed(t.Context(), ""))
		leader, voter := c.Leader(), follower(c)
		leader.Stop()
		voter.Stop()
		defer testcluster.Network.ListenAt(leader.Address).Close()
		defer testcluster.Network.ListenAt(config.ControlAddr(leader.Address)).Close()
		time.Sleep(time.Second) // for the client to see its connection close
		var restart sync.WaitGroup
		defer restart.Wait()
		restart.Go(func() {
			time.Sleep(4 * time.Second)
			voter.Start()
		})
		id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
		begun := time.Now()
		testrepo.Must(origin.Publish(t.Context(), request{ID: id}, nil))
		if waited := time.Since(begun); waited > time.Second {
			t.Errorf("it waited %v more", waited)
		}
	})
}

func TestPublishesWaitSideBySideForALostLeadersCopies(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		leader := c.Leader()
		c.Isolate(leader)
		leader.Stop()
		defer testcluster.Network.ListenAt(config.ControlAddr(leader.Address)).Close()
		time.Sleep(10 * time.Second)
		client := c.Client(c.AdminKey)
		began := time.Now()
		var builders sync.WaitGroup
		for i := range 40 {
			id := begin(t, client)
			_, changes, err := change{Files: files{fmt.Sprint("g", i): fmt.Sprint("only the old leader had ", i)}}.Build()
			check(t, err)
			builders.Go(func() {
				if _, err := client.Publish(t.Context(), request{ID: id}, testcluster.Sequence(changes)); !errors.Is(err, control.ErrIncomplete) {
					t.Errorf("got %v", err)
				}
			})
		}
		builders.Wait()
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("they took %v", took)
		}
	})
}

func TestLeftBehindNodesMakeNoVersionWhileAFarRecoveredOriginAnswers(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Nodes[0].AwaitVersion(c.Publish(files{"f": "first"}))
		leaveBehind(t, c, c.Nodes[0])
		slowNews(t, c.Nodes[0]).Store(int64(1500 * time.Millisecond))
		var publishing sync.WaitGroup
		defer publishing.Wait()
		publishing.Go(func() { wantError(t, overwrite(t, c.Client(c.AdminKey), files{"f": "lost"}), nil) })
		time.Sleep(1400 * time.Millisecond)
		if status, _ := get(c.Nodes[1].URL + "/v/2/f"); status == http.StatusOK {
			t.Error("they serve a version that will never be acknowledged")
		}
	})
}

func TestARerunDoesNotBelieveLeftBehindNodesThatItsRequestWasSaved(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Nodes[0].AwaitVersion(c.Publish(files{"f": "first"}))
		leaveBehind(t, c, c.Nodes[0])
		replyAfter := slowNews(t, c.Nodes[0])
		killed := c.Client(c.AdminKey) // before it could hear of the recovery
		id := begin(t, killed)
		testrepo.Must(killed.Publish(t.Context(), request{ID: id}, nil))

		replyAfter.Store(int64(800 * time.Millisecond))
		if outcome, landed, _ := c.Client(c.AdminKey).Settle(t.Context(), id); landed {
			t.Errorf("it is said to have landed as version %d", outcome.Version)
		}
	})
}

func TestARecoveredOriginOnASlowLinkHasAllTheTimeThatAPublishCanSpare(t *testing.T) {
	for newsAfter, want := range map[time.Duration]error{3500 * time.Millisecond: fail.ErrUnknownOutcome, time.Hour: nil} {
		t.Run(newsAfter.String(), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				c.Nodes[0].AwaitVersion(c.Publish(files{"f": "first"}))
				leaveBehind(t, c, c.Nodes[0])
				slowNews(t, c.Nodes[0]).Store(int64(newsAfter))
				begun := time.Now()
				if err := overwrite(t, c.Client(c.AdminKey), files{"f": "lost"}); !errors.Is(err, want) {
					t.Errorf("the publish gave %v, want %v", err, want)
				}
				if waited := time.Since(begun); want == nil && waited > 4100*time.Millisecond {
					t.Errorf("beside a silent member it took %v", waited)
				}
			})
		})
	}
}

// slowNews replaces a recovered node by a server that gives its key list after a delay, which is at first an hour.
func slowNews(t *testing.T, recovered *testcluster.Node) (replyAfter *atomic.Int64) {
	news := testrepo.Must(wire.NewClient(recovered.URL, http.DefaultClient).KeyList(t.Context(), 2))
	recovered.Stop()
	replyAfter = new(atomic.Int64)
	replyAfter.Store(int64(time.Hour))
	server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if delay.For(r.Context(), time.Duration(replyAfter.Load())) {
			_, _ = w.Write(news)
		}
	})}
	t.Cleanup(func() { server.Close() })
	listener := testcluster.Network.ListenAt(recovered.Address)
	go func() { _ = server.Serve(listener) }()
	return replyAfter
}

func overwrite(t *testing.T, client *control.Client, content files) error {
	_, err := change{Request: request{Overwrite: true}, Files: content}.Send(t.Context(), client)
	return err
}

func TestANewLeaderIsNotBelievedWithoutItsDoubt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "first", "g": "stays"})
		for _, n := range c.Nodes {
			n.AwaitVersion(version)
		}
		survivor := c.Leader()
		c.Nodes = slices.Insert(otherNodes(c, survivor), 0, survivor)
		client := c.Client(c.AdminKey)
		id := begin(t, client)
		leaveBehind(t, c, survivor)
		client.SetOrigins([]string{c.Nodes[1].Address, c.Nodes[2].Address})

		_, changes, err := change{Delete: []string{"f"}}.Build()
		check(t, err)
		outcome, err := client.Publish(t.Context(), request{ID: id, Overwrite: true}, testcluster.Sequence(changes))
		if err == nil && trust.Epoch(outcome.Version) == 0 {
			t.Errorf("nodes that were left behind acknowledged version %d", outcome.Version)
		}
	})
}

func TestAPublishThatOutlivesItsLeaderHeedsTheNextOnesDoubt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		origin := c.Client(c.AdminKey)
		id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
		leader := c.Leader()
		leader.Stop()
		defer testcluster.Network.ListenAt(leader.Address).Close()
		time.Sleep(10 * time.Second)
		sent := time.Now()
		testrepo.Must(origin.Publish(t.Context(), request{ID: id}, nil))
		if waited := time.Since(sent); waited < 2*time.Second {
			t.Errorf("the absent member had only %v", waited)
		}
	})
}

// silence stops a node, whose ports then take connections and say nothing.
func silence(t *testing.T, n *testcluster.Node) {
	n.Stop()
	for _, address := range []string{n.Address, config.ControlAddr(n.Address)} {
		listener := testcluster.Network.ListenAt(address)
		t.Cleanup(func() { listener.Close() })
	}
}

func TestAPublishThatBeginsWithNoLeaderAsksAboutTheLastDuringTheElection(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(time.Second) // for all to be proven
		leader, voter := c.Leader(), follower(c)
		voter.Stop()
		silence(t, leader)
		var restart sync.WaitGroup
		defer restart.Wait()
		restart.Go(func() {
			time.Sleep(4 * time.Second)
			voter.Start()
		})
		origin := c.Client(c.AdminKey)
		id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
		begun := time.Now()
		testrepo.Must(origin.Publish(t.Context(), request{ID: id}, nil))
		if waited := time.Since(begun); waited >= control.RecentAskTimeout {
			t.Errorf("it waited %v more", waited)
		}
	})
}

// The leader takes connections, as a paused one does. So it has 4 s to tell of a recovery, from when it is asked.
// A take-out from a stage always waits for that, since it couldn't come back after a recovery.
func TestAPublishWhoseLeaderPausesAsksItWhileItWaits(t *testing.T) {
	timeChangeAtPausedLeader(t, "s", 4*time.Second, 4700*time.Millisecond)
}

// The voter that has just started may win the election, and has never been in touch with the paused node.
func TestAPublishWhoseLeaderPausesWaitsOnlyForTheElection(t *testing.T) {
	for round := range 8 {
		t.Run(fmt.Sprint(round), func(t *testing.T) { timeChangeAtPausedLeader(t, "", 2*time.Second, 3500*time.Millisecond) })
	}
}

func timeChangeAtPausedLeader(t *testing.T, stage string, least, most time.Duration) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(time.Second) // for all to be proven
		leader := c.Leader()
		client := c.Client(c.AdminKey)
		records, changes, err := change{Files: files{"g": "second"}}.Build()
		check(t, err)
		id := begin(t, client)
		synctest.Wait() // or a follower may answer that call's probe late, and name the silent leader a second early
		voter := follower(c)
		voter.Stop()
		silence(t, leader)
		time.Sleep(time.Second) // for the client to see its connection close
		var restart sync.WaitGroup
		defer restart.Wait()
		restart.Go(func() {
			time.Sleep(2 * time.Second) // as long as it takes to miss a paused leader, and elect a far one
			voter.Start()
		})
		began := time.Now()
		check(t, client.Upload(t.Context(), id, records))
		testrepo.Must(client.Publish(t.Context(), request{ID: id, Stage: stage, Intent: &control.Intent{TakesOut: stage != ""}}, testcluster.Sequence(changes)))
		if took := time.Since(began); took < least || took > most {
			t.Errorf("it took %v", took)
		}
	})
}

// It has forgotten what its followers lack of the upload, which they would find out a level at a time.
func TestALeaderThatHasRestartedCountsAsNew(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		client := c.Client(c.AdminKey)
		offered := 0
		publish := func(id string) {
			testrepo.Must(client.Publish(t.Context(), request{ID: id, OnNewLeader: func(context.Context) { offered++ }}, nil))
		}
		publish(begin(t, client))
		id := begin(t, client)
		c.Nodes[0].Stop()
		var restart sync.WaitGroup
		defer restart.Wait()
		restart.Go(func() {
			time.Sleep(time.Second)
			c.Nodes[0].Start()
		})
		publish(id)
		if offered != 1 {
			t.Errorf("the upload was offered again %d times, want 1", offered)
		}
	})
}
