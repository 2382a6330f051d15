// Package backup keeps a copy of a running origin in a folder, from which it can be recovered.
//
// The copy is an ordinary store, so transfers, clean-up, takedowns and checks are those of any
// node. A run opens it through an overlay, and its changes become new files when it ends. Invariants:
//   - No file changes once it is written, but for the head, which is written last.
//   - The head names a store that has the newest version whole, and has erased what is taken down.
//   - A backup is never replaced by an origin that has lost some of it.
//   - A stage or the record stays as it was until its next state has been fetched whole.
//   - It holds no key.
package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// Options configures an [Update].
type Options struct {
	Repo   config.Repo
	Origin *control.Client
	// Timeout is how long to go on while no object arrives.
	Timeout time.Duration
	// Repair hashes everything first, so that what is damaged is fetched again.
	Repair bool
	Logger *slog.Logger
	// Progress, unless nil, is kept up to date.
	Progress *Progress
}

// Progress says how far an [Update] has come. It is safe for concurrent use.
type Progress struct {
	fetched atomic.Uint64 // the sizes of the files' chunks that have arrived
	head    atomic.Uint64 // the size of the newest version, if the backup had none
}

func (p *Progress) String() string {
	fetched := fmt.Sprint(units.Bytes(p.fetched.Load()), " fetched")
	if head := p.head.Load(); head > 0 {
		return fmt.Sprintf("%s; the newest version has %v", fetched, units.Bytes(head))
	}
	return fetched
}

// logEvery is how often a long run logs its progress.
const logEvery = time.Minute

// Update brings the backup in dir up to date, making it if need be, and returns its newest version.
// If that version can't be had, the backup stays as it was, and the next run keeps this one's progress.
func Update(ctx context.Context, dir string, o Options) (version uint64, err error) {
	if err := prepareFolder(dir); err != nil {
		return 0, err
	}
	lock := flock.New(filepath.Join(dir, lockName))
	if err := take(lock.TryLock, dir); err != nil {
		return 0, err
	}
	defer lock.Close()
	f, err := readFolder(dir)
	if err != nil {
		return 0, err
	}
	if err := f.finishCommit(); err != nil {
		return 0, err
	}
	s, err := f.openStore(f.workDir(), o.Logger)
	if err != nil {
		return 0, err
	}
	next, err := newCopier(s, f.contents, o).run(ctx)
	lacks := lacking(s, next)
	if err := errors.Join(err, s.Close()); err != nil {
		return 0, fmt.Errorf("the backup was not updated: %w", err)
	}
	if err := f.commit(next); err != nil {
		return 0, err
	}
	if len(lacks) > 0 {
		return 0, fail.As(fail.ErrUnavailable, "the backup has version %d, but no origin node gave all of %d other trees, such as %v", next.Version, len(lacks), lacks[0])
	}
	return next.Version, nil
}

// prepareFolder makes dir, and refuses one that holds anything but a backup, since a run deletes files that it doesn't know.
func prepareFolder(dir string) error {
	if Exists(dir) {
		return nil
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	first := folder{dir: dir}
	_, err = os.Stat(filepath.Join(first.workDir(), nextName))
	committing := err == nil
	allowed := []string{lockName, filepath.Base(first.workDir()), "lost+found"}
	for _, entry := range entries {
		name := entry.Name()
		if !committing && !slices.Contains(allowed, name) && !strings.HasPrefix(name, ".") {
			return fail.As(fail.ErrUsage, "%q has %q and no %s, so it is not a backup: give a new or empty folder", dir, name, headName)
		}
	}
	return nil
}

func take(tryLock func() (bool, error), dir string) error {
	locked, err := tryLock()
	if err != nil {
		return err
	}
	if !locked {
		return fmt.Errorf("another slipway is using the backup in %q", dir)
	}
	return nil
}

// openStore opens the backup's store, with every change going to the folder work.
func (f *folder) openStore(work string, log *slog.Logger) (*store.Store, error) {
	if err := f.checkPermitted(); err != nil {
		return nil, err
	}
	if err := durable.MkdirPrivate(work); err != nil { // it gets the stages
		return nil, err
	}
	s, err := store.Open(work, store.Options{
		FS: f.overlay(work), Logger: log, MemoryBudget: 128 << 20, NoReserve: true,
		TakesUploads: true, // a run that was killed leaves objects that no tree may come to list
	})
	if err != nil {
		return nil, err
	}
	// Sound objects would otherwise pass for missing.
	if err := s.MendIndex(context.Background()); err != nil {
		return nil, errors.Join(fmt.Errorf("check the backup's index: %w", err), s.Close())
	}
	return s, nil
}
