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

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
)

// queued is a connection on a full link, where each turn to speak waits in the queue.
type queued struct {
	net.Conn
	wait time.Duration
}

func (q queued) Write(p []byte) (int, error) {
	time.Sleep(q.wait)
	return q.Conn.Write(p)
}

func TestAStretchedCallGetsThroughAFullLink(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		mux := http.NewServeMux()
		Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) { return Leadership{}, nil })
		CheckIn.Handle(mux, func(context.Context, Caller, fleet.Report) (fleet.Advice, error) { return fleet.Advice{Told: 7}, nil })
		client := f.client(5*time.Second, f.frozen(), f.serve(mux))
		client.http.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := f.network.Dial(ctx, network, address)
			return queued{conn, 3 * time.Second}, err
		}
		if _, err := client.CheckIn(t.Context(), fleet.Report{}); !errors.Is(err, fail.ErrUnavailable) {
			t.Errorf("with the usual limits it got %v", err)
		}
		client.Stretch(8)
		if advice, err := client.CheckIn(t.Context(), fleet.Report{}); err != nil || advice.Told != 7 {
			t.Errorf("stretched, it got %+v, %v", advice, err)
		}
		client.Close()
		time.Sleep(time.Minute) // for the writes that are still queued
	})
}

func TestAPublishThatIsRefusedAgainAndAgainIsKnownNotToHaveLanded(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		node := f.node("", func(context.Context, Caller, Request, io.Reader) (Outcome, error) {
			time.Sleep(1900 * time.Millisecond) // so the timeout falls within a try
			return Outcome{}, &RetryError{Reason: "no room"}
		})
		_, err := f.client(5*time.Second, node).Publish(t.Context(), Request{}, nil)
		if !errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrUnknownOutcome) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAPublisherHasTheFollowersDoubtBeforeItGivesUpOnASilentLeader(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		mux := http.NewServeMux()
		Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) {
			return Leadership{}, &RetryError{Reason: "electing", Doubt: &Doubt{KeySeq: 7, Absent: []string{"http://no such name"}}}
		})
		leader := f.frozen()
		client := f.client(firstReplyTimeout-time.Millisecond, leader, f.serve(mux))
		client.leader.Store(&route{node: leader})
		client.news.keys = new(trust.Chain)
		_, err := client.Begin(t.Context())
		client.news.mu.Lock()
		defer client.news.mu.Unlock()
		if !errors.Is(err, fail.ErrUnavailable) || len(client.news.questions) != 1 {
			t.Errorf("got %v, after %d questions", err, len(client.news.questions))
		}
	})
}

func TestALeaderThatIsBackIsNotCalledThroughAFollower(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		readyAt := time.Now().Add(2 * time.Second)
		leads := func(context.Context, Caller, None) (Leadership, error) {
			if time.Now().Before(readyAt) {
				return Leadership{}, &RetryError{Reason: "catching up"}
			}
			return Leadership{Epoch: 1}, nil
		}
		var directCalls atomic.Int64
		own := http.NewServeMux()
		Leads.Handle(own, func(ctx context.Context, from Caller, in None) (Leadership, error) {
			if directCalls.Add(1) == 1 {
				panic(http.ErrAbortHandler)
			}
			defer time.Sleep(time.Second) // so that the follower's way would win
			return leads(ctx, from, in)
		})
		leader := f.serveAs("1", own)
		passedOn, following := http.NewServeMux(), http.NewServeMux()
		Leads.Handle(passedOn, leads)
		following.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			if ProxyTarget(r) == "" {
				Reply(w, nil, &RetryError{Reason: "follower", Leader: leader})
				return
			}
			passedOn.ServeHTTP(w, r)
		})
		client := f.client(time.Minute, leader, f.serveAs("2", following))
		if _, err := Leads.Do(t.Context(), client, None{}); err != nil || *client.leader.Load() != (route{node: leader}) {
			t.Errorf("its route is %v: %v", client.leader.Load(), err)
		}
	})
}
