package origin

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// syncCall exchanges what is not worth a log entry, or must not wait behind one.
// It gives the leader a follower's holds.
const syncCall control.Call[[]uint64, leaderNews] = "/v1/peer/relay"

// renewedUploads bounds those that a syncCall names.
const renewedUploads = 256

// leaderNews is the reply to a syncCall.
type leaderNews struct {
	Heartbeat []byte `json:"heartbeat,omitempty"`
	Mirrors   []byte `json:"mirrors,omitempty"`
	// Uploads are those under way, whose forwarded objects are still wanted.
	Uploads []string `json:"uploads,omitempty"`
	// Retained are the versions in the leader's state. Release 0.4.0 gives none.
	Retained versionRanges `json:"retained,omitempty"`
	// Successor is the follower that should stand first if the leader is lost, or 0.
	Successor uint64 `json:"heir,omitempty"`
	// Stored is the size of all its objects. Release 0.6.0 gives none.
	Stored int64 `json:"stored,omitempty"`
	// Stopped are the mirrors whose silence is no sign of a cut.
	Stopped []string `json:"stopped,omitempty"`
}

// serveSync answers a follower's syncCall.
func (l *leadership) serveSync(_ context.Context, _ control.Caller, holds []uint64) (leaderNews, error) {
	leader := l.gateway.leader.Load()
	if leader == nil {
		return leaderNews{}, errNotLeader
	}
	for _, version := range holds {
		l.expirer.hold(version)
	}
	posted := l.replica.board.State()
	return leaderNews{
		Heartbeat: posted.HeartbeatNote,
		Mirrors:   posted.MirrorsNote,
		Uploads:   l.replica.leases.Largest(renewedUploads),
		Retained:  rangesOf(view(l.replica, (*state.State).Roots)),
		Successor: l.successor(leader),
		Stored:    l.replica.store.Stats().LiveBytes,
		Stopped:   l.gateway.fence.Stopped(),
	}, nil
}

// syncWithLeader makes a syncCall now and then while another node leads, until ctx ends.
func (l *leadership) syncWithLeader(ctx context.Context) {
	board := l.replica.board
	warn := warnOnce(l.replica.log, "can't free the versions that have expired")
	lastCurrent := time.Now()
	lanes := standby{run: l.replicator.RunBulk}
	defer lanes.stop()
	for delay.For(ctx, min(l.expirer.tickEvery()/2, announceEvery)) {
		leader, remote := l.members.RemoteLeader()
		if !remote {
			continue
		}
		holds := l.expirer.holds.take()
		news, err := syncCall.Do(ctx, l.replica.peers.Control(leader), holds)
		if err != nil { // /status shows a leader that can't be reached
			l.expirer.holds.add(holds...)
			continue
		}
		l.raft.SetSuccessor(leader.ID, news.Successor)
		lanes.set(ctx, news.Successor == l.members.Self)
		l.replica.leases.Renew(news.Uploads)
		// Either note is refused if this node has yet to apply a rotation, and comes again.
		posted := board.State()
		if !bytes.Equal(news.Heartbeat, posted.HeartbeatNote) {
			_ = board.PostHeartbeat(news.Heartbeat)
		}
		if !bytes.Equal(news.Mirrors, posted.MirrorsNote) {
			_ = board.PostOriginsMirrors(news.Mirrors)
		}
		l.gateway.fence.SetStopped(news.Stopped)
		if !l.replica.hasOnlyExpired(news.Retained) {
			lastCurrent = time.Now()
		}
		cramped := time.Since(lastCurrent) > crampedFor && l.replica.isCramped(news.Stored)
		warn(ctx, l.replica.expireAhead(news.Retained, cramped, l.raft.Unapplied))
	}
}

// A standby runs something while this node has a role, such as the leader's successor. It isn't safe for concurrent use.
type standby struct {
	run     func(context.Context)
	cancel  context.CancelFunc // nil unless it runs
	running sync.WaitGroup
}

func (s *standby) set(ctx context.Context, wanted bool) {
	switch {
	case !wanted:
		s.stop()
	case s.cancel == nil:
		ctx, s.cancel = context.WithCancel(ctx)
		s.running.Go(func() { s.run(ctx) })
	}
}

func (s *standby) stop() {
	if s.cancel != nil {
		s.cancel()
		s.running.Wait()
		s.cancel = nil
	}
}
