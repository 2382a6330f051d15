package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// recountLog counts the full recounts that a store logs.
type recountLog struct{ atomic.Int64 }

func (l *recountLog) Write(line []byte) (int, error) {
	l.Add(int64(bytes.Count(line, []byte("counting the store's references again"))))
	return len(line), nil
}

// awaitingRestore returns a store whose version 1 has lost the banned files, with their bytes put again.
func awaitingRestore(t *testing.T, b banned, fs vfs.FS, takesUploads bool) (*Store, setup, *recountLog) {
	options, log := roomy(fs), &recountLog{}
	options.Logger, options.TakesUploads = slog.New(slog.NewTextHandler(log, nil)), takesUploads
	s := open(t, options)
	publish(t, s, 1, b.tree)
	check(t, errors.Join(s.MarkDisclosed(), s.Withdraw(b.orders), s.Erase(ctx)))
	var restored []trust.Order
	for _, order := range b.orders {
		order.Lifted = true
		restored = append(restored, order.AsRestored())
	}
	check(t, errors.Join(s.Withdraw(restored), s.Lease("restore"), putAll(s, b.tree)))
	return s, options, log
}

func TestAFileIsRestoredWithNoRecount(t *testing.T) {
	t.Parallel()
	b := newBanned(t)
	s, options, log := awaitingRestore(t, b, vfs.NewMem(), true)
	check(t, errors.Join(s.Restore(b.orders[0].File), s.Restore(b.orders[1].File), s.Release("restore")))
	for range 2 {
		check(t, errors.Join(s.Erase(ctx), s.Collect(ctx)))
		wantReadable(t, s, b.tree)
		wantSound(t, s)
		for _, o := range b.tree.objects {
			if !s.IsPublic(o.ID) {
				t.Fatalf("object %s of version 1 is private", o.ID)
			}
		}
		kill(s)
		s = open(t, options)
	}
	defer kill(s)
	if log.Load() > 0 || len(s.WantedBack()) > 0 {
		t.Errorf("there were %d recounts, and %d files are still wanted", log.Load(), len(s.WantedBack()))
	}
	check(t, errors.Join(s.Expire(1), s.Collect(ctx)))
	wantOnly(t, s)
}

func TestVersionsThatAreCommittedDuringARestoreCountTheFile(t *testing.T) {
	t.Parallel()
	b := newBanned(t)
	// Folder a needs the large file's list as another file's bytes, and so counts that already.
	list := b.tree.byID[b.orders[0].Objects[0]].Plain
	var restoring atomic.Pointer[Store]
	var last *tree
	version := uint64(1)
	commitAtEachRead := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, ".pack") {
			return nil
		}
		s := restoring.Swap(nil)
		if s == nil {
			return nil
		}
		defer restoring.Store(s)
		if s.restoration != nil {
			version++
			last = build(t, files{"a/large": b.large, "a/list": list, fmt.Sprint("b/", version): b.large})
			publish(t, s, version, last)
		}
		return nil
	})
	s, _, log := awaitingRestore(t, b, errorfs.Wrap(vfs.NewMem(), commitAtEachRead), false) // so only the restore reads
	defer kill(s)
	restoring.Store(s)
	check(t, s.Restore(b.orders[0].File))
	restoring.Store(nil)
	if last == nil || log.Load() > 0 {
		t.Fatalf("nothing was committed meanwhile, or there were recounts: %d", log.Load())
	}
	wantSound(t, s)
	check(t, errors.Join(s.Release("restore"), s.Expire(1), s.Collect(ctx)))
	wantReadable(t, s, last)
}

func TestACrashBeforeARestoreIsInTheCatalogWithdrawsTheFileAgain(t *testing.T) {
	t.Parallel()
	b := newBanned(t)
	s, options, log := awaitingRestore(t, b, vfs.NewMem(), true)
	before := s.withdrawals()
	check(t, errors.Join(s.Restore(b.orders[0].File), s.saveWithdrawals(before)))
	kill(s)
	s = open(t, options)
	defer kill(s)
	wantSound(t, s)
	check(t, errors.Join(putAll(s, b.tree), s.Restore(b.orders[0].File), s.Restore(b.orders[1].File), s.Release("restore"), s.Erase(ctx), s.Collect(ctx)))
	wantReadable(t, s, b.tree)
	wantSound(t, s)
	if log.Load() > 0 {
		t.Errorf("there were %d recounts", log.Load())
	}
}

func TestARestoreWhoseEntriesPointToAnUnnamedListRecounts(t *testing.T) {
	t.Parallel()
	b := newBanned(t)
	other := build(t, files{"f": noise(9, 1<<20)})
	b.orders[0].Objects = []object.ID{orderAgainst(t, noise(9, 1<<20)).Objects[0]}
	s, _, log := awaitingRestore(t, b, vfs.NewMem(), true)
	defer kill(s)
	check(t, errors.Join(putAll(s, other), s.Restore(b.orders[0].File), s.Restore(b.orders[1].File)))
	if log.Load() != 1 {
		t.Errorf("there were %d recounts", log.Load())
	}
	wantReadable(t, s, b.tree)
	wantSound(t, s)
}
