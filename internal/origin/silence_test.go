package origin_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/publish"
	"github.com/harborline/slipway/internal/testcluster"
	"github.com/harborline/slipway/internal/testrepo"
)

func TestOnePublishWaitsForASilentMemberOnBehalfOfTheRest(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		absent := follower(c)
		absent.Stop()
		defer testcluster.Network.ListenAt(absent.Address).Close()
		wantWait := func(want bool, content string) {
			t.Helper()
			origin := publish.Fenced(c.Client(c.AdminKey), testrepo.Must(c.Repo.Chain()))
			id := testrepo.Must(origin.BeginNamed(t.Context(), "")).ID
			began := time.Now()
			records, changes, err := change{Files: files{"f": content}}.Build()
			check(t, err)
			check(t, origin.Upload(t.Context(), id, records))
			testrepo.Must(origin.Publish(t.Context(), request{ID: id, Overwrite: true}, testcluster.Sequence(changes)))
			if took := time.Since(began); (want && took < control.AskTimeout) || (!want && took > time.Second/10) {
				t.Errorf("the publish of %q took %v", content, took)
			}
		}
		time.Sleep(10 * time.Second)
		wantWait(true, "first") // which makes no version, so that nothing could yet be lost
		wantWait(true, "second")
		wantWait(false, "soon after")
		time.Sleep(4 * time.Minute)
		wantWait(false, "later")
		time.Sleep(time.Minute)
		wantWait(true, "much later")

		other := otherNodes(c, c.Leader())[0]
		if other == absent {
			other = otherNodes(c, c.Leader())[1]
		}
		other.Stop()
		time.Sleep(10 * time.Second)
		other.Start()
		wantWait(true, "after a break")
	})
}

func TestOnlyAFarQuorumGoesUnaskedForATicket(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		testrepo.Must(change{Request: request{Name: "used"}, Files: files{"f": "one"}}.Send(t.Context(), client))
		want := func(unconfirmed bool, opening control.Opening) {
			t.Helper()
			if ticket := testrepo.Must(client.BeginWith(t.Context(), opening)); ticket.Unconfirmed != unconfirmed || len(ticket.Endorsements) != 2 {
				t.Errorf("unconfirmed is %v, with %d endorsements", ticket.Unconfirmed, len(ticket.Endorsements))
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
