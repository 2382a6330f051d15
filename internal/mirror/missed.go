package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/store"
)

// A recovery can't ask a mirror that it doesn't know of. So a mirror that finds itself with versions that a recovery missed
// has the origin fetch them as a stage. A stage is on no mirror, so it frees them only once that has landed or been dropped.
// If the origin can't take them whole, the mirror writes their changes to a tar.

// offerFor is how long the origin has for that, after each recovery.
const offerFor = 10 * time.Minute

// missedOffers are the last missed version of each epoch, which take turns in the check-ins.
type missedOffers struct {
	mu     sync.Mutex
	offers []*missedOffer
}

type missedOffer struct {
	checkpoint.Version
	to    uint64 // the epoch of the origin that it is made to
	since time.Time
	// staged says that the origin has taken it. returnedBy, unless 0, is a version by which its stage had ended.
	staged     bool
	returnedBy uint64
}

// make has a version offered to the origin of an epoch, and returns how that stands.
func (o *missedOffers) make(root trust.SignedRoot, to uint64) (_ missedOffer, isNew bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if at := o.find(root.Version); at >= 0 && o.offers[at].to == to {
		return *o.offers[at], false
	}
	o.remove(trust.Epoch(root.Version))
	offer := missedOffer{Version: checkpoint.Version{Number: root.Version, Root: root.ID()}, to: to, since: time.Now()}
	o.offers = slices.Insert(o.offers, 0, new(offer))
	return offer, true
}

func (o *missedOffers) find(version uint64) int {
	return slices.IndexFunc(o.offers, func(offer *missedOffer) bool { return offer.Number == version })
}

func (o *missedOffers) remove(epoch uint64) {
	o.offers = slices.DeleteFunc(o.offers, func(offer *missedOffer) bool { return trust.Epoch(offer.Number) == epoch })
}

func (o *missedOffers) withdraw(epoch uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.remove(epoch)
}

// next returns the version for a report, if any.
func (o *missedOffers) next() (version uint64, root object.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.offers) == 0 {
		return 0, object.ID{}
	}
	first := o.offers[0]
	o.offers = append(o.offers[1:], first)
	return first.Number, first.Root
}

// noteAnswer takes the advice on a report's version, and reports whether it is the first to say that the origin has it.
func (o *missedOffers) noteAnswer(version uint64, advice fleet.Advice) (taken bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	at := o.find(version)
	if at < 0 || o.offers[at].to != trust.Epoch(advice.Newest) || (!advice.Staged && !advice.Returned) {
		return false
	}
	offer := o.offers[at]
	taken, offer.staged = !offer.staged, true
	if advice.Returned {
		offer.returnedBy = cmp.Or(offer.returnedBy, advice.Newest)
	}
	return taken
}

// These hold [savedEpochs] in the store's metadata. Only releases before 0.9.0 wrote the first.
const (
	savedBelowKey = "missed-by-recovery"
	savedKey      = "saved-epochs"
)

func (m *Mirror) keepSavingMissed(ctx context.Context) {
	for wait := time.Duration(0); delay.For(ctx, wait); {
		err := m.saveMissed(ctx)
		if ctx.Err() != nil {
			return
		}
		m.health.report(savingMissed, err)
		switch {
		case err == nil:
			wait = 5 * time.Second
		case errors.Is(err, store.ErrFull): // found before anything is written
			wait = 30 * time.Second
		default:
			wait = 10 * time.Minute
		}
	}
}

func (m *Mirror) saveMissed(ctx context.Context) error {
	s := m.board.State()
	current := trust.Epoch(s.Whole)
	if current < s.Chain.Latest().Epoch() || m.awaitsRecoverysCheckpoint() {
		return nil
	}
	for epoch := range current {
		lost, found := m.unsavedOf(epoch)
		if !found {
			m.missed.withdraw(epoch)
			continue
		}
		offer := m.offerMissed(lost.Head, current)
		switch {
		case offer.returnedBy != 0 && offer.returnedBy <= s.Whole:
		case offer.staged, time.Since(offer.since) < offerFor:
			continue
		default:
			if err := m.writeMissed(ctx, lost); err != nil {
				return fmt.Errorf("the origin was recovered without version %d, which stays here until its changes are saved: %w", lost.Head.Version, err)
			}
		}
		if err := m.noteSaved(epoch); err != nil {
			return err
		}
	}
	return nil
}

// offerMissed returns no offer if the origin can't fetch from this mirror.
func (m *Mirror) offerMissed(root trust.SignedRoot, to uint64) missedOffer {
	if m.fleet == nil || m.config.Advertise == "" {
		return missedOffer{}
	}
	offer, isNew := m.missed.make(root, to)
	if isNew {
		m.fleet.checkInSoon()
	}
	return offer
}

// awaitsRecoverysCheckpoint reports whether the checkpoint that says what a recovery lacks has yet to come.
func (m *Mirror) awaitsRecoverysCheckpoint() bool {
	s := m.board.State()
	return s.Checkpoint != nil && trust.Epoch(s.Checkpoint.Signed().Version) < s.Chain.Latest().Epoch()
}

// awaitsSaving reports whether a version may be needed for changes that have yet to be saved.
func (m *Mirror) awaitsSaving(version uint64) bool {
	for epoch := range m.board.Chain().Latest().Epoch() {
		if lost, found := m.unsavedOf(epoch); found && lost.Needs(version) {
			return true
		}
	}
	return m.awaitsRecoverysCheckpoint()
}

// unsavedOf returns the versions of an epoch that a recovery missed, unless they have been saved.
func (m *Mirror) unsavedOf(epoch uint64) (none dropped.Missed, found bool) {
	s := m.board.State()
	recovered := missed.History{Keys: s.Chain.Latest(), Checkpoint: s.Checkpoint}
	last := m.store.VersionsBefore(missed.FirstOf(epoch+1), 1)
	if len(last) == 0 || trust.Epoch(last[0].Version) != epoch || !recovered.Wants(epoch) || m.savedEpochs().has(epoch) {
		return none, false
	}
	if _, err := s.Chain.OpenRoot(last[0].Note); err != nil && !errors.Is(err, trust.ErrAbandoned) { // a rotation has disowned it
		return none, false
	}
	return dropped.FindMissed(m.store, recovered, last[0])
}

// savedEpochs are those whose missed versions are safe.
type savedEpochs struct {
	below uint64
	each  []uint64
}

func (s savedEpochs) has(epoch uint64) bool { return epoch < s.below || slices.Contains(s.each, epoch) }

func (m *Mirror) savedEpochs() (saved savedEpochs) {
	_ = loadMeta(m.store, savedBelowKey, &saved.below) // or they are saved again
	_ = loadMeta(m.store, savedKey, &saved.each)
	return saved
}

func (m *Mirror) noteSaved(epoch uint64) error {
	m.missed.withdraw(epoch)
	return saveMeta(m.store, savedKey, append(m.savedEpochs().each, epoch))
}

func (m *Mirror) writeMissed(ctx context.Context, lost dropped.Missed) error {
	file := lost.File(m.config.Data)
	damageList := file + dropped.DamagedSuffix
	_, err := os.Stat(damageList)
	triedBefore := err == nil
	skipped, err := lost.Rescue(ctx, m.config.Data, m.board.State().Takedowns.Orders)
	if err != nil {
		return err
	}
	m.log.Warn("the origin was recovered without a version that this mirror has: give its changes to the origin's admin, and then delete them",
		"version", lost.Head.Version, "changes", file, "list", file+lost.ListSuffix(), "damaged_files", skipped)
	if skipped > 0 && !triedBefore { // the damage may pass, or be repaired
		return fmt.Errorf("the paths in %s can't be read, and will be tried once more", damageList)
	}
	return nil
}
