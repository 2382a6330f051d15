package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// send puts only what the store says that it lacks, as a transfer does.
func send(s *Store, tr *tree, id object.ID, node bool) error {
	have := s.Has
	if node {
		have = s.Whole
	}
	if ok, err := have(id); ok || err != nil {
		return err
	}
	if decoded, err := manifest.Decode(tr.byID[id].Plain); node && err == nil {
		for ref := range decoded.Refs() {
			if err := send(s, tr, ref.ID, ref.Node); err != nil {
				return err
			}
		}
	}
	return s.Put(tr.byID[id])
}

// The collector is paused before each of its reads in turn, while the content
// that it is freeing comes back.
func TestContentReturnsWhileBeingFreed(t *testing.T) {
	t.Parallel()
	old, other := release(t, 1), release(t, 40)
	for _, leased := range []bool{true, false} {
		for pauseAt, paused := 0, true; paused; pauseAt++ {
			t := at{t, fmt.Sprintf("paused at read %d, leased %t", pauseAt, leased)}
			fs := newFaultFS()
			s := open(t, roomy(fs))
			publish(t, s, 1, old)
			publish(t, s, 2, other)
			check(t, s.Expire(1))
			var reads atomic.Int64
			paused = false
			fs.setHook(func(op, _ string) error {
				if op == "read" && reads.Add(1) == int64(pauseAt+1) {
					if paused = true; leased {
						check(t, s.Lease("return"))
					}
					check(t, send(s, old, old.id, true))
				}
				return nil
			})
			check(t, s.Collect(ctx))
			fs.setHook(nil)

			var missing *MissingError
			if err := s.Commit(rootOf(t, 3, old.id)); errors.As(err, &missing) && (!leased || !paused) {
				publish(t, s, 3, old) // without a lease it may be told to send again
			} else {
				check(t, err)
			}
			check(t, errors.Join(s.Release("return"), s.Collect(ctx)))
			wantOnly(t, s, old, other)
			kill(s)
		}
	}
}

func TestFileWithTheBytesOfANode(t *testing.T) {
	t.Parallel()
	inner := build(t, files{"x": []byte("inside")})
	node := inner.byID[inner.id].Plain
	both := build(t, files{"dir/x": []byte("inside"), "file": node})
	fileOnly := build(t, files{"file": node})
	s := open(t, roomy(plainFS()))
	defer kill(s)

	publish(t, s, 1, fileOnly)
	if whole, _ := s.Whole(inner.id); whole {
		t.Fatal("holding a node as a file proves its subtree")
	}
	publish(t, s, 2, both)
	check(t, errors.Join(s.Expire(1), s.Collect(ctx)))
	wantOnly(t, s, both)
	check(t, errors.Join(s.Expire(2), s.Collect(ctx)))
	wantOnly(t, s)
}

func TestFreeingCostsWhatExpired(t *testing.T) {
	t.Parallel()
	reads := func(size int) (count int) {
		content := files{}
		for i := range size {
			content[fmt.Sprintf("%d/%d/%d", i/100, i/10%10, i%10)] = noise(i, 100)
		}
		fs := newFaultFS()
		s := open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize})
		defer kill(s)
		publish(t, s, 1, build(t, content))
		content["0/0/0"] = nil
		publish(t, s, 2, build(t, content))
		check(t, errors.Join(s.Expire(1), s.checkpoint()))
		fs.setHook(func(string, string) error { count++; return nil })
		before := s.Stats().Objects
		check(t, s.Collect(ctx))
		if freed := before - s.Stats().Objects; freed != 4 {
			t.Fatalf("freed %d objects, want a file and three nodes", freed)
		}
		return count
	}
	if small, large := reads(300), reads(3000); large > 2*small {
		t.Fatalf("freeing took %d file operations in a tree, and %d in one ten times the size", small, large)
	}
}

// churn publishes versions of a tree in which a few files change often and most
// seldom, keeps the newest of them, and reports the worst ratio of disk to distinct
// bytes once they have begun to expire, and the bytes of files put.
func churn(t fataler, s *Store, size func() int64, fileCount, fileSize, perVersion, total int) (worst float64, put int64) {
	const retained = 576
	rng := rand.New(rand.NewPCG(2, 2))
	popular := rand.NewZipf(rng, 1.1, 10, uint64(fileCount-1))
	b := &bench{Store: s}
	for version := 1; version <= total; version++ {
		changed := map[int]bool{}
		for version == 1 && len(changed) < fileCount {
			changed[len(changed)] = true
		}
		for len(changed) < perVersion {
			changed[int(popular.Uint64())] = true
		}
		var changes []manifest.Change
		for _, file := range slices.Sorted(maps.Keys(changed)) {
			o := object.New(noise(version*fileCount+file, fileSize/2+rng.IntN(fileSize)))
			check(t, s.Put(o))
			changes, put = append(changes, change(file, o)), put+int64(o.Size)
		}
		b.apply(t, sequence(changes))
		check(t, s.Commit(rootOf(t, b.version, b.tree)))
		if version > retained {
			check(t, errors.Join(s.Expire(uint64(version-retained)), s.Collect(ctx)))
			if version%16 == 0 {
				worst = max(worst, float64(size())/float64(plainBytes(t, s)))
			}
		}
	}
	return worst, put
}

func plainBytes(t fataler, s *Store) (bytes int64) {
	check(t, s.index.Each(func(item index.Item) error { bytes += int64(item.Size); return nil }))
	return bytes
}

func TestDiskLevelsOff(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s := open(t, setup{Options{FS: testfs.Wrap(fs)}, 256 << 10})
	defer kill(s)
	// The catalog's size is fixed, and is large only beside so small a tree.
	size := func() int64 {
		return fs.used("/") - fs.used("/data/store/catalog") - fs.used("/data/store/catalog.spare")
	}
	worst, _ := churn(t, s, size, 1000, 4000, 4, 1600)
	if t.Logf("disk was at most %.2f times the distinct bytes", worst); worst > 1.3 {
		t.Fail()
	}
	check(t, s.Verify(ctx, func(Problem) {}))
	audit(t, s)
}

func TestRestartsLeaveFewPacks(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	for version := 1; version <= 2*maxSmallPacks; version++ {
		s := open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize})
		publish(t, s, uint64(version), build(t, files{"f": noise(version, 10)}))
		check(t, errors.Join(s.Collect(ctx), s.Verify(ctx, func(Problem) {}), s.Close()))
		if packs, runs := storeFiles(t, fs, "packs", ""), storeFiles(t, fs, "index", ".run"); len(packs) > maxSmallPacks || len(runs) > 10 {
			t.Fatalf("after %d runs there are %d packs and %d index runs", version, len(packs), len(runs))
		}
	}
}

func TestReadersAndWritersBesideCleanUp(t *testing.T) {
	t.Parallel()
	const versions = 60
	s := open(t, tiny(plainFS()))
	defer kill(s)
	trees := make([]*tree, versions+1)
	for i := range trees {
		trees[i] = release(t, i%17) // so that content keeps coming back
	}
	var done atomic.Bool
	var writers, others errgroup.Group
	for w := range 2 {
		writers.Go(func() (err error) {
			for n := 1 + w; n <= versions && err == nil; n += 2 {
				lease := fmt.Sprint(w)
				err = errors.Join(s.Lease(lease), send(s, trees[n], trees[n].id, true), s.Commit(rootOf(t, uint64(n), trees[n].id)), s.Release(lease))
				if n > 2 {
					err = errors.Join(err, s.Expire(uint64(n-2)))
				}
			}
			return err
		})
	}
	repeat := func(step func() error) {
		others.Go(func() (err error) {
			for ; err == nil && !done.Load(); runtime.Gosched() {
				err = step()
			}
			return err
		})
	}
	repeat(func() error { return s.Collect(ctx) })
	repeat(func() error { return s.scrub(ctx, unthrottled) })
	repeat(func() error {
		for _, v := range s.Versions() {
			_, release, err := s.Acquire(v.Version)
			if errors.Is(err, fail.ErrExpired) {
				continue
			}
			defer release()
			for id := range trees[v.Version].byID {
				if _, err := s.Get(ctx, id); err != nil {
					return err
				}
			}
		}
		return nil
	})
	err := writers.Wait()
	done.Store(true)
	check(t, errors.Join(err, others.Wait(), s.Collect(ctx)))
	wantOnly(t, s, trees[versions-1], trees[versions])
}
