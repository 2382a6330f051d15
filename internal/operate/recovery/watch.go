package recovery

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// Nodes that were given up may only be out of reach. If they work, mirrors get their heartbeats, which only a
// quorum signs. If they are stopped or paused, their marks run out. See journal/recovery-watch.md.

const (
	// DefaultWatch is what the origin's nodes count on.
	DefaultWatch = fence.WatchTime
	lookEvery    = 5 * time.Second
	// A mirror has been watched if it answered in the last lastLooks, by when it has had a working origin's next heartbeat.
	lastLooks = 3 * lookEvery
)

// mayLeaveMajority reports whether the nodes that gave no log could go on by themselves. A node may run elsewhere
// under this one's own address too, though only a mirror could show that.
func (r *run) mayLeaveMajority() bool {
	_, choice := r.old.Choose(r.folder.Log)
	return !choice.Complete && slices.ContainsFunc(r.servers.originNodes(), func(node *server) bool {
		return node.log == nil && (node.address != r.servers.self || len(r.servers.heardMirrors()) > 0)
	})
}

// watch fails if the old origin shows a quorum within r.Watch of the survey's end.
// A stolen key could sign heartbeats for ever, so they then prove nothing.
func (r *run) watch(ctx context.Context, surveyed time.Time) error {
	if r.Stolen || !r.mayLeaveMajority() {
		return nil
	}
	end := surveyed.Add(r.Watch)
	if left := time.Until(end); left > 0 {
		r.Logger.Info("watching the mirrors, in case the nodes that were given up still work", "for", left.Round(time.Second))
	}
	known := r.servers.newestHeartbeat()
	for {
		left := time.Until(end)
		if witness := r.servers.findHeartbeatAfter(ctx, known, left <= lastLooks); witness != nil {
			return fail.As(fail.ErrUnavailable, "nothing has changed, because the old origin still has a quorum: %s has just got a new heartbeat from it; "+
				"mend the network, or stop the nodes that you gave up and run this again; if they are in other hands, add --stolen", witness.name())
		}
		if left <= 0 || !delay.For(ctx, min(time.Until(end), lookEvery)) {
			return cmp.Or(ctx.Err(), r.servers.checkFleetWatched())
		}
	}
}

// checkFleetWatched fails if the mirrors that went unwatched could be witnesses for the old nodes, unless they are given up.
func (s *survey) checkFleetWatched() error {
	var unwatched []string
	fleet := 0
	for _, mirror := range s.all() {
		if mirror.address != "" || len(mirror.listedAs) == 0 {
			continue
		}
		fleet++
		if !mirror.watched {
			unwatched = append(unwatched, mirror.name())
		}
	}
	if !fence.CouldWitness(len(unwatched), fleet) {
		return nil
	}
	return s.CheckWatched(unwatched, fleet)
}

// heartbeatTime is zero unless the announcement has a heartbeat that verifies.
func (s *survey) heartbeatTime(news wire.Announcement) time.Time {
	heartbeat, _ := s.chain.OpenHeartbeat(news.Heartbeat)
	return heartbeat.Time
}

// newestHeartbeat is over all the servers, since one that catches up with another shows no quorum.
func (s *survey) newestHeartbeat() (newest time.Time) {
	for _, server := range s.servers {
		if at := s.heartbeatTime(server.news); at.After(newest) {
			newest = at
		}
	}
	return newest
}

// findHeartbeatAfter asks the servers that answered the survey, and returns one that has such a heartbeat, or nil.
func (s *survey) findHeartbeatAfter(ctx context.Context, known time.Time, nearEnd bool) *server {
	var witness atomic.Pointer[server]
	eachOf(s.all(), func(asked *server) {
		if !asked.answered() {
			return
		}
		news, err := asked.announcement(ctx)
		asked.watched = asked.watched || (err == nil && nearEnd)
		if err == nil && s.heartbeatTime(news).After(known) {
			witness.Store(asked)
		}
	})
	return witness.Load()
}
