package origin

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// A stage is rehearsed if its list of changes has this size, at about 2,000 files. A smaller one lands in a tenth of a second anyway.
	rehearsedFrom = 200 << 10
	// maxCarried is how many versions a new rehearsal is carried over, so as to make the nodes that mirrors have already.
	maxCarried = 2000
)

// A rehearsal is a [commit.Rehearsal] on a version. Whoever has it keeps its trees.
type rehearsal struct {
	*commit.Rehearsal
	state.Preparation
	version uint64
	list    object.ID // of its paths, or zero
}

// isOf reports whether it lands just a stage's revisions.
func (r *rehearsal) isOf(found state.Stage) bool {
	found.Prepared = r.Preparation
	return found.IsPrepared()
}

// isWorthRehearsing reports whether a stage is large. The caller keeps its tree.
func (s *publishService) isWorthRehearsing(ctx context.Context, found state.Stage) bool {
	size, err := s.stageObjects().ListSize(ctx, found)
	return err == nil && size >= rehearsedFrom
}

// rehearse applies the request's stage to the head. If it can, it starts from the same version and
// stamp as the stage's last preparation did, so that only the nodes of later revisions are new.
func (p *publication) rehearse(ctx context.Context, found state.Stage) (*rehearsal, error) {
	defer p.activity.begin()()
	head := p.gateway.sequencer.Committed()
	if !p.overwritesStaged() {
		if _, err := p.readPast(ctx); err != nil {
			return nil, err
		}
	}
	how := found.Prepared
	how.First, how.Last = found.Revisions[0].Number, found.Last
	if how.Stamp != 0 && !p.isInFuture(how.Stamp) && trust.Epoch(how.Base) == trust.Epoch(head.Version) && head.Version-how.Base <= maxCarried {
		if r, err := p.rehearseFrom(ctx, how, head); err == nil {
			return r, nil
		}
	}
	how.Base, how.Stamp = head.Version, head.NextStamp(p.now())
	return p.rehearseFrom(ctx, how, head)
}

// isInFuture is for the stamp of a preparation, which may have had only the members' clocks to go by.
func (p *publication) isInFuture(stamp int64) bool {
	return stamp > p.gateway.sequencer.Committed().NextStamp(p.now())+int64(callerTolerance/time.Second)
}

func (p *publication) rehearseFrom(ctx context.Context, how state.Preparation, head sequencer.Head) (*rehearsal, error) {
	base, err := p.earlierHead(ctx, how.Base, head)
	if err != nil {
		return nil, err
	}
	made, err := commit.Rehearse(ctx, commitStore{p}, control.Request{FromStage: p.FromStage, Overwrite: p.overwritesStaged()}, p.staged, base, how.Stamp)
	if err != nil {
		return nil, err
	}
	return p.carry(ctx, &rehearsal{Rehearsal: made, Preparation: how, version: how.Base}, head)
}

// earlierHead returns a version under a later head's takedowns and path rules, and keeps it until the request ends.
func (p *publication) earlierHead(ctx context.Context, version uint64, head sequencer.Head) (commit.Head, error) {
	root, err := p.acquire(ctx, version)
	return commit.Head{Tree: root.Tree, Count: root.Count, Stamp: root.Stamp, Takedowns: head.Takedowns, Paths: head.Paths}, err
}

var errOtherOrders = errors.New("a takedown or an immutable pattern has come since the stage was rehearsed")

// carry brings a rehearsal over each version up to a head, which has committed.
func (p *publication) carry(ctx context.Context, from *rehearsal, head sequencer.Head) (*rehearsal, error) {
	r := *from
	for ; r.version < head.Version; r.version++ {
		next, err := p.earlierHead(ctx, r.version+1, head)
		if err == nil {
			r.Rehearsal, err = r.Carry(ctx, commitStore{p}, next)
		}
		if err != nil {
			return nil, err
		}
	}
	if !r.IsOn(head.Head) {
		return nil, errOtherOrders
	}
	return &r, nil
}

// openRehearsal gives the landing of a large stage the leader's rehearsal, or else one of its own.
// Without any it is judged as a small one is, which says what is wrong.
func (p *publication) openRehearsal(ctx context.Context, found state.Stage) {
	if !p.isWorthRehearsing(ctx, found) {
		return
	}
	defer p.activity.begin()()
	if !found.Precedes(p.replica.head().Version) { // or else more may be known by now of what the recovery lost
		if ahead := p.leader.preparer.borrow(ctx, found); ahead != nil && !p.isInFuture(ahead.Stamp) {
			p.rehearsal, _ = p.carry(ctx, ahead, p.gateway.sequencer.Committed())
		}
	}
	if p.rehearsal == nil {
		p.rehearsal, _ = p.rehearse(ctx, found)
	}
}

// followRehearsal brings the request's rehearsal, if it has one, to the head that it is about to be judged on.
func (d *draft) followRehearsal(ctx context.Context, head sequencer.Head) {
	d.judge.Rehearsal = nil
	if d.rehearsal == nil {
		return
	}
	if d.rehearsal, _ = d.carry(ctx, d.rehearsal, head); d.rehearsal != nil {
		d.judge.Rehearsal = d.rehearsal.Rehearsal
	}
}
