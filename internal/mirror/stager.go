package mirror

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/store/retention"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	stageLeasePrefix = "stage/"
	// A mirror that is short of disk fetches no stage for firstShortageWait, and each time after for twice as long.
	firstShortageWait   = 5 * time.Minute
	longestShortageWait = 6 * time.Hour
)

// A stager fetches the stages that the checkpoint names, with the capacity that versions and readers leave.
//
// One that has arrived has a ref. A lease keeps the others' progress, across restarts. Both outlast their stage
// until the mirror has the version in which it may have landed. Both go at once if a version needs the room.
type stager struct {
	*Mirror
	lease    *lease
	evicting chan chan struct{} // see [stager.evict]

	// These belong to run.
	wanted       []checkpoint.Stage
	ended        map[object.ID]uint64 // contents that are no longer wanted, with the version that was then the head
	job          *stageJob            // nil unless it is fetching
	notBefore    time.Time
	retry        backoff
	shortageWait time.Duration

	mu       sync.Mutex
	progress map[string]fleet.StageProgress
	holding  bool // it has refs or a lease
}

// A stageJob fetches some stages in turn. While it runs, the stager's lease is its own.
type stageJob struct {
	stop   context.CancelFunc
	ended  chan error
	stages []checkpoint.Stage
}

func newStager(m *Mirror) *stager {
	s := &stager{
		Mirror: m, lease: findLease(m.store, stageLeasePrefix), evicting: make(chan chan struct{}), ended: map[object.ID]uint64{},
		retry: backoff{longest: 10 * time.Second}, progress: map[string]fleet.StageProgress{},
	}
	// Until the checkpoint shows otherwise, what an earlier run left may have landed meanwhile.
	head := m.board.State().Checkpoint.Signed().Version
	s.ended[object.ID{}] = head
	for _, ref := range m.store.Refs(refs.Stage) {
		s.ended[ref.Tree] = head
	}
	s.noteHolding()
	return s
}

func (s *stager) run(ctx context.Context) {
	defer s.stopJob()
	if s.fleet != nil {
		s.fleet.awaitFirstPlan(ctx)
	}
	for {
		state := s.board.State()
		s.follow(state.Checkpoint)
		if s.job == nil {
			s.start(ctx, state)
		}

		var jobEnded <-chan error
		var due <-chan time.Time
		if s.job != nil {
			jobEnded = s.job.ended
		} else if wait := time.Until(s.notBefore); wait > 0 {
			due = time.After(wait)
		}
		select {
		case <-state.Changed:
		case <-due:
		case err := <-jobEnded:
			s.job = nil
			s.afterJob(err)
		case done := <-s.evicting:
			s.stopJob()
			s.giveUp(ctx, s.store.Refs(refs.Stage))
			close(done)
		case <-ctx.Done():
			return
		}
	}
}

// follow takes the stages from a checkpoint. A job goes on through a stage's growth, but not past its end,
// nor once there is another stage to fetch, which may be smaller.
func (s *stager) follow(signed *checkpoint.Checkpoint) {
	wanted, _ := signed.Stages() // no origin signs a list that can't be read
	if slices.Equal(wanted, s.wanted) {
		return
	}
	if !slices.EqualFunc(wanted, s.wanted, func(a, b checkpoint.Stage) bool { return a.Name == b.Name }) {
		s.notBefore = time.Time{} // what there is now may fit
	}
	for _, stage := range s.wanted {
		s.ended[stage.Content] = signed.Signed().Version
		if !hasStage(wanted, stage.Name) {
			s.stopJob()
			s.mu.Lock()
			delete(s.progress, stage.Name)
			s.mu.Unlock()
		}
	}
	for _, stage := range wanted {
		delete(s.ended, stage.Content)
		if s.job != nil && !slices.Contains(s.wanted, stage) && !s.isFetching(stage.Name) {
			s.stopJob()
		}
	}
	s.wanted = wanted
}

// isFetching reports whether the job has yet to finish some revision of a stage.
func (s *stager) isFetching(name string) bool {
	return slices.ContainsFunc(s.job.stages, func(stage checkpoint.Stage) bool { return stage.Name == name && !s.store.Sealed(stage.Content) })
}

func hasStage(stages []checkpoint.Stage, name string) bool {
	return slices.ContainsFunc(stages, func(stage checkpoint.Stage) bool { return stage.Name == name })
}

// dropUnfinished is for a run with --once, which fetches no stage. It keeps only those that are whole and still spreading.
func (s *stager) dropUnfinished() {
	wanted, _ := s.board.State().Checkpoint.Stages() // no origin signs a list that can't be read
	s.removeRefs(slices.DeleteFunc(s.store.Refs(refs.Stage), func(ref refs.Ref) bool {
		return slices.ContainsFunc(wanted, func(stage checkpoint.Stage) bool { return stage.Content == ref.Tree })
	}))
	s.warnIf(s.lease.release())
}

// start lets go of what has served its purpose, and begins a job if a stage is lacking.
func (s *stager) start(ctx context.Context, state *bulletin.State) {
	maps.DeleteFunc(s.ended, func(_ object.ID, head uint64) bool { return head <= state.Whole })
	held := s.store.Refs(refs.Stage)
	var lacking []checkpoint.Stage
	for _, stage := range s.wanted {
		if stage.Content.IsZero() || slices.Contains(held, refs.Hashed(refs.Stage, stage.Content)) {
			s.noteHeld(stage)
		} else {
			lacking = append(lacking, stage)
		}
	}
	spent := slices.DeleteFunc(held, func(ref refs.Ref) bool {
		_, mayHaveLanded := s.ended[ref.Tree]
		return mayHaveLanded || slices.ContainsFunc(s.wanted, func(stage checkpoint.Stage) bool { return stage.Content == ref.Tree })
	})
	defer s.noteHolding()

	if len(lacking) == 0 {
		s.removeRefs(spent)
		if len(s.ended) == 0 {
			s.warnIf(s.lease.release())
		}
		return
	}
	firstCopy := state.Whole == 0 && state.Checkpoint.Signed().Version > 0
	if firstCopy || time.Now().Before(s.notBefore) {
		return
	}
	// A lease also keeps what expires meanwhile, so a long job starts again now and then, with a new one.
	ctx, stop := context.WithTimeout(ctx, max(time.Minute, state.Newest.Retention/16))
	job := &stageJob{stop: stop, ended: make(chan error, 1), stages: lacking}
	s.job = job
	renew := len(s.ended) == 0
	go func() {
		defer stop()
		job.ended <- s.fetchAll(ctx, lacking, spent, renew)
	}()
}

func (s *stager) stopJob() {
	if s.job != nil {
		s.job.stop()
		s.log.Debug("stopped fetching stages", "outcome", <-s.job.ended)
		s.job = nil
	}
}

func (s *stager) afterJob(err error) {
	switch {
	case err == nil:
		s.retry.reset()
	case errors.Is(err, store.ErrFull):
		s.giveUp(context.Background(), nil)
	case !errors.Is(err, context.DeadlineExceeded):
		s.log.Debug("a stage can't be fetched for now", "cause", err)
		s.notBefore = time.Now().Add(s.retry.next())
	}
}

// fetchAll first puts what the store has of the stages under the lease. The spent refs can then go.
func (s *stager) fetchAll(ctx context.Context, stages []checkpoint.Stage, spent []refs.Ref, renew bool) error {
	ctx, end := s.board.BeginTransfer(ctx)
	defer end()
	left := map[string]uint64{}
	var contents []object.ID
	for _, stage := range stages {
		contents = append(contents, stage.Content)
	}
	scan := func() (err error) {
		for _, stage := range stages {
			if left[stage.Name], err = transfer.ScanStage(ctx, s.store, s.sources.pool, stage.Content); err != nil {
				return err
			}
			s.update(stage.Name, func(p *fleet.StageProgress) {
				*p = fleet.StageProgress{Held: p.Held, Unprepared: p.Unprepared, Stamp: p.Stamp, Left: left[stage.Name], Rate: p.Rate}
			})
		}
		return nil
	}
	var err error
	if renew {
		err = s.renewAround(ctx, scan, contents)
	} else if err = s.lease.take(); err == nil {
		err = scan()
	}
	if err == nil || errors.Is(err, store.ErrFull) {
		s.removeRefs(spent)
	}
	if err != nil {
		return err
	}
	nearestFirst := func(a, b checkpoint.Stage) int { return cmp.Compare(left[a.Name], left[b.Name]) }
	for _, stage := range slices.SortedStableFunc(slices.Values(stages), nearestFirst) {
		if left[stage.Name] > uint64(max(0, s.store.Room())) {
			return store.ErrFull
		}
		if err := s.fetch(ctx, stage, left[stage.Name]); err != nil {
			return err
		}
	}
	return nil
}

// renewAround renews the lease over a scan of some trees, and returns the scan's error. If that fails, the new
// lease covers what the store has of them. The old one would keep all that expires while the work is stuck.
func (s *stager) renewAround(ctx context.Context, scan func() error, trees []object.ID) error {
	var unscanned error
	err := s.lease.renew(func() error {
		if unscanned = scan(); unscanned != nil {
			return s.protectHeld(ctx, trees)
		}
		return nil
	})
	return cmp.Or(unscanned, err)
}

func (s *stager) fetch(ctx context.Context, stage checkpoint.Stage, left uint64) error {
	var fetched atomic.Uint64
	measuring, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	beside.Go(func() { s.measure(measuring, stage.Name, left, &fetched) })
	err := transfer.Sync(ctx, s.store, s.sources.pool, stage.Content, transfer.SyncOptions{Priority: fetch.Staging, Fetched: &fetched})
	stop()
	beside.Wait()
	if err != nil {
		return err
	}
	if err := s.store.AddRefs(refs.Hashed(refs.Stage, stage.Content)); err != nil {
		return err
	}
	s.noteHeld(stage)
	return nil
}

// measure keeps a stage's progress up to date, until ctx ends.
func (s *stager) measure(ctx context.Context, name string, total uint64, fetched *atomic.Uint64) {
	var pace retention.Pace
	for last := uint64(0); delay.For(ctx, reviewEvery); {
		now := fetched.Load()
		pace.Observe(now-last, reviewEvery, time.Hour)
		last = now
		s.update(name, func(p *fleet.StageProgress) { p.Left, p.Rate = total-min(total, now), units.Rate(pace.Rate()) })
	}
}

// holdsAny reports whether [stager.evict] could make room.
func (s *stager) holdsAny() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holding
}

func (s *stager) noteHolding() {
	holding := s.job != nil || len(s.lease.names) > 0 || len(s.store.Refs(refs.Stage)) > 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holding = holding
}

// evict frees all that only stages need.
func (s *stager) evict(ctx context.Context) {
	if s.config.Once { // so nothing runs
		s.giveUp(ctx, s.store.Refs(refs.Stage))
		s.noteHolding()
		return
	}
	done := make(chan struct{})
	select {
	case s.evicting <- done:
		<-done
	case <-ctx.Done():
	}
}

// giveUp frees some refs and all unfinished stages, for want of room.
func (s *stager) giveUp(ctx context.Context, held []refs.Ref) {
	s.shortageWait = min(max(2*s.shortageWait, firstShortageWait), longestShortageWait)
	s.notBefore = time.Now().Add(s.shortageWait)
	s.log.Warn("there is no room for a stage, so it will have to be fetched when it lands", "next_try", s.shortageWait)
	for _, stage := range s.wanted {
		s.update(stage.Name, func(p *fleet.StageProgress) { *p = fleet.StageProgress{NoRoom: true} })
	}
	s.removeRefs(held)
	s.warnIf(errors.Join(s.lease.release(), s.store.Collect(ctx)))
}

func (s *stager) removeRefs(spent []refs.Ref) {
	for _, ref := range spent {
		s.warnIf(s.store.RemoveRef(ref))
	}
}

func (s *stager) warnIf(err error) {
	if err != nil {
		s.health.report(cleanUp, err)
	}
}

func (s *stager) noteHeld(stage checkpoint.Stage) {
	var news bool
	s.update(stage.Name, func(p *fleet.StageProgress) {
		held := fleet.StageProgress{Held: stage.Revision, Unprepared: !stage.Prepared, Stamp: stage.Stamp}
		news = p.Held != held.Held || p.Unprepared != held.Unprepared || p.Stamp != held.Stamp
		*p = held
	})
	if news && s.fleet != nil {
		s.fleet.noteNews()
	}
}

func (s *stager) update(name string, change func(*fleet.StageProgress)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.progress[name]
	change(&p)
	s.progress[name] = p
}

func (s *stager) report() map[string]fleet.StageProgress {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.progress)
}
