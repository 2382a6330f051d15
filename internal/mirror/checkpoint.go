package mirror

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// checkpointHeadStart is how long news of a version waits for a checkpoint that must be fetched.
	checkpointHeadStart = 2 * time.Second
	// firstCheckpointWait is how long a new mirror leaves that to its relays, which may have started after it.
	firstCheckpointWait = 2 * firstPlanWait
	// checkpointPatience is how long a source may send nothing of one that a version needs.
	checkpointPatience = time.Minute
)

// A checkpointOffer is a source's claim that it has a checkpoint. A nil source is the origin.
type checkpointOffer struct {
	source *wire.Client
	at     checkpoint.Position
}

// A checkpointFetcher gets the checkpoints that don't come with an announcement: the first,
// one after a long absence, and those that the mirror's sources don't pass on.
type checkpointFetcher struct {
	board   *bulletin.Board
	origins func() []*wire.Client
	offers  chan checkpointOffer // holds one
	// busy is set from when an offer is taken until the next one can be.
	busy atomic.Bool
	// deferring is set while a new mirror waits for its relays, and deferred is what it was offered meanwhile.
	// A checkpoint has every mirror's key, so a fleet that took it from the origin would cost the square of its size.
	deferring atomic.Bool
	deferred  atomic.Pointer[checkpoint.Position]
	// slow is the last source that kept a version waiting in vain. It gets no second head start.
	slow atomic.Pointer[wire.Client]
	// advised is the origin's checkpoint, as of the last check-in.
	advised atomic.Pointer[checkpoint.Position]
}

func newCheckpointFetcher(board *bulletin.Board, origins func() []*wire.Client) *checkpointFetcher {
	return &checkpointFetcher{board: board, origins: origins, offers: make(chan checkpointOffer, 1)}
}

func (f *checkpointFetcher) lacks(at checkpoint.Position) bool {
	s := f.board.State()
	return at.KeySeq >= s.Chain.Seq() && checkpoint.Compare(s.Checkpoint, at) == checkpoint.Ahead
}

// offer has a checkpoint fetched, unless the mirror has it or is fetching another. It doesn't block.
func (f *checkpointFetcher) offer(source *wire.Client, at checkpoint.Position) (taken bool) {
	if !f.lacks(at) || f.deferring.Load() || f.busy.Swap(true) {
		return false
	}
	f.offers <- checkpointOffer{source, at}
	return true
}

// ask has a watch ask for the changes to the held checkpoint. During a fetch the source would answer
// that at once, again and again, so the watch is only kept short.
func (f *checkpointFetcher) ask(w *wire.Watch, held *checkpoint.Checkpoint) {
	if !f.busy.Load() && !f.deferring.Load() {
		w.Checkpoint = new(held.Position())
	} else if w.Wait == 0 {
		w.Wait = checkpointHeadStart
	}
}

// heard fetches an announcement's checkpoint, if that didn't come with it, ahead of its version.
func (f *checkpointFetcher) heard(ctx context.Context, source *wire.Client, a wire.Announcement) {
	if f.deferring.Load() {
		f.deferred.Store(&a.Checkpoint)
	}
	if f.offer(source, a.Checkpoint) && f.slow.Load() != source && !f.await(ctx, a.Checkpoint) {
		f.slow.Store(source)
	}
}

// await gives a checkpoint its head start, and reports whether it came.
func (f *checkpointFetcher) await(ctx context.Context, at checkpoint.Position) bool {
	ctx, cancel := context.WithTimeout(ctx, checkpointHeadStart)
	defer cancel()
	_, err := f.board.Wait(ctx, func(*bulletin.State) bool { return !f.lacks(at) })
	return err == nil
}

// takeFirstCheckpoint asks the announcer for a checkpoint that was deferred, ahead of the first copy.
func (m *Mirror) takeFirstCheckpoint(ctx context.Context) {
	f := m.checkpoints
	if !f.deferring.Swap(false) {
		return
	}
	m.sources.restartWatch()
	if at := f.deferred.Load(); at != nil {
		f.await(ctx, *at)
	}
}

// run fetches what is offered, and reports each outcome, until ctx ends.
func (f *checkpointFetcher) run(ctx context.Context, report func(error)) {
	retry := backoff{longest: 10 * time.Second}
	var due checkpoint.Position // as of the last tick, which has left the relays time to bring it
	began := time.Now()
	for tickAt := delay.NextBeat(time.Second); ; {
		select {
		case offer := <-f.offers:
			err := f.fetch(ctx, offer)
			if ctx.Err() != nil {
				return
			}
			report(err)
			if f.lacks(offer.at) {
				retry.pause(ctx)
			} else {
				retry.reset()
			}
			f.busy.Store(false)
		case <-time.After(time.Until(tickAt)):
			tickAt = delay.NextBeat(time.Second)
			s := f.board.State()
			if starting := s.Checkpoint == nil && s.Whole == 0; !starting || time.Since(began) > firstCheckpointWait {
				f.offer(nil, due)
			}
			due = f.known()
		case <-ctx.Done():
			return
		}
	}
}

// known returns a position that the origin is known to have reached.
func (f *checkpointFetcher) known() checkpoint.Position {
	s := f.board.State()
	at := s.Checkpoint.Position()
	if at.Seq > 0 && s.Checkpoint.Signed().Version < s.Newest.Version { // a version came without its checkpoint
		at.Seq++
	}
	if advised := f.advised.Load(); advised != nil && advised.After(at) {
		return *advised
	}
	return at
}

// fetch asks the source and then the origin's nodes, until the offered checkpoint is held.
// It fails only if none of them gave any, since the offer may have been a lie.
func (f *checkpointFetcher) fetch(ctx context.Context, offer checkpointOffer) error {
	origins := slices.Clone(f.origins())
	rand.Shuffle(len(origins), func(i, j int) { origins[i], origins[j] = origins[j], origins[i] })
	return f.board.SeekCheckpoint(ctx, offer.source, origins, func() bool { return f.lacks(offer.at) })
}

// catchUp is run for a mirror that syncs once. It fails unless it gets any checkpoint that has been offered.
func (f *checkpointFetcher) catchUp(ctx context.Context, timeout time.Duration) error {
	select {
	case offer := <-f.offers:
		defer f.busy.Store(false)
		return f.whileArriving(ctx, timeout, func() error {
			err := f.fetch(ctx, offer)
			if err == nil && f.lacks(offer.at) {
				return fail.As(fail.ErrUnavailable, "no origin node gives checkpoint %d", offer.at.Seq)
			}
			return err
		})
	default:
		return nil
	}
}

// whileArriving repeats a step that fails, until no more of a checkpoint has arrived for timeout.
func (f *checkpointFetcher) whileArriving(ctx context.Context, timeout time.Duration, step func() error) error {
	var furthest uint16
	moved := time.Now()
	for retry := (backoff{longest: time.Second}); ; retry.pause(ctx) {
		err := step()
		if cut := f.board.CheckpointCut(); cut.Bucket > furthest {
			furthest, moved = cut.Bucket, time.Now()
			retry.reset()
		}
		if err == nil || errors.Is(err, fail.ErrCorrupt) || ctx.Err() != nil || time.Since(moved) >= timeout {
			return err
		}
	}
}

func (m *Mirror) fetchCheckpoints(ctx context.Context) {
	m.checkpoints.run(ctx, func(err error) { m.health.report(checkpointing, err) })
}

// requireCheckpoint is for a mirror that can't ask the origin. It refuses a version whose source can't show a
// checkpoint from that version on, since only that proves which takedowns came before it.
func (m *Mirror) requireCheckpoint(ctx context.Context, source *wire.Client, root []byte) error {
	if m.sources.fixed == nil || m.board.State().Checkpoint == nil { // the origin may sign none yet
		return nil
	}
	claimed, _ := trust.ParseRoot(root) // whoever posts it finds any fault
	covered := func() bool { return m.board.State().Checkpoint.Signed().Version >= claimed.Version }
	if covered() {
		return nil
	}
	ctx, cancel := wire.WhileFlowing(ctx, checkpointPatience)
	defer cancel()
	err := m.board.FetchCheckpoint(ctx, source)
	if covered() {
		return nil
	}
	if err != nil && !errors.Is(err, fail.ErrNotFound) {
		return fail.As(fail.ErrUnavailable, "the checkpoint of %s can't be fetched: %v", source, err)
	}
	return fail.As(fail.ErrUnavailable, "%s has version %d without its checkpoint, so it may be leaving out a takedown: bring it up to date with release 0.6.0 or later", source, claimed.Version)
}
