package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
)

// Leads succeeds only on the leader.
const Leads Call[None, Leadership] = "/v1/leads"

const (
	// firstReplyTimeout is how long a node may say nothing before it is given up on.
	// It grows each time, for links that are slower than that.
	firstReplyTimeout = 2 * time.Second
	shortestPause     = 10 * time.Millisecond
	// searchPause is the shortest between two probes of a node. One that expects a leader holds its reply, so little time is lost.
	searchPause  = 80 * time.Millisecond
	longestPause = 2 * time.Second
)

var errStalled = errors.New("no progress")

// A leaderSearch holds the state of one call's retries, while it looks for the leader.
type leaderSearch struct {
	client  *Client
	began   time.Time
	probe   string          // the call that finds the leader
	fields  []byte          // its request
	reply   json.RawMessage // the leader's reply to the probe, if that succeeded
	replier route

	mu       sync.Mutex
	timeouts int
	reason   error // the most informative failure so far
	answered bool  // whether reason is a node's own reply
}

func (c *Client) newLeaderSearch(probe string) *leaderSearch {
	return &leaderSearch{client: c, probe: probe, fields: []byte("{}"), began: time.Now(), reason: errors.New("no answer")}
}

// Stretch multiplies the timeouts of later calls. It is for a caller that saturates its own
// link, and so delays the replies.
func (c *Client) Stretch(factor int) { c.timeoutFactor.Store(int64(factor)) }

func (c *Client) scaled(limit time.Duration) time.Duration {
	return limit * time.Duration(max(1, c.timeoutFactor.Load()))
}

func noFields() io.Reader { return strings.NewReader("{}") }

// retry runs call against the leader until it gives anything but a RetryError,
// or nothing has advanced for the client's timeout.
func (s *leaderSearch) retry(parent context.Context, call func(*attempt) error) error {
	if err := s.spendFoundingToken(parent); err != nil {
		return err
	}
	c := s.client
	timeout := s.client.scaled(s.client.timeout)
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	stalled := time.AfterFunc(timeout, func() { cancel(errStalled) })
	defer stalled.Stop()
	refusedSince := map[string]time.Time{} // by node
	for ctx.Err() == nil {
		node := c.leader.Load()
		if node == nil {
			c.leader.CompareAndSwap(nil, s.find(ctx))
			continue
		}
		c.turnLanesTo(*node)
		try := s.attempt(ctx, *node)
		try.advanced = func() { stalled.Reset(timeout) }
		tenure := c.tenureOf(try.node)
		try.tenure = tenure
		try.suspected = func() { c.expectNewLeader(try.node) }
		try.late = func(overdue context.Context) {
			c.news.askLate(try.node)
			c.watch(overdue, try.node, tenure)
		}
		err := call(try)
		retry, again := errors.AsType[*RetryError](err)
		if !again || c.peer {
			return err
		}
		if ctx.Err() != nil {
			break
		}
		if c.leader.CompareAndSwap(node, nil) && !try.timedOut { // which may be the uplink's doing
			c.expectNewLeader(try.node)
		}
		s.noteFailure(try, err)
		// Work that a node ends again and again with a refusal, and no other node to try, is no progress.
		if try.answered && retry.Leader == "" && !retry.Proposed {
			refusedSince[node.node] = cmp.Or(refusedSince[node.node], time.Now())
			if time.Since(refusedSince[node.node]) >= timeout {
				break
			}
			// So the wait ends at a refusal. One that cut a try short would leave its outcome unknown.
			stalled.Reset(timeout)
		}
		if tenure.Err() == nil { // or the next leader is known
			s.pause(ctx, shortestPause)
		}
	}
	if parent.Err() != nil {
		return parent.Err()
	}
	return fail.As(fail.ErrUnavailable, "the origin made no progress for %v: %v", timeout, s.lastReason())
}

// find asks all the nodes at once, so that a dead one costs nothing, and any
// other that they name. A leader that gives no answer is also tried through the
// followers that name it. It returns the first route to work, or nil when ctx ends.
func (s *leaderSearch) find(ctx context.Context) *route {
	ctx, found := context.WithCancel(ctx)
	defer found()
	probing := ctx
	if s.client.publishes.Load() { // it is about to need the other nodes' votes
		probing = s.client.news.running
	}
	var leader atomic.Pointer[route]
	var asking sync.WaitGroup
	var asked, unreachable sync.Map // of routes
	var ask func(route)
	ask = func(to route) {
		if _, already := asked.LoadOrStore(to, true); already || to.node == "" {
			return
		}
		asking.Go(func() {
			for ; ctx.Err() == nil; s.pause(ctx, searchPause) {
				if _, cutOff := unreachable.Load(route{node: to.node}); to.via != "" && !cutOff {
					continue // it is back, and the way through a follower would slow every later call
				}
				try := s.attempt(probing, to)
				var result probeResult
				select {
				case result = <-s.startProbe(try):
				case <-ctx.Done():
					return
				}
				retry, elsewhere := errors.AsType[*RetryError](result.err)
				// Only the leader gets as far as refusing a call, and it never refuses Leads.
				if result.err == nil || (!elsewhere && s.probe != string(Leads)) {
					if leader.CompareAndSwap(nil, &to) {
						s.reply, s.replier = result.reply, to
					}
					found()
					return
				}
				if ctx.Err() != nil || to.via != "" {
					continue
				}
				if try.answered {
					unreachable.Delete(to)
				} else {
					unreachable.Store(to, true)
				}
				if elsewhere {
					named := route{node: retry.Leader}
					ask(named)
					if _, cutOff := unreachable.Load(named); cutOff && named != to {
						ask(route{node: retry.Leader, via: to.node})
					}
				}
			}
		})
	}
	for _, node := range *s.client.origins.Load() {
		ask(route{node: node})
	}
	asking.Wait()
	return leader.Load()
}

func (s *leaderSearch) attempt(ctx context.Context, to route) *attempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	silence := s.client.scaled(firstReplyTimeout) + time.Duration(s.timeouts)*firstReplyTimeout/4
	return &attempt{
		ctx: ctx, callBegan: s.began, http: s.client.http, ids: &s.client.ids, distances: &s.client.distances, canvass: &s.client.canvass,
		route: to, replyTimeout: silence, tenure: context.Background(), advanced: func() {}, suspected: func() {}, late: func(context.Context) {},
	}
}

func (s *leaderSearch) noteFailure(try *attempt, err error) {
	if retry, ok := errors.AsType[*RetryError](err); ok {
		s.client.news.inquire(try, retry.Doubt) // so that a silent member's time passes during the election
	}
	if !try.answered {
		s.client.forgetHolder(try.node)
	}
	if !try.timedOut {
		s.client.forgetLanes(try.node)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if try.timedOut {
		s.timeouts++
	}
	// A node's reply explains more than another's refused connection.
	if try.answered || !s.answered {
		s.reason = fmt.Errorf("%s: %w", try.node, err)
		s.answered = try.answered
	}
}

func (s *leaderSearch) lastReason() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reason
}

// pause waits in proportion to the time spent, so that an election is noticed
// at once and a long outage draws few calls.
func (s *leaderSearch) pause(ctx context.Context, least time.Duration) {
	wait := min(max(time.Since(s.began)/20, least), longestPause)
	delay.For(ctx, wait/2+rand.N(wait))
}
