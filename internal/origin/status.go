package origin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/wire"
)

// Ready says why the node may not answer readers.
func (n *node) Ready() error {
	if err := n.leftBehind(); err != nil {
		return fail.As(fail.ErrUnavailable, "%v", err)
	}
	status := n.standing.Load()
	switch {
	case status.Removed:
		return fail.As(fail.ErrUnavailable, "this node is no longer a member of the origin")
	case !status.Proven:
		return fail.As(fail.ErrUnavailable, "this origin node is not yet proven current: %s", cmp.Or(status.Waiting, "starting"))
	}
	return nil
}

// Latest returns the newest version in the store. If fresh, that is no older
// than any that was acknowledged before the call.
func (n *node) Latest(ctx context.Context, fresh bool) (uint64, error) {
	if fresh {
		if err := n.confirm(ctx); err != nil {
			return 0, fail.As(fail.ErrUnavailable, "%v", err)
		}
		if halt := n.halt(); halt != "" {
			return 0, fail.As(fail.ErrUnavailable, "%s", halt)
		}
		if head := n.head().Version; n.board.State().Whole < head {
			if err := n.reconcile(); n.board.State().Whole < head {
				return 0, fail.As(fail.ErrUnavailable, "this node can't store version %d: %v", head, err)
			}
		}
	}
	return n.board.State().Whole, nil
}

// Status fills in the node's part of /status.
func (n *node) Status() wire.Status {
	standing := n.standing.Load()
	behind := n.behind()
	status := wire.Status{Role: "origin", Name: n.config.Address(), FetchedBytes: n.peers.pool.Received() + n.peers.chained.Load(), DiskFull: errors.Is(behind, store.ErrFull)}
	status.NewestKnown = n.newestInLog()
	for _, problem := range []string{waitingFor(*standing), n.halt()} {
		if problem != "" {
			status.Problems = append(status.Problems, problem)
		}
	}
	if behind != nil {
		status.Problems = append(status.Problems, behind.Error())
	}
	for _, m := range standing.Members {
		address := fromPeer(m.Member).Address
		member := wire.Member{Name: NodeName(m.ID), Address: address, Leader: m.ID == standing.Leader.ID}
		switch {
		case !m.Reachable:
			member.State = "unreachable"
		case !m.Voter:
			member.State = "joining"
		case !m.Proven:
			member.State = "catching up"
		}
		member.Healthy = member.State == ""
		status.Members = append(status.Members, member)
	}
	return status
}

// fleetView returns the leader's view of the mirrors.
func (n *node) fleetView(ctx context.Context) (fleet.View, error) {
	if leader := n.standing.Load().Leader; leader.ID != 0 && leader.ID != n.config.ID {
		return fleetCall.Do(ctx, n.peers.client(leader), control.None{})
	}
	return n.ownFleet()
}

func (n *node) ownFleet() (fleet.View, error) {
	t := n.term.Load()
	if t == nil {
		return fleet.View{}, errors.New("the origin has no leader")
	}
	return t.register.View(time.Now()), nil
}

// relay answers a follower's relayCall.
func (n *node) relay(_ context.Context, _ control.Caller, holds []uint64) (relayed, error) {
	t := n.term.Load()
	if t == nil {
		return relayed{}, errNotLeader
	}
	for _, version := range holds {
		n.Hold(version)
	}
	posted := n.board.State()
	return relayed{Heartbeat: posted.HeartbeatNote, Mirrors: posted.MirrorsNote, Uploads: n.pruneIntakes(t)}, nil
}

// followLeader passes this node's holds to the leader, and posts what it signed.
func (n *node) followLeader(ctx context.Context) {
	for delay.For(ctx, min(n.tickEvery()/2, announceEvery)) {
		leader := n.standing.Load().Leader
		if leader.ID == 0 || leader.ID == n.config.ID {
			continue
		}
		holds := n.holds.take()
		news, err := relayCall.Do(ctx, n.peers.client(leader), holds)
		if err != nil { // Status shows a leader that can't be reached
			n.holds.add(holds...)
			continue
		}
		n.leases.renew(news.Uploads)
		// Either is refused if this node has yet to apply a rotation, and comes again.
		posted := n.board.State()
		if !bytes.Equal(news.Heartbeat, posted.HeartbeatNote) {
			_ = n.board.PostHeartbeat(news.Heartbeat)
		}
		if !bytes.Equal(news.Mirrors, posted.MirrorsNote) {
			_ = n.board.PostMirrors(news.Mirrors)
		}
	}
}
