package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
)

// heartbeatsApart is a third of the time between the origin's heartbeats.
const heartbeatsApart = 10 * time.Second

var errKnowsNoVersion = errors.New("it knows of no version")

// resolveDoubt seeks bounds on what the mirror has offered, until it is out of doubt or ctx ends. See [floor].
// The origin's head is one. The watermark is a lower one if the mirror is behind, and needs no origin.
func (m *Mirror) resolveDoubt(ctx context.Context) {
	asked := sync.OnceFunc(func() { close(m.floor.asked) })
	defer asked()
	if m.floor.whyInDoubt(m.version()) == nil {
		m.raiseWatermark(max(m.version(), m.floor.told.Load())) // a report leaves before its commit
		return
	}
	held := m.version()
	if held == 0 { // so it is no snapshot, and a new mirror needs no origin
		m.learnBound(ctx, m.askForNewest, asked)
		return
	}

	ctx, resolved := context.WithCancel(ctx)
	defer resolved()
	inDoubt := func() bool { return ctx.Err() == nil && m.floor.whyInDoubt(m.version()) != nil }
	headAsked := make(chan struct{})
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() {
		tried := sync.OnceFunc(func() { close(headAsked) })
		defer tried()
		m.learnBound(ctx, m.askForBound, tried)
		if !inDoubt() {
			resolved()
		}
	})
	if m.sources.fixed != nil {
		beside.Go(func() { m.learnBound(ctx, m.newsSince(time.Now()), func() {}) })
	}
	for retry := (backoff{longest: 10 * time.Second}); inDoubt(); retry.pause(ctx) {
		if bound, ok := m.witnesses.vouch(ctx, held); ok {
			m.boundFloor(bound)
		}
		if !inDoubt() {
			break
		}
		<-headAsked
		asked()
	}
	resolved()
}

// learnBound asks for the newest version until someone says or ctx ends. It calls failed after each failure.
func (m *Mirror) learnBound(ctx context.Context, ask func(context.Context) (uint64, bool), failed func()) {
	for retry := (backoff{longest: 2 * time.Second}); ctx.Err() == nil; retry.pause(ctx) {
		newest, answered := ask(ctx)
		if answered && ctx.Err() == nil { // a stop may have cut off the best answer
			m.boundFloor(newest)
			return
		}
		failed()
	}
}

// newsSince gives the origin's newest version, once two heartbeats that are dated after some time have come apart, as
// new ones do. So any one source that is in touch will do, even if it carries no questions. To a slow clock old
// heartbeats seem new, but stale sources give theirs all at once.
func (m *Mirror) newsSince(began time.Time) func(context.Context) (uint64, bool) {
	last, cameAt, fresh := began, began, 0
	return func(context.Context) (uint64, bool) {
		s := m.board.State()
		if s.Heartbeat.Time.After(last) {
			if time.Since(cameAt) > heartbeatsApart {
				fresh++
			}
			last, cameAt = s.Heartbeat.Time, time.Now()
		}
		return max(s.Heartbeat.Version, s.Newest.Version), fresh >= 2
	}
}

// tryToResolveDoubt is for a single run, which has learnt the newest version of the sources that answered.
func (m *Mirror) tryToResolveDoubt(ctx context.Context, newest uint64) {
	held := m.version()
	if m.sources.fixed == nil || held == 0 || m.floor.whyInDoubt(held) == nil {
		m.boundFloor(newest)
	} else if bound, ok := m.askForBound(ctx); ok {
		m.boundFloor(bound)
	} else if bound, ok := m.witnesses.vouch(ctx, held); ok {
		m.boundFloor(bound)
	}
}

// boundFloor takes a version as the most that a mirror in doubt can have offered.
func (m *Mirror) boundFloor(bound uint64) {
	m.floor.bound(bound)
	m.floor.noteHeld(m.version())
	m.raiseWatermark(m.version())
}

// raiseWatermark has the witnesses told of a version, if the mirror is sure that it has offered none higher.
func (m *Mirror) raiseWatermark(version uint64) {
	if m.floor.whyInDoubt(version) != nil || version < m.floor.version.Load() {
		return
	}
	// A backup from before the first version offers nothing, and a single run has no readers to wait for its witnesses.
	if m.config.TrustOwnDisk || m.config.Once || (m.startedEmpty && m.floor.told.Load() == 0) {
		m.floor.noteTold(version)
	}
	m.witnesses.raise(version)
}

// latest returns the version that /latest names: the newest, unless too few witnesses know of it.
func (m *Mirror) latest() (uint64, error) {
	version, err := m.offer()
	if err == nil {
		err = m.floor.whyInDoubt(version)
	}
	if err != nil {
		return 0, err
	}
	told := min(version, m.toldVersion())
	if told < version && (told == 0 || told < m.floor.possible.Load()) {
		return 0, errUntold(version)
	}
	return told, nil
}

// toldVersion returns the newest version on the disk that enough witnesses know of, or 0.
// They may know of one whose commit failed, or that has expired.
func (m *Mirror) toldVersion() uint64 {
	told := m.floor.told.Load()
	if newest, _ := m.store.Newest(); newest.Version <= told {
		return newest.Version
	}
	for _, root := range m.store.VersionsBefore(told+1, 1) {
		return root.Version
	}
	return 0
}

func errUntold(version uint64) error {
	return fail.As(fail.ErrUnavailable, "/latest and unpinned URLs don't give version %d, since too few of the servers that would notice a restored disk can be told of it", version)
}

// whyLatestLags says why /latest doesn't name the version that Slipway's clients are offered, or returns nil.
func (m *Mirror) whyLatestLags(version uint64) error {
	if err := m.floor.whyInDoubt(version); err != nil {
		return err
	}
	if m.floor.told.Load() < version && m.witnesses.patience() <= 0 {
		return errUntold(version)
	}
	return nil
}

// awaitTold gives the witnesses their time to hear of a version.
func (m *Mirror) awaitTold(ctx context.Context, version uint64) {
	for {
		more := *m.floor.toldMore.Load()
		if m.floor.told.Load() >= version || !awaitOrTimeout(ctx, more, m.witnesses.patience()) {
			return
		}
	}
}

var _ serve.Restorable = node{}

func (n node) StockLatest(ctx context.Context) (uint64, error) {
	root, _ := n.store.Newest()
	if root.Version == 0 {
		return 0, fail.As(fail.ErrUnavailable, "this mirror holds no version yet")
	}
	select {
	case <-n.floor.asked: // which usually spares readers a 503
	case <-ctx.Done():
	}
	if n.fleet != nil {
		n.fleet.awaitFirstAdvice(ctx)
	}
	n.awaitTold(ctx, root.Version)
	return n.latest()
}

// askForBound returns a version above which the mirror can't have offered any: the origin's head, as a quorum
// confirms it, or the newest that its fixed sources know of. A peer won't do, since it may be behind too.
func (m *Mirror) askForBound(ctx context.Context) (bound uint64, answered bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	brief, late := context.WithTimeout(ctx, startupWait)
	defer late()
	var first sync.Once
	take := func(version uint64, err error) {
		if err == nil {
			first.Do(func() { bound, answered = version, true })
			cancel()
		}
	}
	var requests sync.WaitGroup
	for _, source := range m.sources.origins() {
		requests.Go(func() { take(m.confirmedVersion(brief, source)) })
	}
	if m.sources.fixed != nil {
		heard := make(chan uint64, 1)
		requests.Go(func() { heard <- m.witnesses.mostHeard(ctx) })
		// If the mirror has told anyone of more, it had a source that knew more than these do.
		if newest, err := m.newestOfAllSources(brief); err == nil && <-heard <= newest {
			take(newest, nil)
		}
	}
	requests.Wait()
	return bound, answered
}

// newestOfAllSources needs an answer from each fixed source, and one that doesn't withhold /latest.
// Were that asked of all, two mirrors that name each other would wait for ever.
func (m *Mirror) newestOfAllSources(ctx context.Context) (newest uint64, inDoubt error) {
	inDoubt = errKnowsNoVersion
	for _, source := range m.sources.origins() {
		if inDoubt != nil {
			inDoubt = source.CheckLatest(ctx)
		}
		version, err := m.announcedVersion(ctx, source)
		if err != nil {
			return 0, err
		}
		newest = max(newest, version)
	}
	return newest, inDoubt
}

// askForNewest returns the origin's head, as a quorum confirms it. Failing that it returns the
// highest version that any origin node or peer has heard of, once each has had time to answer.
func (m *Mirror) askForNewest(ctx context.Context) (newest uint64, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, startupWait)
	defer cancel()
	newest = m.board.State().Newest.Version
	var mu sync.Mutex
	note := func(version uint64) {
		mu.Lock()
		defer mu.Unlock()
		newest = max(newest, version)
		answered = true
	}

	var requests sync.WaitGroup
	for _, origin := range m.sources.origins() {
		requests.Go(func() {
			if version, err := m.confirmedVersion(ctx, origin); err == nil {
				note(version)
				cancel()
			}
		})
	}
	for _, source := range m.knownServers() {
		requests.Go(func() {
			if version, err := m.announcedVersion(ctx, source); err == nil {
				note(version)
			}
		})
	}
	requests.Wait()
	return newest, answered
}

// knownServers returns the origin's nodes, the peers and the mirrors in repo.toml.
func (m *Mirror) knownServers() []*wire.Client {
	all := slices.Concat(m.sources.origins(), m.sources.relays())
	for _, other := range m.configuredMirrors() {
		if !slices.ContainsFunc(all, named(other.URL)) {
			all = append(all, wire.NewClient(other.URL, m.sources.relayHTTP))
		}
	}
	return all
}

func (m *Mirror) confirmedVersion(ctx context.Context, origin *wire.Client) (uint64, error) {
	head, err := origin.Head(ctx, true)
	if err != nil {
		return 0, err
	}
	return m.verifiedVersion(ctx, origin, head.Root, head.KeySeq)
}

func (m *Mirror) announcedVersion(ctx context.Context, source *wire.Client) (uint64, error) {
	news, err := source.Watch(ctx, wire.Watch{Wait: time.Millisecond})
	switch {
	case err != nil:
		return 0, err
	case len(news.Root) > 0:
		return m.verifiedVersion(ctx, source, news.Root, news.KeySeq)
	case m.version() == 0 && m.sources.isOrigin(source.String()):
		return 0, nil // nothing has been published yet
	}
	return 0, errKnowsNoVersion
}

func (m *Mirror) verifiedVersion(ctx context.Context, source *wire.Client, note []byte, keySeq uint64) (uint64, error) {
	if err := m.board.FetchKeyLists(ctx, keySeq, source.KeyList); err != nil {
		return 0, err
	}
	root, err := m.board.Chain().OpenRoot(note)
	return root.Version, err
}
