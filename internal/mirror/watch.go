package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// watch long-polls the announcer, whichever source that is at the time, and
// posts what it hears on the board, until ctx ends.
func (m *Mirror) watch(ctx context.Context) {
	m.awaitPlanIfNew(ctx)
	retry := backoff{longest: 2 * time.Second}
	wait := time.Millisecond // not a long poll, as the first answer is wanted for its heartbeat
	for ctx.Err() == nil {
		source, watching, done := m.sources.pickAnnouncer(ctx)
		before := m.board.State()
		start := time.Now()
		err := m.hear(watching, source, wait)
		interrupted := watching.Err() != nil
		done()

		after := m.board.State()
		news := after.Newest.Version > before.Newest.Version || after.Chain != before.Chain ||
			after.Checkpoint != before.Checkpoint || after.Takedowns.Serial > before.Takedowns.Serial
		switch {
		case interrupted:
		case err != nil:
			m.health.report(listening, err)
			m.sources.pool.BackOff(source, err)
			m.reviewSources()
			retry.pause(ctx)
			wait = time.Millisecond // so that being in touch again is noticed at once
		case wait == 0 && !news && time.Since(start) < time.Second:
			retry.pause(ctx) // it answers without waiting, as a cache or a stopping server does
		default:
			retry.reset()
			wait = 0 // as long as the source allows
		}
	}
}

// hear asks one source for a newer version and its manifest nodes, and waits that
// long for one. Zero is as long as the source allows.
func (m *Mirror) hear(ctx context.Context, source *wire.Client, wait time.Duration) error {
	err := m.poll(ctx, source, wire.Watch{Nodes: true, Patch: true, Wait: wait})
	if errors.Is(err, object.ErrNoBase) {
		return m.poll(ctx, source, wire.Watch{Nodes: true, Wait: wait})
	}
	return err
}

// poll asks one source for news. It fills in w with what the mirror knows.
func (m *Mirror) poll(ctx context.Context, source *wire.Client, w wire.Watch) error {
	known := m.board.State()
	w.After = known.Newest.Version
	w.KeySeq = known.Chain.Seq()
	w.Takedowns = known.Takedowns.Serial + 1
	w.MirrorsAt = time.Unix(0, 0) // with no list, any is news
	if known.MirrorsNote != nil {
		w.MirrorsAt = known.Mirrors.Time
		w.OriginsSum = known.Mirrors.OriginsSum()
	}
	m.checkpoints.ask(&w, known.Checkpoint)
	a, err := source.Watch(ctx, w)
	if err != nil {
		return err
	}
	m.announced.Store(new(time.Now()))
	defer m.announced.Store(nil)
	if err := m.board.FetchKeyLists(ctx, a.KeySeq, source.KeyList); err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	_ = m.board.PostCheckpointChanges(known.Checkpoint, a) // or it is fetched below
	if err := m.board.CatchUpTakedowns(ctx, a.Takedowns, source); err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	m.checkpoints.heard(ctx, source, a)
	if err := m.requireCheckpoint(ctx, source, a.Root); err != nil {
		return err
	}
	m.patches.Heard(source, a.PatchNote)
	if err := m.postRoot(ctx, a, w.After); err != nil {
		return fmt.Errorf("%s announced a bad root: %w", source, err)
	}
	m.health.report(listening, nil)
	// A source that lags a rotation still has the old key's heartbeat.
	_ = m.board.PostHeartbeat(a.Heartbeat)
	return m.heardOfList(ctx, source, a)
}

// postRoot posts an announcement's root, if it is new. That starts this
// mirror's sync and wakes the mirrors that it feeds, before any content is here.
func (m *Mirror) postRoot(ctx context.Context, a wire.Announcement, since uint64) error {
	// Only a claim to be newer is worth checking, or blaming the source for.
	if len(a.Root) == 0 {
		return nil
	}
	claimed, err := trust.ParseRoot(a.Root)
	if err == nil && claimed.Version <= since {
		return nil
	}
	return m.board.Relay(ctx, a, since)
}
