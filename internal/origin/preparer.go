package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	prepareEvery = 250 * time.Millisecond
	// After each rehearsal a stage rests for restFactor times as long, within limits, so one that keeps growing takes a tenth of the time.
	restFactor                = 9
	shortestRest, longestRest = time.Second, 5 * time.Minute
	afterFailedSpread         = 5 * time.Second
	// respreadEvery is how often mirrors get a prepared tree on the newest version. The last one keeps an older version's files.
	respreadEvery = 10 * time.Minute
	// A landing makes a few nodes for each version since then. So they also get one after respreadVersions, though not within respreadGap.
	respreadVersions = 16
	respreadGap      = 5 * time.Second
)

// The preparer does the work of landing each large stage while that spreads. It keeps a rehearsal on the newest
// version, and gives its tree to the other nodes and the mirrors as a part of the stage.
type preparer struct {
	*publishService
	leader *leaderState

	mu     sync.Mutex
	stages map[string]preparation
}

// A preparation is what has been done for one stage.
type preparation struct {
	rehearsal *rehearsal // nil if the last try failed
	release   func()     // its trees

	tried      state.Preparation // the revisions that the last try was for
	took       time.Duration
	restsUntil time.Time
	overtaken  bool // the stage grew meanwhile
	spreadAt   time.Time
	spreadOn   uint64 // the version
	dueSince   time.Time

	trying   state.Preparation
	finished chan struct{} // closed when the try under way has its rehearsal; nil if there is none
}

func (p preparation) needsRespread(r *rehearsal) bool {
	age := time.Since(p.spreadAt)
	return age >= respreadEvery || (age >= respreadGap && r.version >= p.spreadOn+respreadVersions)
}

// awaitsLanding reports whether a stage spreads in order to land. That of --when-spread only carries content.
func awaitsLanding(found state.Stage) bool {
	return found.Spreading && !control.IsWhenSpread(found.Name)
}

func revisionsOf(found state.Stage) state.Preparation {
	return state.Preparation{First: found.Revisions[0].Number, Last: found.Last}
}

func (p *preparer) run(ctx context.Context) {
	defer p.keepOnly(state.Stages{})
	warn := warnOnce(p.replica.log, "can't prepare a stage's landing")
	delay.Every(ctx, prepareEvery, func() {
		stages := p.replica.stages()
		p.keepOnly(stages)
		for _, found := range stages.Open {
			if err := p.review(ctx, found); err != nil {
				warn(ctx, err)
				delay.For(ctx, afterFailedSpread)
			}
		}
	})
}

// keepOnly forgets the stages that aren't spreading.
func (p *preparer) keepOnly(stages state.Stages) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.stages, func(name string, known preparation) bool {
		ended := !stages.Find(name).Spreading
		if ended && known.release != nil {
			known.release()
		}
		return ended
	})
}

func (p *preparer) of(name string) preparation {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stages[name]
}

func (p *preparer) update(name string, change func(*preparation)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.stages[name]
	change(&known)
	p.stages[name] = known
}

// review takes whatever step is due for a stage.
func (p *preparer) review(ctx context.Context, found state.Stage) error {
	if !awaitsLanding(found) || !p.isWorthRehearsing(ctx, found) {
		return p.spread(found, nil)
	}
	known, head := p.of(found.Name), p.gateway.sequencer.Committed()
	if r := known.rehearsal; r != nil && r.isOf(found) {
		if !r.IsOn(head.Head) {
			r = p.follow(ctx, found, r)
		}
		if r == nil || (found.Prepared == r.Preparation && !known.needsRespread(r)) {
			return nil
		}
		return p.spread(found, r)
	}
	hasFailed := known.rehearsal == nil && known.tried == revisionsOf(found)
	if time.Now().Before(known.restsUntil) || (hasFailed && time.Since(known.restsUntil) < longestRest) {
		return nil
	}
	return p.try(ctx, found.Name)
}

// inBackground returns a landing that nobody has asked for. Its trees are kept until it is closed.
func (s *publishService) inBackground(leader *leaderState, found state.Stage) *publication {
	p := &publication{publishService: s, leader: leader, upload: stagingJob + rand.Text(), landing: found.Landing(), sent: s.gateway.clock.hear(reading{})}
	p.FromStage, p.staged, p.draft = p.landing.StageRevision, s.stageObjects().Landing(found), &draft{publication: p}
	p.onClose(s.replica.leases.Use(p.upload))
	s.replica.leases.Drop(p.upload) // once it is closed
	return p
}

// try makes a new rehearsal. A stage that can't land as it is has none.
func (p *preparer) try(ctx context.Context, name string) error {
	found, release, err := p.replica.acquireStage(control.StageRevision{Name: name})
	if err != nil {
		return err
	}
	landing := p.inBackground(p.leader, found)
	landing.onClose(release)
	defer landing.close()
	began, finished := time.Now(), make(chan struct{})
	p.update(name, func(known *preparation) { known.trying, known.finished = revisionsOf(found), finished })

	r, err := landing.rehearse(ctx, found)
	if err == nil {
		r.list, _, err = landing.writePathList(ctx, r.Head(), r.Root().Tree, nil)
	}
	if err != nil {
		p.replica.log.Info("a stage can't be prepared, so its landing will take longer or be refused", "stage", name, "cause", err)
		r = nil
	}
	r = p.keep(name, r)
	close(finished)
	err = p.spread(found, r)
	p.update(name, func(known *preparation) {
		known.tried, known.took, known.finished = revisionsOf(found), time.Since(began), nil
		known.restsUntil = time.Now().Add(min(max(restFactor*known.took, shortestRest), longestRest))
		known.overtaken = p.replica.stages().Find(name).Last != found.Last
	})
	return err
}

// follow carries a rehearsal to the head. It returns nil if a version has touched its paths, and the next review makes another.
func (p *preparer) follow(ctx context.Context, found state.Stage, r *rehearsal) *rehearsal {
	landing := p.inBackground(p.leader, found)
	defer landing.close()
	carried, _ := landing.carry(ctx, r, p.gateway.sequencer.Committed())
	if carried = p.keep(found.Name, carried); carried == nil {
		p.update(found.Name, func(known *preparation) { known.tried = state.Preparation{} })
	}
	return carried
}

// keep replaces a stage's rehearsal with another, or with nil. It returns nil too if it can't keep that one's trees.
func (p *preparer) keep(name string, r *rehearsal) *rehearsal {
	var release func()
	if r != nil {
		releaseTree, treeErr := p.replica.entryRefs.Keep(r.Root().Tree)
		releaseList, listErr := p.replica.recordRefs.Keep(r.list)
		release = func() {
			releaseTree()
			releaseList()
		}
		if cmp.Or(treeErr, listErr) != nil {
			r = nil
		}
	}
	p.update(name, func(known *preparation) {
		if known.release != nil {
			known.release()
		}
		known.rehearsal, known.release = r, release
	})
	return r
}

// spread makes a rehearsal's tree a part of its stage. With nil it takes any such tree out.
func (p *preparer) spread(found state.Stage, r *rehearsal) error {
	if r == nil && found.Prepared == (state.Preparation{}) {
		return nil
	}
	g := &stageGroup{publishService: p.publishService, leader: p.leader, name: found.Name}
	ctx, end := g.begin()
	defer end()
	if r != nil { // before additions have to wait
		g.read()
		release, err := g.store(ctx, r.Root().Tree)
		defer release()
		if err != nil {
			return err
		}
	}
	err := g.prepare(ctx, found.Opened, r)
	if err == nil && r != nil {
		p.update(found.Name, func(known *preparation) { known.spreadAt, known.spreadOn = time.Now(), r.version })
	}
	return err
}

// prepare commits a group of no publishes, which changes only the stage's prepared tree. It does
// nothing if the stage has lost revisions or met a takedown since the rehearsal, which the next review sees.
func (g *stageGroup) prepare(ctx context.Context, opened uint64, r *rehearsal) error {
	unlock, err := g.leader.stages.changing.Lock(ctx, g.name)
	if err != nil {
		return err
	}
	defer unlock()
	g.read()
	current := g.stages.Find(g.name)
	if current.Opened != opened || (r != nil && (current.ValidFrom > r.Last || !r.HasOrdersOf(g.head))) {
		return nil
	}
	var how state.Preparation
	var root manifest.Entry
	if r != nil {
		how, root = r.Preparation, r.Root()
	}
	w := g.newWriter(ctx, func(object.Object) error { return nil })
	to, err := g.stageObjects().Prepare(ctx, current, how, root, w.Put)
	if err := cmp.Or(w.Close(), err); err != nil || to == current.StageTrees {
		return err
	}
	release, err := g.store(ctx, to.Tree)
	defer release()
	if err != nil {
		return err
	}
	staging := state.Staging{Stage: g.name, Last: current.Last, From: current.Tree, Takedowns: g.head.Takedowns.Serial, To: to}
	return g.gateway.propose(state.Command{Staging: &staging}).Err
}

// borrow returns the rehearsal of just some revisions, or nil. The caller's lease then keeps its trees.
func (p *preparer) borrow(ctx context.Context, found state.Stage) *rehearsal {
	if known := p.of(found.Name); known.finished != nil && known.trying == revisionsOf(found) {
		select {
		case <-known.finished:
		case <-ctx.Done():
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.stages[found.Name].rehearsal
	if r == nil || !r.isOf(found) {
		return nil
	}
	for _, tree := range []object.ID{r.Root().Tree, r.list} {
		if whole, _ := p.replica.store.Whole(tree); !whole {
			return nil
		}
	}
	return r
}

// isDue reports whether a stage that spreads is about to be prepared. One that grows faster than that is not worth waiting for.
func (p *preparer) isDue(ctx context.Context, found state.Stage) bool {
	known := p.of(found.Name)
	grows := known.overtaken && time.Since(found.Revisions[len(found.Revisions)-1].Time) < 2*known.took
	return known.tried != revisionsOf(found) && !grows && p.isWorthRehearsing(ctx, found)
}

// preparing returns how long each stage whose landing is still being prepared has waited for that.
func (l *leaderState) preparing(ctx context.Context) map[string]time.Duration {
	waits := map[string]time.Duration{}
	for _, found := range l.preparer.replica.stages().Open {
		if !awaitsLanding(found) {
			continue
		}
		due := l.preparer.isDue(ctx, found) || l.readAhead.isDue(ctx, found)
		l.preparer.update(found.Name, func(known *preparation) {
			if !due {
				known.dueSince = time.Time{}
				return
			}
			known.dueSince = cmp.Or(known.dueSince, time.Now())
			waits[found.Name] = time.Since(known.dueSince).Truncate(time.Second) + time.Second
		})
	}
	return waits
}
