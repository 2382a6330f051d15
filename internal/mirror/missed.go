package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/dropped"
	recovered "github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/store"
)

// A recovery can't ask a mirror that it doesn't know of. So a mirror that finds itself with versions that a recovery
// missed has the origin fetch them, and frees them only then. If the origin can't, the mirror writes their changes to a tar.

// offerFor is how long the origin has for that.
const offerFor = 10 * time.Minute

// A missedOffer is what the check-ins say of such versions.
type missedOffer struct {
	version  atomic.Uint64 // the newest, or 0
	returned atomic.Uint64 // the last that the origin has taken
	since    time.Time     // belongs to saveMissed
}

// missedKey holds the first epoch whose versions may still need that, in the store's metadata.
const missedKey = "missed-by-recovery"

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
	if s.Checkpoint != nil { // then the recovery's own will come, and say what is wanted
		current = min(current, trust.Epoch(s.Checkpoint.Signed().Version))
	}
	for epoch := range current {
		missed, found := m.unsavedOf(epoch)
		if !found {
			continue
		}
		switch {
		case m.missed.returned.Load() == missed.Head.Version:
			m.log.Info("the origin has taken a version that its recovery had missed", "version", missed.Head.Version)
		case m.offerMissed(missed.Head.Version):
			return nil
		default:
			if err := m.writeMissed(ctx, missed); err != nil {
				return fmt.Errorf("the origin was recovered without version %d, which stays here until its changes are saved: %w", missed.Head.Version, err)
			}
		}
		m.missed.version.Store(0)
		if err := saveMeta(m.store, missedKey, epoch+1); err != nil {
			return err
		}
	}
	return nil
}

// offerMissed reports whether the origin may yet fetch a version.
func (m *Mirror) offerMissed(version uint64) bool {
	if m.fleet == nil || m.config.Advertise == "" {
		return false
	}
	if m.missed.version.Swap(version) != version {
		m.missed.since = time.Now()
		m.fleet.checkInSoon()
	}
	return time.Since(m.missed.since) < offerFor
}

// awaitsSaving reports whether a version is needed for changes that have yet to be saved.
func (m *Mirror) awaitsSaving(version uint64) bool {
	for epoch := trust.Epoch(version); epoch < m.board.Chain().Latest().Epoch(); epoch++ {
		if missed, found := m.unsavedOf(epoch); found && (version == missed.Base.Version || m.isPartOf(missed, version)) {
			return true
		}
	}
	return false
}

// isPartOf reports whether a version is one of those that were missed.
func (m *Mirror) isPartOf(missed dropped.History, version uint64) bool {
	return m.board.Chain().Latest().Before(missed.Head.Version) < version && version <= missed.Head.Version
}

// unsavedOf returns the versions of an epoch that a recovery missed, unless they have been saved.
func (m *Mirror) unsavedOf(epoch uint64) (missed dropped.History, found bool) {
	s := m.board.State()
	last := m.store.VersionsBefore(recovered.FirstOf(epoch+1), 1)
	if len(last) == 0 || trust.Epoch(last[0].Version) != epoch {
		return missed, false
	}
	if _, err := s.Chain.OpenRoot(last[0].Note); !errors.Is(err, trust.ErrAbandoned) {
		return missed, false
	}
	var unsavedFrom uint64
	_ = loadMeta(m.store, missedKey, &unsavedFrom) // or they are saved again
	if epoch < unsavedFrom || !recovered.MayBeWanted(epoch, s.Chain.Latest(), s.Checkpoint) {
		return missed, false
	}
	missed.Head = last[0]
	missed.Base, _ = m.store.Newest()
	kept := s.Chain.Latest().Before(missed.Head.Version)
	if base := m.store.VersionsBefore(kept+1, 1); len(base) > 0 && base[0].Version == kept {
		missed.Base, missed.Exact = base[0], true
	}
	return missed, true
}

func (m *Mirror) writeMissed(ctx context.Context, missed dropped.History) error {
	from := dropped.Source{Objects: m.store, Nodes: m.store.Nodes(), TakenDown: takedown.Of(m.board.State().Takedowns.Orders).Covers, SkipDamaged: true}
	for _, version := range slices.Backward(m.store.VersionNumbers()) {
		if version == missed.Head.Version || !m.isPartOf(missed, version) {
			continue
		}
		if root, release, err := m.store.Acquire(version); err == nil { // or it has just been freed for room
			defer release()
			from.Earlier = append(from.Earlier, root.Tree)
		}
	}
	for _, root := range []trust.SignedRoot{missed.Base, missed.Head} {
		_, release, err := m.store.Acquire(root.Version)
		if err != nil {
			return err
		}
		defer release()
	}
	dropped.RemoveUnfinished(m.config.Data)
	if err := m.checkRoomFor(ctx, missed, from); err != nil {
		return err
	}
	file := filepath.Join(m.config.Data, missed.FileName())
	damageList := file + dropped.DamagedSuffix
	_, err := os.Stat(damageList)
	triedBefore := err == nil
	skipped, err := missed.Save(ctx, from, file)
	if err != nil {
		return err
	}
	m.log.Warn("the origin was recovered without a version that this mirror has: give its changes to the origin's admin, and then delete them",
		"version", missed.Head.Version, "changes", file, "list", file+missed.ListSuffix(), "damaged_files", skipped)
	if skipped > 0 && !triedBefore { // the damage may pass, or be repaired
		return fmt.Errorf("the paths in %s can't be read, and will be tried once more", damageList)
	}
	return nil
}

// checkRoomFor lets a tar take no more than half of the room that is left.
func (m *Mirror) checkRoomFor(ctx context.Context, missed dropped.History, from dropped.Source) error {
	size, err := missed.Size(ctx, from)
	if err != nil {
		return err
	}
	if 2*size > m.store.Room() {
		return fail.As(store.ErrFull, "that needs %v free, on the disk and under any disk limit", units.Bytes(2*size))
	}
	return nil
}
