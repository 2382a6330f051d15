package mirror

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// mirrorListRate is the most bytes a second, on average, spent on the mirror list.
	mirrorListRate = 1000
	// listTimeout is how long one source has to send it.
	listTimeout = 20 * time.Second
)

// A listOffer is a source's claim that it has a mirror list of that time.
type listOffer struct {
	source *wire.Client
	at     time.Time
}

// heardOfList has the mirror list that an announcement speaks of fetched, if it is wanted.
// One with other origin nodes is fetched at once, as the old ones may be about to go.
func (m *Mirror) heardOfList(ctx context.Context, source *wire.Client, a wire.Announcement) (err error) {
	offer := listOffer{source, a.MirrorsAt}
	held := m.board.State()
	if !m.wantsList(offer) {
		return nil
	}
	moved := a.OriginsSum != 0 && (held.MirrorsNote == nil || a.OriginsSum != held.Mirrors.OriginsSum())
	if moved && m.lacksList(offer) && a.KeySeq == held.Chain.Seq() {
		if err = m.takeOfferedList(ctx, offer); err == nil {
			return nil
		}
	}
	select {
	case m.listOffers <- offer:
	default:
	}
	return err
}

func (m *Mirror) lacksList(o listOffer) bool { return o.at.After(m.board.State().MirrorsAt()) }

// wantsList reports whether an offer is of a later list, or casts doubt on one from the future.
func (m *Mirror) wantsList(o listOffer) bool {
	held := m.board.State().MirrorsAt()
	return m.lacksList(o) || (!o.at.IsZero() && o.at.Before(held) && trust.InFuture(held))
}

// followMirrorList fetches the lists that sources offer, until ctx ends. It asks the origin
// for any that a source doesn't give.
func (m *Mirror) followMirrorList(ctx context.Context) {
	for {
		var offer listOffer
		select {
		case offer = <-m.listOffers:
		case <-ctx.Done():
			return
		}
		if m.board.State().MirrorsNote != nil {
			delay.For(ctx, jitter(2*time.Second)) // lets the version announced with it go first
		}
		if !m.wantsList(offer) {
			continue
		}
		if !m.lacksList(offer) || m.takeOfferedList(ctx, offer) != nil {
			m.takeOriginsList(ctx, listTimeout)
		}
		delay.For(ctx, time.Duration(len(m.board.State().MirrorsNote))*time.Second/mirrorListRate)
	}
}

// takeOfferedList fails unless the source gives the list that it has offered, or a later one.
func (m *Mirror) takeOfferedList(ctx context.Context, o listOffer) error {
	if err := m.takeList(ctx, o.source, listTimeout); err != nil {
		return err
	}
	if m.lacksList(o) {
		return fmt.Errorf("%s gave an older mirror list than it had announced", o.source)
	}
	return nil
}

// takeOriginsList asks the origin's nodes in turn until one gives a list.
func (m *Mirror) takeOriginsList(ctx context.Context, timeout time.Duration) {
	for _, origin := range m.sources.origins() {
		if m.takeList(ctx, origin, timeout) == nil {
			return
		}
	}
}

func (m *Mirror) takeList(ctx context.Context, source *wire.Client, timeout time.Duration) error {
	limit, post := context.WithTimeout, m.board.PostMirrors
	if m.sources.isOrigin(source.String()) {
		post = m.board.PostOriginsMirrors
	}
	if slices.Contains(m.sources.origins(), source) { // there is nobody to ask instead
		limit = wire.WhileFlowing
	}
	ctx, cancel := limit(ctx, timeout)
	defer cancel()
	note, err := source.Mirrors(ctx)
	if err == nil {
		err = post(note)
	}
	if err != nil {
		m.log.Debug("the mirror list can't be had", "source", source.String(), "error", err)
		return fmt.Errorf("the mirror list of %s: %w", source, err)
	}
	m.reviewSources()
	return nil
}
