package origin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/origin/succession"
)

// leaderState is what a node keeps only while it leads. Each Raft term gets a new one.
type leaderState struct {
	ctx          context.Context // ends when the node stops leading
	term         uint64
	began        time.Time
	succeeds     bool // there were versions before this term
	register     *fleet.Register
	announcer    *announcer
	uploads      *activeUploads
	wideTickets  wideTickets
	fruitless    fruitlessLimit
	reservations sequencer.Reservations
	stages       stageQueues
	largeSorts   *semaphore.Weighted // see [largeSortsAtOnce]
	preparer     *preparer
	readAhead    *readAhead
	searches     *commit.Searches
	placement    placement
	successor    atomic.Uint64 // the last that was named
	asked        sync.Map      // by an old node's address, whether landings need wait for it no longer

	unloggedReverts atomic.Pointer[unloggedReverts]
	recordedReverts recordedReverts
	senders         sync.Map // the publishers' names, by [state.ActName]
}

// bind returns a context that ends with ctx, or when the node stops leading.
func (l *leaderState) bind(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	unbind := context.AfterFunc(l.ctx, cancel)
	return ctx, func() {
		unbind()
		cancel()
	}
}

// leadership runs the leader's duties while this node leads, and keeps in step with the leader while it doesn't.
type leadership struct {
	config     Config
	raft       *consensus.Node
	members    *peer.Membership
	replica    *replica
	gateway    *gateway
	probe      *memberProbe
	succession *succession.Succession
	registrar  *registrar
	returner   *returner
	publishes  *publishService
	expirer    *expirer
	checker    *filecheck.Checker
	replicator *replication.Leader

	moves    *rate.Limiter // of the lead, towards the publishers
	provenAt time.Time     // when this boot first was; set before it leads
	early    earlySurveys
}

// run follows the log's status until ctx ends, and calls lead for each term in which this node is the leader.
func (l *leadership) run(ctx context.Context) {
	var leading, surveying sync.WaitGroup
	defer surveying.Wait()
	surveying.Go(func() { l.surveyEarly(ctx) })
	surveying.Go(func() { l.warmUp(ctx) })
	lanes := standby{run: l.replicator.RunBulk}
	defer lanes.stop()
	var ledTerm uint64 // 0 unless leading
	stopLeading := func() {}
	for ctx.Err() == nil {
		changed := l.raft.Changed()
		status := l.members.Refresh()
		if status.Proven && l.provenAt.IsZero() {
			l.provenAt = time.Now()
		}
		lanes.set(ctx, status.Leader.ID == l.members.Self) // before its first commit, which may wait for a catch-up
		if !status.Leading || status.Term != ledTerm {
			stopLeading()
			l.gateway.leader.Store(nil)
			ledTerm = 0
		}
		if status.Leading && ledTerm == 0 {
			leading.Wait()
			termCtx, cancel := context.WithCancel(ctx)
			ledTerm = status.Term
			stopLeading = cancel
			leading.Go(func() { l.lead(termCtx, status.Term) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	stopLeading()
	leading.Wait()
}

// lead does the leader's duties until ctx ends.
func (l *leadership) lead(ctx context.Context, term uint64) {
	var duties, opening sync.WaitGroup
	defer duties.Wait()
	elected := time.Now()
	l.replica.bundles.Hub.SetLeading(true)
	defer l.replica.bundles.Hub.SetLeading(false)
	duties.Go(func() { l.gateway.keepCorrectingDates(ctx, elected) })
	// Each of these may take some round trips, and the first publish needs them all.
	duties.Go(func() { l.replicator.Pusher.Run(ctx) })
	opening.Go(func() { l.gateway.clock.readOthers(ctx, readingLife) })
	initialized := l.initialize(ctx)
	opening.Wait()
	if !initialized {
		return
	}
	l.gateway.clock.readOthers(ctx, readingLife) // if no other member was proven until now
	register := l.registrar.newRegister()
	leader := &leaderState{
		ctx:         ctx,
		term:        term,
		began:       time.Now(),
		succeeds:    l.replica.head().Version > 0,
		register:    register,
		wideTickets: newWideTickets(), searches: commit.NewSearches(),
		largeSorts: semaphore.NewWeighted(largeSortsAtOnce),
		announcer:  newAnnouncer(l.config.Repo.Name, l.gateway, register, l.registrar.originURLs),
		uploads:    newActiveUploads(ctx, l.replica.leases, l.replicator, l.checker),
	}
	leader.preparer = &preparer{publishService: l.publishes, leader: leader, stages: map[string]preparation{}}
	leader.readAhead = &readAhead{publishService: l.publishes, leader: leader, stages: map[string]stageReadings{}}
	l.gateway.leader.Store(leader) // callers are admitted from here on
	defer l.gateway.leader.CompareAndSwap(leader, nil)

	duties.Go(func() { l.expirer.run(ctx) })
	duties.Go(func() { l.registrar.checkMirrors(ctx, register) })
	duties.Go(func() { l.registrar.records().gather(ctx, register) })
	duties.Go(func() { l.keepClusterCurrent(ctx) })
	duties.Go(func() { l.gateway.keepOrdersComplete(ctx) })
	duties.Go(func() { l.gateway.keepExpiringKeys(ctx, register) })
	duties.Go(func() { l.keepSurveying(ctx) })
	duties.Go(func() { l.returner.run(leader) })
	duties.Go(func() { l.publishes.keepPreviewsCurrent(leader) })
	duties.Go(func() { leader.preparer.run(ctx) })
	duties.Go(func() { leader.readAhead.run(ctx) })
	duties.Go(func() { l.succession.WatchLinks(ctx) })
	duties.Go(func() { l.succession.WatchCPU(ctx, leader.isPublishing, l.replicator.Followers) })
	duties.Go(func() { delay.Every(ctx, succession.ReviewEvery, func() { l.succession.Review(ctx) }) })
	duties.Go(func() { delay.Every(ctx, succession.ReviewEvery, func() { l.followPublishers(ctx, leader) }) })
	duties.Go(func() { delay.Every(ctx, announceEvery, leader.uploads.prune) })
	warn := warnOnce(l.replica.log, "can't sign the heartbeat or the mirror list")
	delay.Every(ctx, announceEvery, func() { warn(ctx, leader.announcer.announce(ctx)) })
}

// initialize repeats tryInitialize until it succeeds, and reports false if ctx ends first.
func (l *leadership) initialize(ctx context.Context) bool {
	warn := warnOnce(l.replica.log, "can't take up the lead")
	for ctx.Err() == nil {
		err := l.tryInitialize(ctx)
		if err == nil {
			return true
		}
		warn(ctx, err)
		delay.For(ctx, announceEvery)
	}
	return false
}

// tryInitialize gives a new cluster its online key. It first shows the log the
// newest root and checkpoint on this disk, in case the log was lost and the store was not, and those
// on the mirrors, in case both were.
func (l *leadership) tryInitialize(ctx context.Context) error {
	stored := l.replica.board.State()
	if err := l.gateway.haltIfLost(ctx, evidence{root: stored.Newest.Note, checkpoint: stored.Checkpoint.Signed().Note}); err != nil {
		return err
	}
	if err := l.surveyMirrors(ctx, l.firstSurveyPatience()); err != nil {
		return err
	}
	if view(l.replica, (*state.State).Founded) {
		return l.gateway.leaveOldVersions()
	}
	if l.config.OnlineKey == "" {
		return errors.New("the log is empty and this node's config has no online_key; restore a disk, or correct the config's members")
	}
	// A new cluster is not in the middle of an upgrade, so it needn't wait to hear from a member that is down.
	present := slices.DeleteFunc(l.probe.askAll(ctx), func(m memberAnswer) bool { return !m.answered })
	if err := l.gateway.raiseClusterVersion(present); err != nil {
		return err
	}
	if err := l.gateway.recordMembers(l.config.Cluster); err != nil {
		return err
	}
	return l.gateway.propose(state.Command{Found: l.config.OnlineKey}).Err
}
