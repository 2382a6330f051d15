package store

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// The partial recount stops at its first read. Meanwhile a file that contains the withdrawn one is
// published, and another order comes.
func TestWritersDoNotWaitForAPartialRecount(t *testing.T) {
	t.Parallel()
	outer, inner := nested(t)
	fs, other := plainFS(), noise(1, 3000)
	s := open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize}) // closing a pack waits for its reads
	defer kill(s)
	publish(t, s, 1, build(t, files{"banned": inner, "other": other}))
	orders := []trust.Order{orderAgainst(t, inner), orderAgainst(t, other)}
	check(t, s.Withdraw(orders[:1]))

	var stopped atomic.Bool
	reached, resume := make(chan struct{}), make(chan struct{})
	fs.setHook(func(op, name string) error {
		if op == "read" && strings.HasSuffix(name, ".pack") && stopped.CompareAndSwap(false, true) {
			close(reached)
			<-resume
		}
		return nil
	})
	var erasing sync.WaitGroup
	var err error
	erasing.Go(func() { err = s.Erase(ctx) })
	<-reached
	written := errors.Join(s.Commit(rootOf(t, 2, putLater(t, s, "outer", outer))), s.Withdraw(orders))
	close(resume)
	erasing.Wait()
	check(t, errors.Join(written, err, s.Erase(ctx)))
	if packsHold(t, s, other) {
		t.Fatal("a pack still holds withdrawn bytes")
	}
	wantSound(t, s)
}

func TestARottenChunkListCostsOnlyItsFileAfterATakedown(t *testing.T) {
	t.Parallel()
	outer, inner := nested(t)
	for name, banned := range map[string][]byte{"unrelated": noise(1, 3000), "one of its chunks": inner} {
		t.Run(name, func(t *testing.T) {
			s, tr := open(t, roomy(vfs.NewMem())), build(t, files{"banned": banned, "outer": outer})
			defer kill(s)
			publish(t, s, 1, tr)
			list := orderAgainst(t, outer).Objects[0]
			corrupt(t, s, list)
			_, err := s.Get(ctx, list)
			wantErr(t, err, fail.ErrCorrupt)

			check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, banned)}), s.Erase(ctx), s.Collect(ctx)))
			_, _, err = s.AcquireWhole(1)
			check(t, err)
			if packsHold(t, s, banned) {
				t.Fatal("a pack still holds withdrawn bytes")
			}
			heal(t, s, tr)
			wantSound(t, s)
		})
	}
}

func TestTakingDownACopyOfANodeSparesWhatARottenFolderNeedsBeneathIt(t *testing.T) {
	t.Parallel()
	tr := build(t, files{"a/b/large": noise(7, 300_000)})
	nodes := tr.nodes()
	top := nodes[len(nodes)-1]
	for _, copied := range nodes[:len(nodes)-1] {
		s := open(t, roomy(vfs.NewMem()))
		defer kill(s)
		publish(t, s, 1, tr)
		corrupt(t, s, top)
		_, err := s.Get(ctx, top)
		wantErr(t, err, fail.ErrCorrupt)

		check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, tr.byID[copied].Plain)}), s.Erase(ctx), s.Collect(ctx), s.Collect(ctx)))
		for _, o := range tr.objects {
			if o.ID != top && !s.Holds(o.ID) {
				t.Errorf("with %s taken down, %s is lost", copied, o.ID)
			}
		}
		heal(t, s, tr)
		wantReadable(t, s, tr)
		wantSound(t, s)
	}
}

// measuredFS says how much room it has.
type measuredFS struct{ *faultFS }

func (fs measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.capacity == 0 {
		return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(0, fs.capacity-fs.used("/")))}, nil
}

// The index is most of this store, and the disk has no room but the reserve.
func TestAFullDiskRecoversFromATakedownOrARecount(t *testing.T) {
	t.Parallel()
	small, banned, big := files{}, noise(1, 3000), noise(2, 1<<20)
	for i := range 4000 {
		small[fmt.Sprint(i/100, "/", i)] = fmt.Append(nil, i)
	}
	small["banned"] = banned
	kept := build(t, small)
	for name, event := range map[string]func(*Store) error{
		"takedown": func(s *Store) error { return s.Withdraw([]trust.Order{orderAgainst(t, banned)}) },
		"recount": func(s *Store) error {
			s.distrustCounts()
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := plainFS()
			s := open(t, setup{Options{FS: testfs.Wrap(measuredFS{fs}), MemoryBudget: 256 << 10}, 8 << 10})
			defer kill(s)
			publish(t, s, 1, build(t, files{"big": big}))
			publish(t, s, 2, kept)
			s.background.Wait()
			check(t, errors.Join(s.checkpoint(), s.index.MergeAll(), s.Collect(ctx)))
			fs.capacity = fs.used("/")

			before := s.index.Size()
			check(t, errors.Join(event(s), s.Collect(ctx), s.checkpoint()))
			if after := s.index.Size(); after > before*9/8 {
				t.Fatalf("the index has gone from %d bytes to %d, which leaves no room to merge it", before, after)
			}
			check(t, s.Expire(1))
			check(t, errors.Join(s.Collect(ctx), s.Erase(ctx), s.Put(object.New(noise(3, 100_000))), s.checkpoint()))
			wantSound(t, s)
		})
	}
}
