package origin

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/control"
)

// The log is content with any leader that a majority hears, but publishing needs
// a majority with room. A leader that lacks one gives way, and only on the word
// of others that they would do better, so the lead doesn't go round.

// fitCall asks a member whether it has room, and is in touch with a majority that has.
const fitCall control.Call[control.None, bool] = "/v1/peer/fit"

const (
	reviewEvery = 250 * time.Millisecond
	// reviewTimeout is how long a review waits for any one round of answers.
	reviewTimeout = time.Second
)

// reviewLead resigns if the members that this node is in touch with can't take
// publishes, and those of another node can.
func (n *node) reviewLead(ctx context.Context) {
	// The second look is for a disk or a link that came back while the others were asked.
	if n.reachesRoom(ctx) || !n.hasFitPeer(ctx) || n.reachesRoom(ctx) || ctx.Err() != nil {
		return
	}
	n.log.Warn("giving up the lead, as another node is in touch with a majority that has room and this one is not")
	n.raft.Yield()
}

func (n *node) fitToLead(ctx context.Context, _ control.Caller, _ control.None) (bool, error) {
	return n.hasRoom(ctx) && n.reachesRoom(ctx), nil
}

func (n *node) hasRoom(ctx context.Context) bool {
	room, err := n.room(ctx, control.Caller{}, control.None{})
	return err == nil && room > spareRoom
}

// reachesRoom reports whether this node and those that it both hears and can
// call include a majority with room.
func (n *node) reachesRoom(ctx context.Context) bool {
	needed := n.majority()
	if n.hasRoom(ctx) {
		needed--
	}
	return n.poll(ctx, reviewTimeout, needed, roomFor(0))
}

func (n *node) hasFitPeer(ctx context.Context) bool {
	return n.poll(ctx, reviewTimeout, 1, func(ctx context.Context, peer *control.Client) bool {
		fit, err := fitCall.Do(ctx, peer, control.None{})
		return err == nil && fit
	})
}

// giveWay resigns the lead if the other members are a majority with room for
// more than this node received, and reports whether it no longer leads. So an
// upload that fits nowhere is refused, and deposes nobody.
func (n *node) giveWay(ctx context.Context, why error, received uint64) bool {
	if !n.raft.Status().Leading {
		return true
	}
	if !n.poll(ctx, peerTimeout, n.majority(), roomFor(received)) {
		return false
	}
	n.log.Warn("giving up the lead, as this disk can't take publishes and the others' can", "error", why)
	n.raft.Yield()
	return true
}

// A question has the answer no if the peer gives none.
type question func(ctx context.Context, peer *control.Client) bool

func roomFor(bytes uint64) question {
	return func(ctx context.Context, peer *control.Client) bool {
		room, err := roomCall.Do(ctx, peer, control.None{})
		return err == nil && room > bytes+bytes/8+spareRoom
	}
}

// poll asks the other voters that are heard and proven, and reports whether enough
// say yes. The slower calls run on, since cancelling one closes its connection.
func (n *node) poll(ctx context.Context, timeout time.Duration, needed int, ask question) bool {
	members := n.raft.Status().Members
	answers := make(chan bool, len(members))
	asked := 0
	for _, m := range members {
		if m.Voter && m.Proven && m.ID != n.config.ID {
			asked++
			go func() {
				ctx, cancel := context.WithTimeout(n.running, timeout)
				defer cancel()
				answers <- ask(ctx, n.peers.client(m.Member))
			}()
		}
	}
	return awaitCount(ctx, answers, asked, needed)
}

// majority is how many voters make one.
func (n *node) majority() int {
	voters := 0
	for _, m := range n.standing.Load().Members {
		if m.Voter {
			voters++
		}
	}
	return voters/2 + 1
}

// awaitCount reports whether enough of some answers are yes, as soon as they are.
func awaitCount(ctx context.Context, answers <-chan bool, asked, needed int) bool {
	for ; needed > 0 && asked > 0; asked-- {
		select {
		case yes := <-answers:
			if yes {
				needed--
			}
		case <-ctx.Done():
			return false
		}
	}
	return needed == 0
}
