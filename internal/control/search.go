package control

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/delay"
)

// Leads succeeds only on the leader.
const Leads Call[None, None] = "/v1/leads"

const (
	// firstSilence is how long a node may say nothing before it is given up on.
	// It grows each time, for links that are slower than that.
	firstSilence  = 2 * time.Second
	shortestPause = 10 * time.Millisecond
	longestPause  = 2 * time.Second
)

// A search is one call's effort to reach the leader.
type search struct {
	client *Client
	began  time.Time

	mu       sync.Mutex
	silences int
	reason   error // the most telling failure so far
	answered bool  // whether a node gave it
}

// find asks all the nodes at once, so that a dead one costs nothing, and any
// other that they name. It returns the first to lead, or nil when ctx ends.
func (s *search) find(ctx context.Context) *string {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var leader atomic.Pointer[string]
	var asking sync.WaitGroup
	var asked sync.Map
	var ask func(node string)
	ask = func(node string) {
		if _, already := asked.LoadOrStore(node, true); already || node == "" {
			return
		}
		asking.Go(func() {
			for ; ctx.Err() == nil; s.pause(ctx) {
				try := s.attempt(ctx, node)
				err := try.post(string(Leads), strings.NewReader("{}"), &None{})
				if err == nil {
					leader.Store(&node)
					found()
				} else if ctx.Err() == nil {
					s.note(try, err)
				}
				if retry, ok := errors.AsType[*RetryError](err); ok {
					ask(retry.Leader)
				}
			}
		})
	}
	for _, node := range *s.client.origins.Load() {
		ask(node)
	}
	asking.Wait()
	return leader.Load()
}

func (s *search) attempt(ctx context.Context, node string) *attempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	silence := firstSilence + time.Duration(s.silences)*firstSilence/4
	return &attempt{ctx: ctx, http: s.client.http, node: node, silence: silence, advanced: func() {}}
}

func (s *search) note(try *attempt, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if try.silent {
		s.silences++
	}
	if try.answered || !s.answered { // what a node says tells more than another's refused connection
		s.reason, s.answered = fmt.Errorf("%s: %w", try.node, err), try.answered
	}
}

// pause waits in proportion to the time spent, so that an election is noticed
// at once and a long outage draws few calls.
func (s *search) pause(ctx context.Context) {
	wait := min(max(time.Since(s.began)/20, shortestPause), longestPause)
	delay.For(ctx, wait/2+rand.N(wait))
}
