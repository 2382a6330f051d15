package origin_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/publish"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

func TestAPublisherHearsOfARecoveryOnAMemberThatWasSilentToTheLast(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		survivor := c.Nodes[0]
		survivor.AwaitVersion(c.Publish(files{"f": "first"}))
		send := func(content string) error {
			client := c.Client(c.AdminKey)
			client.SetOrigins(c.Repo.Origins[1:])
			return sendFenced(t, c, client, files{"f": content})
		}
		leaveBehind(t, c, survivor)
		news := testrepo.Must(wire.NewClient("http://"+survivor.Address, http.DefaultClient).KeyList(t.Context(), 2))
		survivor.Stop()
		var replyAfter atomic.Int64
		server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if delay.For(r.Context(), time.Duration(replyAfter.Load())) {
				_, _ = w.Write(news)
			}
		})}
		defer server.Close()
		go func() { _ = server.Serve(testcluster.Network.ListenAt(survivor.Address)) }()

		replyAfter.Store(int64(time.Hour))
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
			if ticket := testrepo.Must(client.BeginWith(t.Context(), opening)); ticket.Unconfirmed != unconfirmed || len(ticket.Followers) != 2 {
				t.Errorf("unconfirmed is %v, with %d followers", ticket.Unconfirmed, len(ticket.Followers))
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
		origin := publish.Fenced(c.Client(c.AdminKey), testrepo.Must(c.Repo.Chain()))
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
		origin := publish.Fenced(c.Client(c.AdminKey), testrepo.Must(c.Repo.Chain()))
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

func TestASilentMemberHoldsUpTheAcknowledgementButNotTheVersion(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "first"})
		leader, silent := c.Leader(), follower(c)
		silent.Stop()
		defer testcluster.Network.ListenAt(silent.Address).Close()
		time.Sleep(5 * time.Second)
		began := time.Now()
		var publishing sync.WaitGroup
		defer publishing.Wait()
		publishing.Go(func() {
			err := sendFenced(t, c, c.Client(c.AdminKey), files{"f": "second"})
			if took := time.Since(began); err != nil || took < 2*time.Second {
				t.Errorf("got %v after %v", err, took)
			}
		})
		leader.AwaitVersion(version + 1)
		if took := time.Since(began); took > time.Second {
			t.Errorf("the version took %v", took)
		}
	})
}

func TestARequestThatLeftBehindNodesCommitGoesOnToAFarRecoveredOrigin(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		survivor := c.Nodes[0]
		survivor.AwaitVersion(c.Publish(files{"f": "first"}))
		leaveBehind(t, c, survivor)
		client := c.Client(c.AdminKey)
		origin := besideFarRecovery(t, c, client)
		id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
		_, err := origin.Publish(t.Context(), request{ID: id}, nil)
		wantError(t, err, control.ErrIncomplete) // which has the publisher begin again
		if ticket := testrepo.Must(client.Begin(t.Context())); trust.Epoch(ticket.Version) != 1 {
			t.Errorf("it begins again on version %d", ticket.Version)
		}
	})
}

func TestARerunDoesNotBelieveLeftBehindNodesThatItsRequestWasSaved(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		survivor := c.Nodes[0]
		survivor.AwaitVersion(c.Publish(files{"f": "first"}))
		leaveBehind(t, c, survivor)
		killed := c.Client(c.AdminKey) // before it could hear of the recovery
		killed.SetOrigins(c.Repo.Origins[1:])
		id := testrepo.Must(killed.Begin(t.Context())).ID
		testrepo.Must(killed.Publish(t.Context(), request{ID: id}, nil))

		outcome, landed, err := besideFarRecovery(t, c, c.Client(c.AdminKey)).Settle(t.Context(), id)
		if landed || (err != nil && !errors.Is(err, control.ErrForgotten)) {
			t.Errorf("landed is %v, with version %d and %v", landed, outcome.Version, err)
		}
	})
}

// besideFarRecovery has a client find the nodes that were left behind first, and hear from the recovered one after 0.8 s.
func besideFarRecovery(t *testing.T, c *cluster, client *control.Client) publish.Origin {
	client.SetOrigins(c.Repo.Origins[1:])
	far := testcluster.Network.Listen()
	server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(800 * time.Millisecond)
		client.SetOrigins(c.Repo.Origins)
		status, body := get(c.Nodes[0].URL + r.URL.RequestURI())
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	})}
	t.Cleanup(func() { server.Close() })
	go func() { _ = server.Serve(far) }()
	return publish.Fenced(farRecovery{client, "http://" + far.Addr().String()}, testrepo.Must(c.Repo.Chain()))
}

// A farRecovery has the absent member asked at another URL.
type farRecovery struct {
	*control.Client
	url string
}

func (o farRecovery) BeginWith(ctx context.Context, opening control.Opening) (control.Ticket, error) {
	ticket, err := o.Client.BeginWith(ctx, opening)
	if ticket.Doubt != nil {
		ticket.Doubt.Absent, ticket.Doubt.Mirrors = []string{o.url}, nil
	}
	return ticket, err
}

func sendFenced(t *testing.T, c *cluster, client *control.Client, content files) error {
	origin := publish.Fenced(client, testrepo.Must(c.Repo.Chain()))
	id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
	records, changes, err := change{Files: content}.Build()
	if err := cmp.Or(err, origin.Upload(t.Context(), id, records)); err != nil {
		return err
	}
	_, err = origin.Publish(t.Context(), request{ID: id, Overwrite: true}, testcluster.Sequence(changes))
	return err
}

// lateTickets gives no ticket to a caller that will wait only a moment.
type lateTickets struct{ *control.Client }

func (o lateTickets) BeginWith(ctx context.Context, opening control.Opening) (control.Ticket, error) {
	if _, hurried := ctx.Deadline(); hurried {
		<-ctx.Done()
		return control.Ticket{}, ctx.Err()
	}
	return o.Client.BeginWith(ctx, opening)
}

func TestANewLeaderThatIsLateWithItsDoubtIsNotBelievedWithoutIt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "first", "g": "stays"})
		for _, n := range c.Nodes {
			n.AwaitVersion(version)
		}
		survivor := c.Leader()
		c.Nodes = slices.Insert(otherNodes(c, survivor), 0, survivor)
		client := c.Client(c.AdminKey)
		origin := publish.Fenced(lateTickets{client}, testrepo.Must(c.Repo.Chain()))
		id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
		leaveBehind(t, c, survivor)
		client.SetOrigins([]string{c.Nodes[1].Address, c.Nodes[2].Address})

		_, changes, err := change{Delete: []string{"f"}}.Build()
		check(t, err)
		outcome, err := origin.Publish(t.Context(), request{ID: id, Overwrite: true}, testcluster.Sequence(changes))
		if err == nil && trust.Epoch(outcome.Version) == 0 {
			t.Errorf("nodes that were left behind acknowledged version %d", outcome.Version)
		}
	})
}

func TestAPublishThatOutlivesItsLeaderHeedsTheNextOnesDoubt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		origin := publish.Fenced(c.Client(c.AdminKey), testrepo.Must(c.Repo.Chain()))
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
		origin := publish.Fenced(c.Client(c.AdminKey), testrepo.Must(c.Repo.Chain()))
		id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
		begun := time.Now()
		testrepo.Must(origin.Publish(t.Context(), request{ID: id}, nil))
		if waited := time.Since(begun); waited >= control.RecentAskTimeout {
			t.Errorf("it waited %v more", waited)
		}
	})
}
