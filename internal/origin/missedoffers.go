package origin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// The returner's part with mirrors.

// A mirrorOffer is a mirror's word that a recovery has missed its version.
type mirrorOffer struct {
	name, url string
	version   uint64
	root      object.ID // release 0.8.0 gives none
}

func (o mirrorOffer) key() string { return fmt.Sprint(o.name, " ", trust.Epoch(o.version)) }

type offerState struct {
	mirrorOffer
	// found is the version as the mirror's address has given it.
	found missed.Version
	// busy says that it is being fetched. It isn't fetched again before retryAt.
	busy    bool
	retryAt time.Time
}

// answer says how far the missed version in a mirror's report has come back, and has it fetched if need be.
// It doesn't block: an offer that there is no room for comes again.
func (r *returner) answer(name string, report fleet.Report, advice *fleet.Advice) {
	offer := mirrorOffer{name, report.URL, report.Missed, report.MissedRoot}
	if offer.version == 0 || offer.url == "" || !r.wants(offer.version) {
		return
	}
	known := r.replica.knownHistory()
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.offered[offer.key()]
	if last == nil {
		last = new(offerState)
		r.offered[offer.key()] = last
	}
	if last.mirrorOffer == offer && last.found.Number != 0 && known.Has(last.found) {
		outcome := known.OutcomeOf(last.found)
		advice.Staged, advice.Returned = outcome.Whole && outcome.Stage != "", outcome.Whole && outcome.Stage == ""
		return
	}
	if last.busy || time.Now().Before(last.retryAt) {
		return
	}
	select {
	case r.offers <- offer:
		last.busy = true
	default:
	}
}

func (r *returner) takeOffers(leader *leaderState) {
	for {
		select {
		case offer := <-r.offers:
			found, err := r.takeOffer(leader, offer)
			r.report("mirror "+offer.name, err)
			r.mu.Lock()
			r.offered[offer.key()] = &offerState{mirrorOffer: offer, found: found, retryAt: time.Now().Add(retryReturnAfter)}
			r.mu.Unlock()
		case <-leader.ctx.Done():
			return
		}
	}
}

// takeOffer also returns the version that was offered, if the mirror's address gave it.
func (r *returner) takeOffer(leader *leaderState, offer mirrorOffer) (found missed.Version, _ error) {
	client := r.replica.peers.Public(r.publishes.fence.MemberURLs())
	defer client.CloseIdleConnections()
	mirror := wire.NewClient(offer.url, client)
	list := func(ctx context.Context, before uint64) ([]missed.Version, error) {
		versions, err := r.listMirror(ctx, mirror, min(before, offer.version+1))
		if err != nil || before <= offer.version {
			return versions, err
		}
		if len(versions) == 0 || versions[0].Number != offer.version || (!offer.root.IsZero() && versions[0].ID != offer.root) {
			return nil, fmt.Errorf("%s lacks the mirror's version %d, so it may lead to another server", offer.url, offer.version)
		}
		found = versions[0]
		return versions, nil
	}
	if err := r.publishes.bringBack(leader, "mirror "+offer.name, list, poolOf(mirror)); err != nil {
		return found, err
	}
	return found, checkNoneLeftOut(r.replica.knownHistory().OutcomeOf(found).LeftOut)
}

// listMirror is a [missed.Lister].
func (r *returner) listMirror(ctx context.Context, mirror *wire.Client, before uint64) (versions []missed.Version, _ error) {
	notes, err := mirror.RootsBefore(ctx, before)
	for _, note := range notes {
		if _, err := r.replica.keys().OpenRoot(note); err != nil && !errors.Is(err, trust.ErrAbandoned) {
			return nil, err
		}
		root, _ := trust.ParseRoot(note) // it has just been opened
		versions = append(versions, missed.VersionOf(root.Root))
	}
	return versions, err
}
