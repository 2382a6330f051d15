package succession

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A route with an MTU black hole carries heartbeats, and no upload.

const (
	echoCall control.Call[string, string] = "/v1/peer/echo"
	// echoBytes fill the largest of packets.
	echoBytes = 10_000
	// So many echoes must fail in a row. A starved host also fails them, but its heartbeats give it away by being uneven.
	echoTries       = 3
	unevenEchoTries = 30
)

func serveEcho(_ context.Context, _ control.Caller, text string) (string, error) { return text, nil }

// WatchLinks gives up the lead if the links to a majority lose only full packets. It runs until ctx ends.
func (s *Succession) WatchLinks(ctx context.Context) {
	for ; ctx.Err() == nil; delay.For(ctx, 2*time.Second) {
		var narrow atomic.Int64
		var probing sync.WaitGroup
		for _, m := range s.Members.Status().Members {
			if m.Voter && m.ID != s.Members.Self {
				member := s.Peers.Control(m.Member)
				probing.Go(func() {
					if s.isNarrow(ctx, member) {
						narrow.Add(1)
					}
				})
			}
		}
		probing.Wait()
		if narrow.Load() > 0 && int(narrow.Load()) >= s.Members.Majority() {
			s.Log.Warn("giving up the lead, as this node's links carry heartbeats but no larger message: check their MTU")
			s.Raft.Yield()
		}
	}
}

// isNarrow tries more than once, so that an outage or a busy moment doesn't pass for a black hole.
func (s *Succession) isNarrow(ctx context.Context, member *control.Client) bool {
	for tries := 1; tries <= unevenEchoTries; tries++ {
		try, cancel := context.WithTimeout(ctx, peer.Timeout)
		_, err := echoCall.Do(try, member, strings.Repeat("x", echoBytes))
		_, lost := errors.AsType[*control.RetryError](err)
		if lost {
			<-try.Done()
		}
		cancel()
		if !lost || ctx.Err() != nil || !s.answersHeartbeats(member) {
			return false
		}
		if tries >= echoTries && !slices.ContainsFunc(s.Members.Status().Members, func(m consensus.MemberStatus) bool { return m.Uneven }) {
			break
		}
	}
	return true
}
