package mirror

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/takedown"
	"github.com/harborline/slipway/internal/trust"
)

// A recovery can't ask a mirror that it doesn't know of. So a mirror that finds
// itself with versions that the last recovery missed saves their changes before they expire.

// missedKey holds the last epoch for which that has been seen to, in the store's metadata.
const missedKey = "missed-by-recovery"

func (m *Mirror) keepSavingMissed(ctx context.Context) {
	for wait := time.Duration(0); delay.For(ctx, wait); {
		wait = 5 * time.Second
		if !m.trySavingMissed(ctx) {
			wait = 10 * time.Minute
		}
	}
}

func (m *Mirror) trySavingMissed(ctx context.Context) (done bool) {
	err := m.saveMissed(ctx)
	if err != nil && ctx.Err() == nil {
		m.log.Error("can't save the versions that the origin's recovery missed", "cause", err)
	}
	return err == nil
}

func (m *Mirror) saveMissed(ctx context.Context) error {
	epoch := trust.Epoch(m.version())
	if !m.board.State().Checkpoint.WantsMissed(epoch) {
		return nil
	}
	var seenTo uint64
	if err := loadMeta(m.store, missedKey, &seenTo); err != nil {
		return err
	}
	if seenTo >= epoch {
		return nil
	}
	if missed, found := m.missedBy(epoch); found {
		file := filepath.Join(m.config.Data, missed.FileName())
		if err := m.writeMissed(ctx, missed, file); err != nil {
			return fmt.Errorf("version %d: %w", missed.Head.Version, err)
		}
		m.log.Warn("the origin was recovered without a version that this mirror has: give its changes to the origin's admin, and then delete them",
			"version", missed.Head.Version, "changes", file, "list", file+missed.ListSuffix())
	}
	return saveMeta(m.store, missedKey, epoch)
}

// missedBy returns the versions that the recovery which began an epoch went on without.
func (m *Mirror) missedBy(epoch uint64) (missed dropped.History, found bool) {
	keys := m.board.Chain()
	last := m.store.VersionsBefore(epoch*trust.EpochSize+1, 1)
	if len(last) == 0 || trust.Epoch(last[0].Version) != epoch-1 {
		return missed, false
	}
	if _, err := keys.OpenRoot(last[0].Note); !errors.Is(err, trust.ErrAbandoned) {
		return missed, false
	}
	missed.Head = last[0]
	missed.Base, _ = m.store.Newest()
	kept := keys.Latest().Before(missed.Head.Version)
	if base := m.store.VersionsBefore(kept+1, 1); len(base) > 0 && base[0].Version == kept {
		missed.Base, missed.Exact = base[0], true
	}
	return missed, true
}

// writeMissed takes no more than half of the room that is left.
func (m *Mirror) writeMissed(ctx context.Context, missed dropped.History, file string) error {
	for _, root := range []trust.SignedRoot{missed.Base, missed.Head} {
		_, release, err := m.store.Acquire(root.Version)
		if err != nil {
			return err
		}
		defer release()
	}
	const perEntry = 2 << 10
	room := m.store.Room() / 2
	for c, err := range manifest.Diff(ctx, m.store.Nodes(), missed.Base.Tree, missed.Head.Tree) {
		if err != nil {
			return err
		}
		if room -= perEntry; c.New.Kind == manifest.File {
			room -= int64(c.New.Size)
		}
	}
	if room < 0 {
		return store.ErrFull
	}
	return missed.Save(ctx, m.store, takedown.Of(m.board.State().Takedowns.Orders).Covers, file)
}
