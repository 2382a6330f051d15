package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/retention"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// askTimeout bounds a small request to one server.
	askTimeout = 3 * time.Second
	// outpacedAfter is how many long transfers in a row must be superseded
	// before they end for the link to be called too slow.
	outpacedAfter = 3
)

// A follower moves a mirror from one whole version to the next. It is in one of three states:
//
//   - Idle: job is nil. It waits for the board to show a newer version.
//   - Syncing: it fetches the job's target, under a lease. Meanwhile monitor may find a better
//     target or order, and the sync starts again. What was fetched is kept.
//   - Backing off: the sync failed. It pauses, and then chooses what to try next.
//
// A sync that ends well is committed, which is the switch. The target is always above the
// version being served, so the mirror never goes back.
type follower struct {
	*Mirror
	job           *syncJob // nil when there is nothing to fetch
	retry         backoff
	outpaced      int
	lastTook      time.Duration // the last job that ended in a switch
	seedAnnounced bool
	// expiries is the expirer's count of expired versions when the lease was last renewed.
	expiries   uint64
	roomMadeAt fullState
	stall      stepSearch
}

// follow fetches and switches to newer versions until ctx ends.
func (m *Mirror) follow(ctx context.Context) {
	f := m.newFollower()
	// Learning of relays first keeps a whole copy from beginning at the origin.
	if m.fleet != nil {
		m.fleet.awaitFirstPlan(ctx)
		m.awaitTurn(ctx)
		m.takeFirstCheckpoint(ctx)
	} else if m.board.State().MirrorsNote == nil {
		m.takeOriginsList(ctx, askTimeout)
	}
	for {
		if f.job == nil {
			state, err := m.board.Wait(ctx, func(s *bulletin.State) bool { return s.Newest.Version > s.Whole || f.keepsSuspects() })
			if err != nil {
				return
			}
			if state.Newest.Version <= state.Whole {
				if err := f.lease.abandon(); err != nil {
					f.health.report(cleanUp, err)
					delay.For(ctx, time.Second)
				}
				continue
			}
			f.setTarget(f.firstTarget(ctx, state))
		}
		err := f.advance(ctx)
		if ctx.Err() != nil {
			return
		}
		m.health.reportSync(err)
		if err != nil {
			f.afterFailure(ctx, err)
		}
	}
}

// keepsSuspects reports whether what an earlier target left behind may be holding up a takedown.
func (f *follower) keepsSuspects() bool { return len(f.lease.names) > 0 && f.owesErasure() }

// firstTarget chooses among the versions above the mirror's own.
func (f *follower) firstTarget(ctx context.Context, state *bulletin.State) trust.SignedRoot {
	if len(f.board.TreesAfter(state.Whole)) <= 1 || f.lastTook < joinAfter {
		return state.Newest
	}
	return f.versionToJoin(ctx)
}

// newFollower takes up the target of an earlier run, if it left one unfinished.
func (m *Mirror) newFollower() *follower {
	f := &follower{Mirror: m}
	_ = loadMeta(m.store, stallKey, &f.stall) // or else the trials begin again
	var saved savedTarget
	if loadMeta(m.store, targetKey, &saved) == nil {
		if root, err := m.board.Chain().OpenRoot(saved.Root); err == nil && root.Version > m.version() {
			f.setTarget(root)
			f.job.cutoffs = saved.Cutoffs
			f.job.superseded = saved.Superseded
			f.job.replaced.by = saved.ReplacedBy
			f.job.longestRun = saved.LongestRun
		}
	}
	if f.job == nil && m.board.State().Newest.Version <= m.version() {
		m.health.report(cleanUp, m.lease.release()) // left by a crash just after a switch
	}
	return f
}

// advance works on the current job until it ends in a switch, a change of plan or an error.
func (f *follower) advance(ctx context.Context) error {
	job := f.job
	if f.targetVoid(job) {
		f.job = nil
		f.health.setProgress(nil)
		f.health.report(cleanUp, f.lease.release())
		return nil
	}
	f.health.setProgress(job.progress())
	if err := f.lease.take(); err != nil {
		return err
	}
	err := f.fetchTarget(ctx, job)
	if errors.Is(err, errNewPlan) || f.targetVoid(job) {
		return nil
	}
	if err != nil {
		return err
	}
	if f.sources.fixed != nil || f.version() == 0 { // its source may go once it has the version
		_ = transfer.Restore(ctx, f.store, f.sources.pool, job.target.Tree) // the repairs try again
	}
	f.raiseWatermark(job.target.Version) // the reports travel while the disk syncs
	if err := f.board.PrepareCommit(); err != nil {
		return err
	}
	if err := f.store.Commit(job.target); err != nil {
		return fmt.Errorf("commit version %d: %w", job.target.Version, err)
	}
	f.switched(job)
	return nil
}

// targetVoid reports whether a key list has voided a job's target, or the news that led to it.
func (f *follower) targetVoid(job *syncJob) bool {
	state := f.board.State()
	if job.verifiedBy != state.Chain {
		if _, err := state.Chain.OpenRoot(job.target.Note); err != nil {
			return true
		}
		job.verifiedBy = state.Chain
	}
	return job.target.Version <= state.Whole
}

// fetchTarget fills the store from the seed and the sources. A takedown is a change of plan.
func (f *follower) fetchTarget(parent context.Context, job *syncJob) error {
	ctx, end := f.board.BeginTransfer(parent)
	defer end()
	began := time.Now()
	defer func() { job.longestRun = max(job.longestRun, time.Since(began)) }()
	defer f.forewarn(ctx, job)()
	err := f.seed(ctx, job)
	if err == nil {
		err = f.run(ctx, job)
	}
	if err != nil && ctx.Err() != nil && parent.Err() == nil {
		return errNewPlan
	}
	return err
}

// switched does the bookkeeping after a job's target has been committed.
func (f *follower) switched(job *syncJob) {
	f.health.setProgress(nil)
	f.board.PostWhole(job.target)
	f.floor.noteHeld(job.target.Version)
	f.raiseWatermark(job.target.Version) // in case the doubt ended during the commit
	f.expirer.switched(job.target)
	if f.fleet != nil {
		f.fleet.noteSwitch(job.target.Version)
	}
	f.reviewSources()
	f.job = nil
	f.retry.reset()

	took := time.Since(job.started)
	f.lastTook = took
	behind := f.board.State().Newest.Version > job.target.Version
	if took < longSync || f.config.Once {
		f.log.Debug("switched", "version", job.target.Version, "took", took)
	} else {
		f.log.Info("caught up", "version", job.target.Version, "took", took.Round(time.Second))
	}
	switch {
	case !behind:
		f.outpaced = 0
		f.health.report(keepingUp, nil)
	case took >= planningDelay:
		f.outpaced++
		if f.outpaced >= outpacedAfter {
			f.health.report(keepingUp, fmt.Errorf("the last %d versions were each superseded before they had arrived", f.outpaced))
		}
	}
	// In a burst the lease also covers the nodes announced for the next version.
	if !behind || time.Since(f.lease.since) > retention.TickEvery(job.target.Retention) {
		f.expiries = f.expirer.expiries.Load()
		if err := f.lease.release(); err != nil {
			f.health.report(cleanUp, err)
		}
	}
}

// afterFailure chooses what to try after a failure, and pauses first.
func (f *follower) afterFailure(ctx context.Context, cause error) {
	job := f.job
	full := errors.Is(cause, store.ErrFull)
	if full && f.stager.holdsAny() {
		f.health.report(cleanUp, f.makeRoom(ctx)) // first, since the target may be a stage that has landed
		f.freeSpares(ctx)
		f.retry.pause(ctx)
		return
	}
	stalled := job.progress()
	stalled.BytesPerSecond = 0
	stalled.SecondsLeft = 0
	f.health.setProgress(stalled)
	f.retry.longest = 2 * time.Second
	if full {
		f.freeSpares(ctx)
		f.retry.longest = max(time.Second, retention.TickEvery(job.target.Retention)) // only an expiry can make more room
	}
	select {
	case <-time.After(f.retry.next()):
	case <-f.repairStarved:
		f.yieldToRepair(ctx)
	case <-ctx.Done():
	}
	f.reviewSources()

	if next := f.nextTarget(ctx, cause); next.Version != job.target.Version {
		f.jump(next, nil)
		if full { // the newest has been weighed, and would seem nearer until the collector has run
			f.job.tooLarge = f.board.State().Newest.Version
			f.job.compared = f.job.tooLarge
		}
	}
	if full {
		f.saveTarget(f.job) // or a restart would begin with a version that may never fit
	}
	// Making room walks the target, and the store searches its packs. So it isn't repeated in vain.
	if full && (f.stuckAt() != f.roomMadeAt || f.lease.keepingAll()) {
		err := f.makeRoom(ctx)
		f.health.report(cleanUp, err)
		if err == nil {
			f.roomMadeAt = f.stuckAt()
		}
	}
}

// nextTarget returns the version to try after a failure. Silence is no reason to change, or a
// mirror on a poor link would chase versions.
func (f *follower) nextTarget(ctx context.Context, cause error) trust.SignedRoot {
	target, newest := f.job.target, f.board.State().Newest
	err := f.holdAtOrigin(ctx, target.Version)
	switch {
	case errors.Is(err, fail.ErrExpired), f.originLacks(ctx, cause):
		return newest // nothing more of the target can come
	case errors.Is(cause, store.ErrFull):
		if f.fitsSooner(ctx, newest) {
			return newest
		}
		return f.nextTrial(ctx)
	case err != nil:
		// Without the origin, the target may name objects that it never sent. Whatever a source
		// holds whole is within reach. The origin is asked again in case only the link was down.
		offered := f.bestOffer(ctx)
		useful := offered.Version > f.version() && (offered.Version < target.Version || len(refusers(cause)) > 0)
		if useful && f.holdAtOrigin(ctx, target.Version) != nil {
			return offered
		}
	}
	return target
}

// refusers names the sources which said that they can't give an object that a sync failed for.
func refusers(cause error) []string {
	if incomplete, ok := errors.AsType[*fetch.IncompleteError](cause); ok {
		return incomplete.Refusers
	}
	return nil
}

// originLacks reports whether each origin node that answers for the target has refused
// one of its objects. One node alone may be behind or damaged.
func (f *follower) originLacks(ctx context.Context, cause error) bool {
	var refused, others []*wire.Client
	for _, origin := range f.sources.origins() {
		if slices.Contains(refusers(cause), origin.String()) {
			refused = append(refused, origin)
		} else {
			others = append(others, origin)
		}
	}
	version := f.job.target.Version
	return len(refused) > 0 && holdAt(ctx, refused, version) == nil && (len(others) == 0 || holdAt(ctx, others, version) != nil)
}

// A fullState holds the values that decide how much room a full mirror can free.
type fullState struct {
	target   uint64
	expiries uint64
	objects  int64
}

func (f *follower) stuckAt() fullState {
	return fullState{f.job.target.Version, f.expirer.expiries.Load(), f.store.Stats().Objects}
}

// holdAtOrigin asks the origin to hold a version. It asks every node, since the first to answer may be cut off
// from the leader, and returns nil as soon as one has the version.
func (m *Mirror) holdAtOrigin(ctx context.Context, version uint64) error {
	return holdAt(ctx, m.sources.origins(), version)
}

func holdAt(ctx context.Context, origins []*wire.Client, version uint64) error {
	_, err := askAll(ctx, origins, func(ctx context.Context, origin *wire.Client) ([]byte, error) { return nil, origin.Hold(ctx, version) })
	return err
}

// rootAt asks all the origins for a version's root, and returns the first that comes, unverified.
func rootAt(ctx context.Context, origins []*wire.Client, version uint64) ([]byte, error) {
	return askAll(ctx, origins, func(ctx context.Context, origin *wire.Client) ([]byte, error) { return origin.Root(ctx, version) })
}

// askAll returns the first good answer about a version. Failing that, it prefers to say that the version has expired.
func askAll(ctx context.Context, origins []*wire.Client, ask func(context.Context, *wire.Client) ([]byte, error)) (_ []byte, err error) {
	type answer struct {
		note []byte
		err  error
	}
	answers := make(chan answer, len(origins))
	for _, origin := range origins {
		go func() {
			asking, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			note, err := ask(asking, origin)
			answers <- answer{note, err}
		}()
	}
	for range origins {
		answer := <-answers
		if answer.err == nil {
			return answer.note, nil
		}
		if !errors.Is(err, fail.ErrExpired) {
			err = answer.err
		}
	}
	return nil, err
}

// bestOffer returns the newest version that any source holds whole, or the zero root.
func (m *Mirror) bestOffer(ctx context.Context) (best trust.SignedRoot) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	sources := m.sources.ranked()
	offers := make(chan trust.SignedRoot)
	for _, source := range sources {
		go func() {
			root, _ := m.askHead(ctx, source, false) // one that can't answer offers nothing
			offers <- root
		}()
	}
	for range sources {
		if offer := <-offers; offer.Version > best.Version {
			best = offer
		}
	}
	return best
}

// askHead returns the newest version that a source holds whole, and posts it.
func (m *Mirror) askHead(ctx context.Context, source *wire.Client, fresh bool) (trust.SignedRoot, error) {
	head, err := source.HeadWithPatch(ctx, fresh)
	if err == nil {
		err = m.board.FetchKeyLists(ctx, head.KeySeq, source.KeyList)
	}
	if err == nil {
		err = m.board.CatchUpTakedowns(ctx, head.Takedowns, source)
	}
	if err == nil {
		err = m.requireCheckpoint(ctx, source, head.Root)
	}
	if err != nil {
		return trust.SignedRoot{}, err
	}
	m.checkpoints.offer(source, head.Checkpoint)
	_, _ = m.board.PostPatch(head.PatchNote) // there is usually none
	return m.board.PostRoot(head.Root)
}
