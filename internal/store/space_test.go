package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testfs"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// fill publishes under one lease until the store refuses, and returns the trees
// that it took and the one that it did not.
func fill(t fataler, s *Store) (taken []*tree, refused *tree) {
	for n := 1; ; n++ {
		tr := release(t, n)
		err := s.Lease("sync")
		if err == nil {
			err = putAll(s, tr)
		}
		if err == nil {
			err = s.Commit(rootOf(t, uint64(n), tr.id))
		}
		if err != nil {
			wantErr(t, err, ErrFull)
			return taken, tr
		}
		check(t, s.Release("sync"))
		taken = append(taken, tr)
	}
}

func TestFullStoreServesAndRecovers(t *testing.T) {
	t.Parallel()
	const room = 1 << 20
	for name, limit := range map[string]func(*faultFS, *setup){
		"disk":  func(fs *faultFS, _ *setup) { fs.capacity = room },
		"limit": func(_ *faultFS, o *setup) { o.DiskLimit = room },
	} {
		for _, restart := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				fs := plainFS()
				o := setup{Options{FS: testfs.Wrap(fs)}, 64 << 10}
				limit(fs, &o)
				s := open(t, o)
				taken, refused := fill(t, s)
				if fs.capacity > 0 {
					fs.capacity = fs.used("/") // another program takes the last bytes
				}
				if restart {
					kill(s)
					s = open(t, o)
					wantErr(t, putAll(s, build(t, files{"big": noise(0, room/4)})), ErrFull)
				}
				defer kill(s)
				for _, tr := range taken {
					wantReadable(t, s, tr)
				}
				if !s.Stats().Full {
					t.Fatal("Stats does not say that the store is full")
				}

				// Expiring every other version leaves no pack empty, and the lease is still open.
				var kept []*tree
				for i, tr := range taken {
					if i%2 == 0 {
						check(t, s.Expire(uint64(i+1)))
					} else {
						kept = append(kept, tr)
					}
				}
				check(t, s.Collect(ctx))
				publish(t, s, uint64(len(taken)+1), refused)
				check(t, errors.Join(s.Release("sync"), s.Collect(ctx)))
				wantOnly(t, s, append(kept, refused)...)
			})
		}
	}
}

func TestDeadPacksGoWithNoRoomForACheckpoint(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	s, kept := open(t, roomy(fs)), release(t, 1)
	defer kill(s)
	publish(t, s, 1, kept)
	publish(t, s, 2, build(t, files{"big": noise(1, 100_000), "bigger": noise(2, 200_000)}))
	check(t, errors.Join(s.Expire(2), fs.Remove("/data/store/reserve")))
	fs.capacity = fs.used("/")
	check(t, s.Collect(ctx))
	if used := fs.used("/"); used > 50_000 {
		t.Fatalf("%d bytes are still in use", used)
	}
	wantOnly(t, s, kept)
}

// With tiny objects the index is much of the store, and every deletion adds to it.
func TestFullDiskKeepsItsCapacity(t *testing.T) {
	t.Parallel()
	fs := &faultFS{Crashable: testfs.Crashable{MemFS: vfs.NewMem()}, capacity: 400 << 10}
	s := open(t, setup{Options{FS: testfs.Wrap(fs)}, 32 << 10})
	defer kill(s)
	var held []int64 // each time that it was full
	for n := 1; len(held) < 10; n++ {
		content := files{}
		for i := range 40 {
			content[fmt.Sprint(i)] = noise(n*100+i, 200)
		}
		tr := build(t, content)
		if err := putAll(s, tr); err != nil {
			wantErr(t, err, ErrFull)
			held = append(held, s.Stats().Objects)
			for i, v := range s.Versions() {
				if i%3 == 0 {
					check(t, s.Expire(v.Version))
				}
			}
			check(t, s.Collect(ctx))
		}
		publish(t, s, uint64(n), tr)
	}
	if slices.Min(held) < held[0]*2/3 {
		t.Fatalf("the disk was full at these numbers of objects: %v", held)
	}
}

// Another program takes every byte as soon as it is free, the reserve included.
func TestVersionsExpireOnADiskThatAnotherProgramKeepsFull(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	o := setup{Options{FS: testfs.Wrap(fs)}, 64 << 10}
	s := open(t, o)
	kept := release(t, 1)
	publish(t, s, 1, build(t, files{"big": noise(1, 100_000), "bigger": noise(2, 200_000)}))
	publish(t, s, 2, kept)
	check(t, fs.Remove("/data/store/reserve"))
	fs.capacity = fs.used("/")
	fs.onWrites(func(string, string) error {
		fs.capacity = min(fs.capacity, fs.used("/"))
		return nil
	})
	for i := range 200 { // as a mirror counts time
		check(t, s.SetMeta("ledger", noise(i, 500)))
		if i%50 == 0 {
			kill(s)
			s = open(t, o)
		}
	}
	defer kill(s)
	check(t, s.Expire(1))
	_ = s.Collect(ctx) // it has no room for a checkpoint
	if used := fs.used("/data/store/packs"); used > 150_000 {
		t.Fatalf("the packs still take %d bytes", used)
	}
	wantReadable(t, s, kept)
}

func TestAnExpiredVersionCountsAsKeptUntilItsSpaceIsBack(t *testing.T) {
	fs := plainFS()
	s := open(t, roomy(fs))
	defer kill(s)
	publish(t, s, 1, build(t, files{"big": noise(1, 100_000), "bigger": noise(2, 200_000)}))
	publish(t, s, 2, release(t, 1))
	check(t, s.Expire(1))
	if _, _, err := s.Acquire(1); !errors.Is(err, fail.ErrExpired) {
		t.Errorf("reading the expired version gave %v", err)
	}
	if kept := s.Kept(); kept != (Kept{Oldest: 1, Count: 2, Freeing: 1}) {
		t.Errorf("before the collection: %+v", kept)
	}
	check(t, s.Collect(t.Context()))
	used := fs.used("/data/store/packs")
	if kept := s.Kept(); kept != (Kept{Oldest: 2, Count: 1}) || used > 50_000 {
		t.Errorf("after the collection: %+v in %d bytes", kept, used)
	}
}

func TestAnExpiryIsCollectedWithNoDelay(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		fs := plainFS()
		s := open(t, roomy(fs))
		defer kill(s)
		publish(t, s, 1, build(t, files{"big": noise(1, 100_000), "bigger": noise(2, 200_000)}))
		publish(t, s, 2, release(t, 1))
		go s.Maintain(t.Context()) //nolint:errcheck // it returns nil
		synctest.Wait()
		check(t, s.Expire(1))
		synctest.Wait() // which lets no time pass
		versions := s.VersionNumbers()
		if used := fs.used("/data/store/packs"); !slices.Equal(versions, []uint64{2}) || used > 50_000 {
			t.Errorf("versions %v take %d bytes", versions, used)
		}
	})
}
