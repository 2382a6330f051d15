package origin

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

const (
	heartbeatEvery = 30 * time.Second
	// announceEvery is how often the leader looks for news for the mirror list.
	announceEvery = 500 * time.Millisecond
)

// A term is this node's time as leader.
type term struct {
	ctx      context.Context // ends with it
	register *fleet.Register
	intakes  *intakes

	announcing      *semaphore.Weighted // held while a quorum is asked
	beatAt, listsAt time.Time           // when a heartbeat and a mirror list were last signed
}

// observe takes note of the node's standing in the cluster.
func (n *node) observe() consensus.Status {
	status := n.raft.Status()
	n.standing.Store(&status)
	n.peers.follow(status)
	return status
}

// followStanding starts and ends the node's terms as leader.
func (n *node) followStanding(ctx context.Context) {
	var keeping sync.WaitGroup
	defer keeping.Wait()
	keeping.Go(func() { n.keepTold(ctx) })

	var leading sync.WaitGroup
	var led uint64 // the Raft term, while leading
	resign := func() {}
	for ctx.Err() == nil {
		changed := n.raft.Changed()
		status := n.observe()
		if !status.Leading || status.Term != led {
			resign()
			n.term.Store(nil)
			led = 0
		}
		if status.Leading && led == 0 {
			leading.Wait()
			termCtx, cancel := context.WithCancel(ctx)
			led = status.Term
			resign = cancel
			leading.Go(func() { n.lead(termCtx) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	resign()
	leading.Wait()
}

// lead does the leader's duties until ctx ends.
func (n *node) lead(ctx context.Context) {
	if !n.takeOffice(ctx) {
		return
	}
	t := &term{ctx: ctx, register: n.newRegister(), intakes: newIntakes(), announcing: semaphore.NewWeighted(1)}
	n.term.Store(t)
	defer n.term.CompareAndSwap(t, nil)
	var ticking sync.WaitGroup
	defer ticking.Wait()
	ticking.Go(func() { n.countTime(ctx) })
	ticking.Go(func() { n.checkMirrors(t) })
	ticking.Go(func() { n.awaitUpgrade(ctx) })
	ticking.Go(func() { every(ctx, reviewEvery, func() { n.reviewLead(ctx) }) })
	ticking.Go(func() { every(ctx, time.Minute, func() { n.pruneIntakes(t) }) })
	complain := complainer(n.log, "can't sign the heartbeat or the mirror list")
	every(ctx, announceEvery, func() { complain(ctx, n.announce(ctx, t)) })
}

// takeOffice gives a new cluster its online key. It first shows the log the newest
// root on this disk, in case the log was lost and the store was not.
func (n *node) takeOffice(ctx context.Context) bool {
	complain := complainer(n.log, "can't take up the lead")
	for ctx.Err() == nil {
		err := n.witness(n.board.State().Newest.Note)
		if err == nil && !view(n.replica, (*state.State).Founded) {
			err = errors.New("the log is empty and this node's config has no online_key; restore a disk, or correct the config's members")
			if n.config.OnlineKey != "" {
				err = n.found(ctx)
			}
		}
		complain(ctx, err)
		if err == nil {
			return true
		}
		delay.For(ctx, announceEvery)
	}
	return false
}

// originURLs lists the voters with this node first, as it has each version soonest.
func (n *node) originURLs() []string {
	urls := []string{"http://" + n.config.Address()}
	for _, m := range n.standing.Load().Members {
		if m.Voter && m.ID != n.config.ID {
			urls = append(urls, "http://"+fromPeer(m.Member).Address)
		}
	}
	return urls
}

// announce signs a new heartbeat and a new mirror list, if they are due.
func (n *node) announce(ctx context.Context, t *term) error {
	if err := t.announcing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.announcing.Release(1)
	now := time.Now()
	posted := n.board.State()
	t.register.SetOrigins(n.originURLs())
	t.register.Published(n.head().Version, now) // in case its publisher left before the commit
	list, listDue := n.nextList(t, posted.Mirrors, now)
	beatDue := (posted.HeartbeatNote == nil || now.Sub(t.beatAt) > heartbeatEvery) && n.halt() == ""
	if !listDue && !beatDue {
		return nil
	}

	// A deposed leader signs nothing, and a heartbeat's time is from before the quorum's word.
	if err := n.confirm(ctx); err != nil {
		return err
	}
	n.mu.RLock()
	signer := n.state.Signer()
	beat := trust.Heartbeat{Repository: list.Repository, Version: n.state.Head().Version, KeySeq: n.state.Chain().Seq(), Time: now}
	n.mu.RUnlock()
	var err error
	if beatDue {
		t.beatAt = now
		err = signAndPost(beat, signer.SignHeartbeat, n.board.PostHeartbeat)
	}
	if listDue && err == nil {
		// A list replaces only an earlier one, even if the last leader's clock ran a little ahead.
		if ahead := posted.Mirrors.Time.Sub(now); ahead > -time.Second && ahead < time.Minute {
			list.Time = posted.Mirrors.Time.Add(time.Second)
		}
		t.listsAt = now
		err = signAndPost(list, signer.SignMirrors, n.board.PostMirrors)
	}
	return err
}

func signAndPost[T any](document T, sign func(T) ([]byte, error), post func([]byte) error) error {
	note, err := sign(document)
	if err != nil {
		return err
	}
	return post(note)
}
