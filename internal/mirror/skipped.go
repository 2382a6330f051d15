package mirror

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// When versions come faster than they spread, mirrors skip some. A relay never gets the files that only
// a skipped version has, so neighbours must skip the same ones. Two rules see to that (journal/bursts.md):
//   - A mirror that falls idle joins the version that its relays are on. Only the first takes the newest.
//   - If a relay has skipped its target all the same, it moves to that relay's version.

const (
	// After a transfer of under joinAfter, the next version is unlikely to be worth a question.
	joinAfter = 250 * time.Millisecond
	// joinPatience is how long the relays have to say which version they are on.
	joinPatience = 200 * time.Millisecond
	// joinWithin bounds how far behind a mirror's relays can lead it.
	joinWithin = 15 * time.Second

	// Other relays may bring what one has skipped. So a job that is past its start moves only once nothing has
	// arrived for plannedStall. A spare is often on another version than the planned relays, and needs spareStall.
	jobStart     = 500 * time.Millisecond
	plannedStall = 500 * time.Millisecond
	spareStall   = 1500 * time.Millisecond
	// firstMoveAfter is how long a job waits before it moves on a relay's word. That doubles with each move since
	// the last switch, and past jobStart it counts from the last object. So no relay can keep undoing a transfer.
	firstMoveAfter = 25 * time.Millisecond
	// askRefuserEvery spaces the questions to one relay.
	askRefuserEvery = 250 * time.Millisecond
)

// versionToJoin returns the latest version that a planned relay is fetching or holds, if that
// is recent and above the mirror's own, and otherwise the newest.
func (m *Mirror) versionToJoin(ctx context.Context) trust.SignedRoot {
	ctx, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	relays := m.sources.plannedRelays()
	answers := make(chan uint64, len(relays))
	for _, relay := range relays {
		go func() {
			status, _ := relay.Status(ctx) // one that can't answer is on no version
			answers <- max(status.Version, targetOf(status))
		}()
	}
	var latest uint64
	for range relays {
		if latest = max(latest, <-answers); latest >= m.board.State().Newest.Version {
			break
		}
	}
	root, err := m.board.Chain().OpenRoot(m.board.Recent(latest, time.Now().Add(-joinWithin)))
	if err != nil || root.Version <= m.version() {
		return m.board.State().Newest
	}
	return root
}

func targetOf(status wire.Status) uint64 {
	if status.Progress == nil {
		return 0
	}
	return status.Progress.Target
}

// plannedRelays returns the other holders, or the feeders.
func (s *sources) plannedRelays() []*wire.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	planned := s.plan.Sources()
	return slices.DeleteFunc(slices.Clone(s.peers), func(c *wire.Client) bool { return !slices.Contains(planned, c.String()) })
}

// A skipWatch asks the relays that refuse a job's objects whether they have skipped its target.
type skipWatch struct {
	*Mirror
	target   uint64
	fetched  *atomic.Uint64
	started  time.Time
	patience time.Duration
	// A long transfer keeps its target, since a version that is days newer may cost far more than it has left.
	notAfter time.Time
	stop     func() // ends the sync

	questions sync.WaitGroup
	mu        sync.Mutex
	asking    map[fetch.Source]bool
	closed    bool
	next      trust.SignedRoot
}

// watchForSkips returns the context for a job's sync, which stop ends.
func (m *Mirror) watchForSkips(ctx context.Context, job *syncJob, stop func()) (context.Context, *skipWatch) {
	w := &skipWatch{
		Mirror: m, target: job.target.Version, fetched: &job.fetched, started: job.started, stop: stop, asking: map[fetch.Source]bool{},
		patience: firstMoveAfter << min(job.moves, 16),
		notAfter: time.Now().Add(longSync - job.longestRun),
	}
	return fetch.OnRefusal(ctx, func(source fetch.Source) { w.refused(ctx, source) }), w
}

func (w *skipWatch) refused(ctx context.Context, source fetch.Source) {
	if w.board.State().Newest.Version <= w.target || time.Now().After(w.notAfter) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || w.asking[source] {
		return
	}
	w.asking[source] = true
	w.questions.Go(func() {
		w.ask(ctx, source)
		delay.For(ctx, askRefuserEvery)
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.asking, source)
	})
}

// ask stops the sync if the source is a relay that has got past the target.
func (w *skipWatch) ask(ctx context.Context, source fetch.Source) {
	relays := w.sources.relays()
	i := slices.IndexFunc(relays, named(source.String()))
	if i < 0 {
		return
	}
	switch {
	case !slices.ContainsFunc(w.sources.plannedRelays(), named(source.String())):
		w.awaitStall(ctx, max(spareStall, w.patience))
	case max(time.Since(w.started), w.patience) > jobStart:
		w.awaitStall(ctx, max(plannedStall, w.patience))
	default:
		delay.For(ctx, time.Until(w.started.Add(w.patience)))
	}
	if ctx.Err() != nil || time.Now().After(w.notAfter) {
		return
	}
	root, ok := w.versionInstead(ctx, relays[i])
	if !ok {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if root.Version > w.next.Version {
		w.next = root
	}
	w.stop()
}

// awaitStall returns once no object has arrived for that long, or ctx has ended.
func (w *skipWatch) awaitStall(ctx context.Context, stall time.Duration) {
	for before := w.fetched.Load(); delay.For(ctx, stall) && w.fetched.Load() != before; {
		before = w.fetched.Load()
	}
}

// versionInstead returns the later version that a relay holds or, failing that, is fetching in place of the target.
func (w *skipWatch) versionInstead(ctx context.Context, relay *wire.Client) (_ trust.SignedRoot, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	status, err := relay.Status(ctx)
	if err != nil {
		return trust.SignedRoot{}, false
	}
	version, holders := status.Version, []*wire.Client{relay}
	if version < w.target {
		version, holders = targetOf(status), w.sources.origins()
	}
	// A version above the newest must be announced first, since that brings the takedowns which precede it.
	if version <= w.target || version > w.board.State().Newest.Version {
		return trust.SignedRoot{}, false
	}
	note := w.board.Recent(version, time.Time{})
	if note == nil {
		if note, err = rootAt(ctx, holders, version); err != nil {
			return trust.SignedRoot{}, false
		}
	}
	root, err := w.board.Chain().OpenRoot(note)
	return root, err == nil && root.Version == version
}

// close returns the version to move to, or the zero root. The sync's context must have ended.
func (w *skipWatch) close() trust.SignedRoot {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	w.questions.Wait()
	return w.next
}
