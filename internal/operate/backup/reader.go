package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/store"
)

// A Reader reads a backup, which may be on a read-only disk. It is a [recovery.Source].
type Reader struct {
	folder *folder
	store  *store.Store
	lock   *flock.Flock
	work   string // a temporary folder, which takes the store's writes
}

// Open opens the backup in dir, and keeps [Update] out until Close.
func Open(dir string, log *slog.Logger) (_ *Reader, err error) {
	if !Exists(dir) {
		return nil, fail.As(fail.ErrUsage, "%q is not a finished backup: it has no %s", dir, headName)
	}
	r := &Reader{lock: flock.New(filepath.Join(dir, lockName), flock.SetFlag(os.O_RDONLY))}
	if err := r.open(dir, log); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Reader) open(dir string, log *slog.Logger) (err error) {
	// A copy may have no lock file, and then no run is using it.
	if err := take(r.lock.TryRLock, dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if r.folder, err = readFolder(dir); err != nil {
		return err
	}
	if r.work, err = os.MkdirTemp("", "slipway-backup-"); err != nil {
		return err
	}
	r.store, err = r.folder.openStore(r.work, log)
	return err
}

// Close releases the backup.
func (r *Reader) Close() (err error) {
	if r.store != nil {
		err = r.store.Close()
	}
	return errors.Join(err, os.RemoveAll(r.work), r.lock.Close())
}

func (r *Reader) String() string { return fmt.Sprintf("the backup in %q", r.folder.dir) }

// Stats describes the backup's store.
func (r *Reader) Stats() store.Stats { return r.store.Stats() }

// Verify is [store.Store.Verify], and also checks that the store has every ref that the origin had.
func (r *Reader) Verify(ctx context.Context, report func(store.Problem)) error {
	if err := r.store.Verify(ctx, report); err != nil {
		return err
	}
	if lacks := lacking(r.store, r.folder.contents); len(lacks) > 0 {
		return fail.As(fail.ErrCorrupt, "%v lacks %d of the origin's trees, such as %v", r, len(lacks), lacks[0])
	}
	return nil
}

// Holdings returns the backup's signed notes, and the state that no checkpoint has.
func (r *Reader) Holdings(context.Context) (recovery.Holdings, error) {
	origin := r.folder.contents.Origin
	held := recovery.Holdings{KeyLists: origin.KeyLists, Checkpoint: origin.Checkpoint, Mirrors: origin.Mirrors, Earlier: r.folder.contents.Earlier, Fleet: origin.Fleet}
	for _, root := range r.store.Versions() {
		held.Roots = append(held.Roots, root.Note)
	}
	numbers := r.store.VersionNumbers()
	if saved := r.folder.contents; len(saved.Root) > 0 && !slices.Contains(numbers, saved.Version) {
		held.Roots, numbers = append(held.Roots, saved.Root), append(numbers, saved.Version)
	}
	for _, version := range origin.Versions {
		if _, found := slices.BinarySearch(numbers, version); !found {
			held.Rootless = append(held.Rootless, version)
		}
	}
	err := json.Unmarshal(origin.Unmirrored, &held.Unmirrored)
	if held.Unmirrored != nil {
		r.folder.contents.Pruned.apply(&held.Unmirrored.Record)
	}
	return held, err
}

// Objects gives each object as it is stored. One that can't be read is missing.
func (r *Reader) Objects(ctx context.Context, ids []object.ID, _ time.Duration, each func(object.Record) error) error {
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	for _, id := range ids {
		if err := ctx.Err(); err != nil {
			return err
		}
		record, err := r.store.Record(id, buffer[:])
		if err != nil {
			record = object.Record{ID: id, Codec: object.Missing}
		}
		if err := each(record); err != nil {
			return err
		}
	}
	return nil
}

// Parts refuses, so that objects are asked for whole.
func (r *Reader) Parts(context.Context, object.ID, object.Span, func(object.Part) error) error {
	return fail.ErrNotFound
}
