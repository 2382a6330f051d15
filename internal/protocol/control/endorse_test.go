package control

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// endorsedLeader starts node 9, which acknowledges anything as version 7.
func (f fixture) endorsedLeader() string {
	mux := http.NewServeMux()
	Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) { return Leadership{}, nil })
	Begin.Handle(mux, func(context.Context, Caller, None) (Ticket, error) { return Ticket{}, nil })
	HandlePublish(mux, answers(nil))
	return f.serveAs("9", mux)
}

func TestAnEndorsementCountsOnlyFromAListedNodeThatFollowsTheLeaderNow(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		// Only the handshake speaks. Any answer to a request, even an error, would replace its vote.
		silent := http.NewServeMux()
		Leads.Handle(silent, func(ctx context.Context, _ Caller, _ None) (Leadership, error) {
			<-ctx.Done()
			return Leadership{}, ctx.Err()
		})
		following := func(leader string) string { return f.serveFollowing("2", leader, silent) }
		for _, c := range []struct {
			name, listed string
			want         error
		}{
			{name: "follower", listed: following("9")},
			{name: "follows another by now", listed: following("3"), want: fail.ErrUnavailable},
			{name: "follows nobody", listed: following(""), want: fail.ErrUnavailable},
			{name: "frozen", listed: f.frozen(), want: fail.ErrUnavailable},
		} {
			leader := f.endorsedLeader()
			client := f.client(time.Minute, leader, c.listed, f.frozen())
			client.leader.Store(&route{node: leader})
			_, _ = client.Begin(t.Context())
			outcome, err := client.Publish(t.Context(), Request{}, nil)
			if !errors.Is(err, c.want) || (outcome.Version == 7) != (c.want == nil) {
				t.Errorf("%s: got version %d and %v, want %v", c.name, outcome.Version, err, c.want)
			}
		}
	})
}

func TestALeaderIsNotAskedAgainWhileItsFollowersHaveYetToAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		var asked atomic.Int64
		mux := http.NewServeMux()
		Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) {
			asked.Add(1)
			return Leadership{}, nil
		})
		Begin.Handle(mux, func(context.Context, Caller, None) (Ticket, error) { return Ticket{}, nil })
		client := f.client(time.Minute, f.serveAs("9", mux), f.frozen(), f.frozen())
		go func() { _, _ = client.Begin(t.Context()) }()
		time.Sleep(firstReplyTimeout / 2)
		if asked.Load() != 0 { // its ticket is its word
			t.Errorf("it was asked %d times", asked.Load())
		}
		time.Sleep(firstReplyTimeout)
		if asked.Load() == 0 {
			t.Error("it was never asked again, though it may have been recovered")
		}
	})
}

func TestAVoidCredentialEndorsesNobody(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		removed := f.serveFollowing("4", "9", http.NewServeMux())
		client := f.client(time.Minute, removed)
		client.http.TLSClientConfig = must(f.admin.ClientTLS(credential.WithoutNode(f.admin.CertificatePEM(), "4")))
		if vote := client.newLeaderSearch(string(Leads)).askForVote(t.Context(), removed, 0); vote.id != "" {
			t.Errorf("it voted for %s", vote.id)
		}
	})
}

func TestAPublishThatBeginsAtARemovedNodeGoesOnToTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		leader := f.node("", func(context.Context, Caller, Request, io.Reader) (Outcome, error) { return Outcome{Version: 8}, nil })
		second := f.node(leader, nil)
		removed := f.endorsedLeader()
		client := f.client(time.Minute, removed, second, f.node(leader, nil))
		client.leader.Store(&route{node: removed})
		must(client.Begin(t.Context()))
		if outcome, err := client.Publish(t.Context(), Request{}, nil); err != nil || outcome.Version != 8 {
			t.Errorf("%+v, %v", outcome, err)
		}
	})
}

// A far follower's word takes two round trips in the search's own handshake, and three in any reply.
func TestTheSearchForALeaderAlsoConfirmsIt(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		silent := http.NewServeMux()
		Begin.Handle(silent, func(ctx context.Context, _ Caller, _ None) (Ticket, error) {
			<-ctx.Done()
			return Ticket{}, ctx.Err()
		})
		leader := f.endorsedLeader()
		client := f.client(time.Minute, leader, f.serveFollowing("2", "9", silent), f.frozen())
		var dials atomic.Int64
		client.http.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			if address == config.ControlAddr(leader) {
				time.Sleep(80 * time.Millisecond)
			} else {
				time.Sleep(150 * time.Millisecond)
			}
			return f.network.Dial(ctx, network, address)
		}
		began := time.Now()
		must(client.Begin(t.Context()))
		if took := time.Since(began); took > 150*time.Millisecond || dials.Load() != 3 {
			t.Errorf("it took %v, and %d connections", took, dials.Load())
		}
	})
}

func TestAnOldEndorsementConfirmsNobody(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		leader, follower := f.endorsedLeader(), f.frozen()
		client := f.client(time.Minute, leader, follower, f.frozen())
		client.canvass.note(follower, statement{vote: vote{id: "9"}})
		time.Sleep(statementLife)
		if _, err := client.Begin(t.Context()); !errors.Is(err, fail.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}
