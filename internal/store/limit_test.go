package store

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

func TestCleanUpStaysWithinTheDiskLimit(t *testing.T) {
	t.Parallel()
	const limit = 8 << 20
	fs := plainFS()
	s := open(t, setup{Options{FS: testfs.Wrap(fs), DiskLimit: limit}, 1 << 20})
	defer kill(s)
	all, most := files{}, files{}
	for i := range 500 {
		name := fmt.Sprintf("%03d", i)
		all[name] = noise(i, 10_000)
		if i%5 > 0 {
			most[name] = all[name]
		}
	}
	publish(t, s, 1, build(t, all))
	publish(t, s, 2, build(t, most))
	check(t, s.Lease("filler"))
	var err error
	for i := 1000; err == nil; i++ {
		err = s.Put(object.New(noise(i, 10_000)))
	}
	wantErr(t, err, ErrFull)

	before := s.Stats().DiskBytes
	var peak int64
	fs.onWrites(func(string, string) error {
		peak = max(peak, fs.used("/"))
		return nil
	})
	check(t, errors.Join(s.Expire(1), s.Collect(ctx)))
	if after := s.Stats().DiskBytes; peak > limit || after > before-500_000 {
		t.Fatalf("clean-up took the store from %d bytes to %d, by way of %d on the disk", before, after, peak)
	}
}

func TestFreeingManySmallFilesStaysWithinTheDiskLimit(t *testing.T) {
	t.Parallel()
	const limit = 12 << 20
	fs := plainFS()
	s := open(t, setup{Options{FS: testfs.Wrap(fs), DiskLimit: limit}, 1 << 20})
	defer kill(s)
	many := files{}
	for i := range 25_000 {
		many[fmt.Sprintf("%05d", i)] = noise(i, 100)
	}
	publish(t, s, 1, build(t, many))
	publish(t, s, 2, build(t, files{"other": noise(0, 10)}))
	check(t, errors.Join(s.checkpoint(), s.Lease("filler")))
	var err error
	for i := 100_000; err == nil; i++ {
		err = s.Put(object.New(noise(i, 10_000)))
	}
	wantErr(t, err, ErrFull)

	var peak int64
	fs.onWrites(func(string, string) error {
		peak = max(peak, fs.used("/"))
		return nil
	})
	check(t, errors.Join(s.Expire(1), s.Collect(ctx)))
	if peak > limit {
		t.Errorf("clean-up took the store to %d bytes", peak)
	}
}

// On such a file system every write needs a free block, and another program takes each that is freed.
func TestAVersionExpiresOnAFullDiskThatCopiesOnWrite(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s := open(t, roomy(fs))
	defer kill(s)
	publish(t, s, 1, release(t, 1))
	publish(t, s, 2, release(t, 9))
	fs.onWrites(func(op, _ string) error {
		if op == "write" {
			return syscall.ENOSPC
		}
		return nil
	})
	err := s.Expire(1)
	if err != nil {
		wantErr(t, err, ErrFull)
	}
	wantReadable(t, s, release(t, 9))
	testbug.Known(t, "114-full-disks", err)
}

func TestAStoreClosesOnAFullDiskAndKeepsWhatItPromised(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s := open(t, roomy(fs))
	publish(t, s, 1, release(t, 1))
	fs.onWrites(func(string, string) error { return syscall.ENOSPC })
	check(t, s.Close())

	fs.onWrites(func(string, string) error { return nil })
	s = open(t, roomy(fs))
	defer kill(s)
	wantReadable(t, s, release(t, 1))
}

func TestCleanUpRefillsTheReserveOnlyWithinTheDiskLimit(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s := open(t, setup{Options{FS: testfs.Wrap(fs)}, 1 << 20})
	defer kill(s)
	publish(t, s, 1, build(t, files{"file": noise(0, 1<<20)}))
	check(t, errors.Join(s.checkpoint(), s.reserve.Release()))
	limit := fs.used("/") + s.reserveNeed()/2
	s.SetDiskLimit(units.Bytes(limit))
	check(t, s.Collect(ctx))
	if used := fs.used("/"); used > limit {
		t.Errorf("clean-up took the store to %d bytes of %d", used, limit)
	}
}

func TestWritersThatWaitForTheDiskShareTheRoomUnderItsLimit(t *testing.T) {
	t.Parallel()
	const limit = 3 << 20
	fs := plainFS()
	s := open(t, setup{Options{FS: testfs.Wrap(fs), DiskLimit: limit}, 1 << 20})
	defer kill(s)
	check(t, errors.Join(s.Lease("writers"), s.Put(object.New(noise(0, 10)))))
	fs.onWrites(func(string, string) error {
		time.Sleep(10 * time.Millisecond)
		return nil
	})
	var writers sync.WaitGroup
	for i := range 100 {
		writers.Go(func() { _ = s.Put(object.New(noise(i, 60_000))) }) // most find no room
	}
	writers.Wait()
	if used := fs.used("/"); used > limit {
		t.Errorf("the writers took the store to %d bytes", used)
	}
}
