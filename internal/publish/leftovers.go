package publish

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// A [WhenSpread] names its stage by its changes, so a rerun with other changes would never meet the stage of a run that
// was killed. Each run therefore leaves an empty file with that name in the state folder, which it locks while it lives.

// notesDir is shared by the runs of one folder and prefix.
func (w *WhenSpread) notesDir() string {
	p := w.Publisher
	return filepath.Join(p.StateDir, "spreading", workcopy.ShortHash(p.Repo.RootKey+"\x00"+p.treeName+"\x00"+string(p.Request.Scope)))
}

func (w *WhenSpread) noteStage(stage string) error {
	dir := w.notesDir()
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	w.note = flock.New(filepath.Join(dir, stage))
	if err := w.note.RLock(); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}

func (w *WhenSpread) unlockNote() {
	if w.note != nil {
		_ = w.note.Close() // the lock ends with the process in any case
	}
}

// DropStages follows a run that has succeeded. It drops its stage, and those of earlier runs.
func (w *WhenSpread) DropStages(ctx context.Context) {
	dir := w.notesDir()
	notes, _ := os.ReadDir(dir) // the next run tries again
	for _, note := range notes {
		lock := flock.New(filepath.Join(dir, note.Name()))
		if abandoned, _ := lock.TryLock(); !abandoned {
			continue
		}
		if w.dropLeftover(ctx, note.Name()) {
			_ = os.Remove(lock.Path()) // likewise
		} else {
			w.warnOfStage(note.Name())
		}
		_ = lock.Close()
	}
}

// dropLeftover reports whether a stage is gone. It leaves one whose source is no folder, since that may be another job's.
func (w *WhenSpread) dropLeftover(ctx context.Context, name string) bool {
	stage, err := w.Stages.Find(ctx, name)
	if err != nil {
		return errors.Is(err, fail.ErrNotFound)
	}
	isOwn := (w.note != nil && name == filepath.Base(w.note.Path())) || w.Publisher.treeName != ""
	return isOwn && w.Stages.Drop(ctx, stage) == nil
}

func (w *WhenSpread) warnOfStage(name string) {
	w.Publisher.Logger.Warn("a stage may remain; if it is of no more use, run slipway stage drop", "stage", name)
}
