package origin

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
)

const keysSuspended = `publishers' and mirrors' keys suspended since the recovery: %d; "slipway grants" lists them, and "slipway grant resume" or "slipway revoke" ends that`

// Ready says why the node may not answer readers.
func (n *node) Ready() error {
	if err := n.standing.Check(standing.ServeVersions); err != nil {
		return fail.As(fail.ErrUnavailable, "%v", err)
	}
	return nil
}

// Latest returns the newest version in the store. If fresh, that is no older
// than any that was acknowledged before the call.
func (n *node) Latest(ctx context.Context, fresh bool) (uint64, error) {
	if fresh {
		if err := n.gateway.confirm(ctx); err != nil {
			return 0, fail.As(fail.ErrUnavailable, "%v", err)
		}
		if err := n.standing.Check(standing.ConfirmHead); err != nil {
			return 0, fail.As(fail.ErrUnavailable, "%v", err)
		}
		head := n.replica.head().Version
		signed := view(n.replica, (*state.State).Checkpoint).Position() // a tag comes with no version
		behind := func() bool {
			shown := n.replica.board.State()
			return shown.Whole < head || signed.After(shown.Checkpoint.Position())
		}
		if behind() {
			err := n.replica.reconcile()
			if behind() {
				return 0, fail.As(fail.ErrUnavailable, "this node can't store version %d: %v", head, err)
			}
		}
	}
	return n.replica.board.State().Whole, nil
}

// Status fills in the node's part of /status.
func (n *node) Status() wire.Status {
	cluster := n.members.Status()
	behind := n.replica.behind()
	status := wire.Status{Role: "origin", Name: n.config.Address(), FetchedBytes: n.peers.Fetched() + n.replica.inbox.Received(), DiskFull: errors.Is(behind, store.ErrFull)}
	status.NewestKnown = n.newestInLog()
	for _, problem := range []string{waitingFor(*cluster), n.replica.haltReason(), n.replica.store.Upkeep(), n.replica.firstCopy()} {
		if problem != "" {
			status.Problems = append(status.Problems, problem)
		}
	}
	if err := n.orders.checkInformed(); err != nil && cluster.Proven {
		status.Problems = append(status.Problems, err.Error())
	}
	if err := n.fence.CheckMayPublish(); err != nil && cluster.Leading {
		status.Problems = append(status.Problems, err.Error())
	}
	if cluster.Leading {
		status.Problems = append(status.Problems, n.leadership.returner.problems()...)
		status.Problems = append(status.Problems, n.registrar.late.problems()...)
	}
	if err := n.replica.checkOrdersNotLost(); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	if err := n.replica.checkNoneCutOff(); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	if suspended := len(view(n.replica, (*state.State).SuspendedGrants)); suspended > 0 && cluster.Leading {
		status.Problems = append(status.Problems, fmt.Sprintf(keysSuspended, suspended))
	}
	if len(view(n.replica, (*state.State).Unconfirmed)) > 0 && cluster.Leading {
		status.Problems = append(status.Problems, `a takedown from before the recovery erases nothing until the admin gives it again: run "slipway takedown"`)
	}
	if damaged := n.replica.store.Stats().Damaged; damaged > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("%d of this node's objects are damaged or missing: keep any old disk until they are repaired", damaged))
	}
	if n.diskCheck.isUnderWay() {
		status.Problems = append(status.Problems, checkingDisk)
	}
	if behind != nil {
		status.Problems = append(status.Problems, behind.Error())
	}
	if err := n.replica.disk.Problem(); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	if behind == nil && n.succession.IsFull() {
		status.DiskFull = true
		status.Problems = append(status.Problems, "this node's disk is too full to store publishes")
	}
	for _, m := range cluster.Members {
		self := m.ID == n.members.Self
		address := peer.ToPublic(m.Member).Address
		member := wire.Member{Name: NodeName(m.ID), Address: address, Leader: m.ID == cluster.Leader.ID}
		switch {
		case !m.Reachable:
			member.State = "unreachable"
		case !m.Voter:
			member.State = "joining"
		case !m.Proven, m.CatchingUp, m.Lagging, self && n.orders.checkInformed() != nil:
			member.State = "catching up"
		}
		member.Healthy = member.State == ""
		if version, known := n.orders.versions.Load(address); known {
			member.Version = version.(uint64)
		}
		member.ScrubbedAt = n.orders.probe.lastProgress(m.ID).ScrubbedAt
		status.Members = append(status.Members, member)
	}
	return status
}

// Hold extends a version that is being read, if it is near its expiry.
// Only the leader can tell: the ledger of a follower that is behind stands still.
func (n *node) Hold(version uint64) {
	if n.gateway.leader.Load() != nil {
		n.expirer.hold(version)
	} else {
		n.expirer.holds.add(version)
	}
}
