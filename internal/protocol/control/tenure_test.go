package control

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// electing starts a node that names one leader, and from some moment another. It counts the questions.
func (f fixture) electing(before, after string, at time.Time, asked *atomic.Int64) string {
	mux := http.NewServeMux()
	Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) {
		asked.Add(1)
		if time.Now().Before(at) {
			return Leadership{}, &RetryError{Reason: "follower", Leader: before}
		}
		return Leadership{}, &RetryError{Reason: "follower", Leader: after}
	})
	return f.serve(mux)
}

func TestAPublisherLeavesASilentLeaderOnceMostNodesNameAnother(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		old, next := f.frozen(), f.node("", answers(nil))
		const election = 700 * time.Millisecond
		began := time.Now()
		follower := func() string { return f.electing(old, next, began.Add(election), new(atomic.Int64)) }
		client := f.client(time.Minute, old, follower(), follower())
		client.leader.Store(&route{node: old})
		must(client.Begin(t.Context()))
		if took := time.Since(began); took < election || took > election+2*watchEvery {
			t.Errorf("it took %v", took)
		}
	})
}

func TestOneNodesWordDoesNotEndACallToALateLeader(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		leader := f.frozen()
		var asked atomic.Int64
		client := f.client(time.Minute, leader, f.node("", nil), f.electing(leader, leader, time.Now(), &asked))
		client.publishes.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), firstReplyTimeout)
		defer cancel()
		tenure := client.tenureOf(leader)
		client.watch(ctx, leader, tenure)
		if tenure.Err() != nil || asked.Load() == 0 {
			t.Errorf("after %d questions, the tenure's end is %v", asked.Load(), tenure.Err())
		}
	})
}

func TestNobodyIsAskedAboutASlowLeaderThatSendsKeepAlives(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		mux := http.NewServeMux()
		Renew.Handle(mux, func(context.Context, Caller, string) (None, error) {
			time.Sleep(10 * time.Second)
			return None{}, nil
		})
		leader := f.serve(mux)
		var asked atomic.Int64
		client := f.client(time.Minute, leader, f.electing(leader, leader, time.Now(), &asked))
		client.leader.Store(&route{node: leader})
		client.publishes.Store(true)
		must(Renew.Do(t.Context(), client, "request"))
		if asked.Load() > 0 {
			t.Errorf("it asked %d times", asked.Load())
		}
	})
}
