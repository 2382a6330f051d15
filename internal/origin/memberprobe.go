package origin

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/origin/succession"
	"github.com/harborline/slipway/internal/protocol/control"
)

// progressCall asks a member how far it has got.
const progressCall control.Call[control.None, memberProgress] = "/v1/peer/takedowns"

// memberProgress is a member's reply to a progressCall.
type memberProgress struct {
	Erased uint64 `json:"erased"`           // see [bulletin.State]; 0 until the store has complied
	Serial uint64 `json:"serial,omitempty"` // of the orders that it has
	Whole  uint64 `json:"whole,omitempty"`  // the newest version that it holds
	// Searched is Erased, whether or not an unfinished upload or publish may still hold a piece.
	Searched uint64 `json:"searched,omitempty"`
	// Follows is the newest cluster version that it can follow.
	Follows state.ClusterVersion `json:"follows,omitempty"`
	// Proven says that its disk is known to be current.
	Proven bool `json:"proven,omitempty"`
	// ScrubbedAt is when its store was last read in search of damage.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
	// LacksOrders says that a mirror has shown it orders that it doesn't have.
	LacksOrders bool `json:"lacks_orders,omitempty"`
}

// A memberProbe makes and answers the progressCall.
type memberProbe struct {
	replica *replica
	members *peer.Membership
	peers   *peer.Clients

	last sync.Map // each member's last memberProgress, by ID
}

func (p *memberProbe) serveProgress(context.Context, control.Caller, control.None) (memberProgress, error) {
	posted := p.replica.board.State()
	erased := posted.Erased
	if !p.replica.store.Complied() {
		erased = 0
	}
	return memberProgress{
		Erased: erased, Serial: posted.Takedowns.Serial, Whole: posted.Whole, Follows: state.NewestVersion,
		LacksOrders: p.replica.checkOrdersNotLost() != nil, Proven: p.members.Status().Proven,
		Searched: posted.Erased, ScrubbedAt: p.replica.store.Stats().ScrubbedAt,
	}, nil
}

// memberAnswer is the outcome of a progressCall.
type memberAnswer struct {
	memberProgress
	id       uint64
	address  string
	answered bool
}

func (p *memberProbe) askAll(ctx context.Context) []memberAnswer {
	ctx, cancel := context.WithTimeout(ctx, succession.ReviewTimeout)
	defer cancel()
	members := p.members.Status().Members
	answers := make([]memberAnswer, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { answers[i] = p.ask(ctx, m.Member) })
	}
	asking.Wait()
	return answers
}

func (p *memberProbe) ask(ctx context.Context, m consensus.Member) memberAnswer {
	answer := memberAnswer{id: m.ID, address: peer.ToPublic(m).Address}
	var err error
	if m.ID == p.members.Self {
		answer.memberProgress, err = p.serveProgress(ctx, control.Caller{}, control.None{})
	} else {
		answer.memberProgress, err = progressCall.Do(ctx, p.peers.Control(m), control.None{})
	}
	answer.answered = err == nil
	if answer.answered {
		p.last.Store(m.ID, answer.memberProgress)
	}
	return answer
}

// lastProgress returns a member's last answer, which is zero if it has given none.
func (p *memberProbe) lastProgress(id uint64) memberProgress {
	last, _ := p.last.Load(id)
	progress, _ := last.(memberProgress)
	return progress
}
