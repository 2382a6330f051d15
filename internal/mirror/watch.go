package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// headStart is how long, beyond a round trip, the second source's bare
	// announcement waits for the first source's, which brings the nodes too.
	headStart = 250 * time.Millisecond
	// mirrorListRate is the most bytes a second, on average, spent on the mirror list.
	mirrorListRate = 1000
)

// watch long-polls the source of the given rank, whichever that is at the time,
// and posts what it hears on the board, until ctx ends.
func (m *Mirror) watch(ctx context.Context, rank int) {
	retry := backoff{longest: 2 * time.Second}
	wait := time.Millisecond // the first answer brings the heartbeat, news or not
	for ctx.Err() == nil {
		source, watching, done := m.sources.pick(ctx, rank)
		if source == nil {
			<-watching.Done()
			continue
		}
		before, start := m.board.State(), time.Now()
		err := m.poll(watching, source, wire.Watch{Nodes: rank == 0, Patch: rank == 0, Wait: wait})
		if errors.Is(err, object.ErrNoBase) {
			err = m.poll(watching, source, wire.Watch{Nodes: true, Wait: wait})
		}
		interrupted := watching.Err() != nil
		done()

		after := m.board.State()
		switch news := after.Newest.Version > before.Newest.Version || after.Chain != before.Chain; {
		case interrupted:
		case err != nil:
			if rank == 0 { // the first place passes to any source that works
				m.health.report(listening, err)
			}
			m.sources.pool.Bench(source, err)
			m.reviewSources()
			retry.pause(ctx)
			wait = time.Millisecond // so that being in touch again is noticed at once
		case wait == 0 && !news && time.Since(start) < time.Second:
			retry.pause(ctx) // it answers without waiting, as a cache or a stopping server does
		default:
			retry.reset()
			wait = 0
		}
	}
}

// poll asks one source for news. It fills in w with what the mirror knows.
func (m *Mirror) poll(ctx context.Context, source *wire.Client, w wire.Watch) error {
	known := m.board.State()
	w.After, w.KeySeq = known.Newest.Version, known.Chain.Seq()
	a, err := source.Watch(ctx, w)
	if err != nil {
		return err
	}
	if err := m.board.FetchKeyLists(ctx, a.KeySeq, source.KeyList); err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	if err := m.announce(ctx, a, w.After, w.Nodes); err != nil {
		return fmt.Errorf("%s announced a bad root: %w", source, err)
	}
	m.health.report(listening, nil)
	// A source that lags a rotation still has the old key's heartbeat.
	_ = m.board.PostHeartbeat(a.Heartbeat)
	if held := m.board.State(); !a.MirrorsAt.IsZero() && (held.MirrorsNote == nil || bulletin.Supersedes(a.MirrorsAt, held.Mirrors.Time)) {
		select {
		case m.newerMirrorList <- source:
		default:
		}
	}
	return nil
}

// announce posts an announcement's root, if it is new. That starts this
// mirror's sync and wakes the mirrors that it feeds, before any content is here.
func (m *Mirror) announce(ctx context.Context, a wire.Announcement, since uint64, first bool) error {
	// Only a claim to be newer is worth checking, or blaming the source for.
	if claimed, err := trust.ParseRoot(a.Root); len(a.Root) == 0 || err == nil && claimed.Version <= since {
		return nil
	}
	root, err := m.board.Chain().OpenRoot(a.Root)
	if err != nil {
		return err
	}
	if !first {
		waiting, cancel := context.WithTimeout(ctx, headStart+m.sources.pool.RoundTrip())
		defer cancel()
		if _, err := m.board.Wait(waiting, func(s *bulletin.State) bool { return s.Newest.Version >= root.Version }); err == nil {
			return nil
		}
	}
	return m.board.Relay(ctx, a, since)
}

// followMirrorList fetches the signed mirror list from sources that have a newer one.
func (m *Mirror) followMirrorList(ctx context.Context) {
	for {
		select {
		case source := <-m.newerMirrorList:
			if m.board.State().MirrorsNote != nil {
				delay.For(ctx, jitter(2*time.Second)) // lets the version announced with it go first
			}
			delay.For(ctx, time.Duration(m.takeMirrorList(ctx, source))*time.Second/mirrorListRate)
		case <-ctx.Done():
			return
		}
	}
}

// takeMirrorList fetches a source's mirror list, and returns its size.
func (m *Mirror) takeMirrorList(ctx context.Context, source *wire.Client) int {
	note, err := source.Mirrors(ctx)
	if err == nil {
		err = m.board.PostMirrors(note)
	}
	if err != nil {
		m.log.Debug("the mirror list can't be had", "error", err)
	}
	m.reviewSources()
	return len(note)
}
