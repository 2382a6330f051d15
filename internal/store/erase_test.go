package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// onePack keeps a small test's objects together, so that compaction leaves a little dead space be.
func onePack() setup { return setup{Options{FS: testfs.Wrap(vfs.NewMem())}, 64 << 20} }

func TestCopiesThatWereFreedEarlierAreErased(t *testing.T) {
	t.Parallel()
	for name, file := range map[string][]byte{"small": noise(1, 3000), "large": noise(7, 300_000)} {
		ballast := noise(9, 12*len(file))
		for _, then := range []string{"nothing", "published again", "a crash"} {
			t.Run(name+", then "+then, func(t *testing.T) {
				options, with := onePack(), build(t, files{"ballast": ballast, "file": file})
				s := open(t, options)
				publish(t, s, 1, with)
				publish(t, s, 2, build(t, files{"ballast": ballast}))
				check(t, errors.Join(s.Expire(1), s.Collect(ctx), s.Close()))
				s = open(t, options)
				if !packsHold(t, s, file[:64]) {
					t.Fatal("compaction has left no dead copy to test with")
				}
				if then != "nothing" {
					publish(t, s, 3, with)
				}
				check(t, s.Withdraw([]trust.Order{orderAgainst(t, file)}))
				if then == "a crash" {
					check(t, s.Collect(ctx)) // which retires the pack that has the chunk list
					kill(s)
					s = open(t, options)
				}
				defer kill(s)
				check(t, s.Erase(ctx))
				if packsHold(t, s, file[:64]) {
					t.Fatal("a pack still holds withdrawn bytes")
				}
				wantSound(t, s)
			})
		}
	}
}

func TestAContainedFileIsErasedOnceItsContainerHasGone(t *testing.T) {
	t.Parallel()
	outer, inner := nested(t)
	contained := orderAgainst(t, inner)
	for name, remove := range map[string]func(*Store) error{
		"taken down": func(s *Store) error { return s.Withdraw([]trust.Order{contained, orderAgainst(t, outer)}) },
		"expired":    func(s *Store) error { return errors.Join(s.Expire(1), s.Collect(ctx)) },
	} {
		t.Run(name, func(t *testing.T) {
			s, ballast := open(t, onePack()), noise(9, 12*len(outer))
			defer kill(s)
			publish(t, s, 1, build(t, files{"ballast": ballast, "inner": inner, "outer": outer}))
			publish(t, s, 2, build(t, files{"ballast": ballast, "inner": inner}))
			check(t, errors.Join(s.Withdraw([]trust.Order{contained}), s.Erase(ctx)))
			wantSound(t, s)
			check(t, errors.Join(remove(s), s.Erase(ctx)))
			if packsHold(t, s, inner) {
				t.Fatal("a pack still holds withdrawn bytes")
			}
			wantSound(t, s)
		})
	}
}

func TestErasureDoesNotWaitForLostObjects(t *testing.T) {
	t.Parallel()
	fs, b := vfs.NewMem(), newBanned(t)
	s, lost := open(t, roomy(fs)), noise(8, 10<<10)
	tr := build(t, files{"0": lost, "large": b.large, "small": b.small, "sibling": b.sibling})
	publish(t, s, 1, tr)
	found, err := s.index.Get(object.Sum(lost))
	check(t, errors.Join(err, s.Close(), fs.Remove(s.packDir.Join(pack.Name(found.Pack)))))

	s = open(t, roomy(fs))
	defer kill(s)
	check(t, errors.Join(s.Withdraw(b.orders), s.Erase(ctx)))
	if packsHold(t, s, b.small) || packsHold(t, s, b.large[len(b.large)-64:]) {
		t.Fatal("a pack still holds withdrawn bytes")
	}
	if healed := heal(t, s, tr); healed != 1 {
		t.Fatalf("asked for %d objects, want only the lost one", healed)
	}
	wantSound(t, s)
}

func TestDamageToAnAbandonedUploadGoesAtOnce(t *testing.T) {
	t.Parallel()
	s, upload := open(t, onePack()), object.New(noise(1, 1000))
	defer kill(s)
	check(t, errors.Join(s.Lease("upload"), s.Put(upload)))
	corrupt(t, s, upload.ID)
	check(t, errors.Join(s.scrub(ctx, unthrottled), s.Collect(ctx)))
	wantOnly(t, s)
}

// The publish copied the file, and had been pinned when the order came.
func TestNoLeaseKeepsAWithdrawnFileForAPublishThatWasRefused(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		options, file := onePack(), noise(1, 3000)
		s := open(t, options)
		publish(t, s, 1, build(t, files{"file": file}))
		check(t, s.Lease("another upload, which takes an hour"))
		overtaken := entryRef("publish", putLater(t, s, "copy", file))
		check(t, s.AddRefs(overtaken))
		check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
		if restart {
			check(t, s.Close())
			s = open(t, options)
		}
		check(t, errors.Join(s.RemoveRef(overtaken), s.Collect(ctx), s.Erase(ctx)))
		if packsHold(t, s, file) {
			t.Fatal("a pack still holds withdrawn bytes")
		}
		wantSound(t, s)
		kill(s)
	}
}

func TestAFileWhoseOrderIsLiftedBeforeItsErasureIsFreed(t *testing.T) {
	t.Parallel()
	s, file := open(t, onePack()), noise(1, 3000)
	defer kill(s)
	kept := build(t, files{"ballast": noise(2, 50_000)})
	publish(t, s, 1, kept)
	overtaken, order := entryRef("publish", putLater(t, s, "copy", file)), orderAgainst(t, file)
	check(t, errors.Join(s.AddRefs(overtaken), s.Withdraw([]trust.Order{order}), s.Erase(ctx)))
	check(t, errors.Join(s.RemoveRef(overtaken), s.Collect(ctx)))
	order.Lifted = true
	check(t, errors.Join(s.Withdraw([]trust.Order{order}), s.Collect(ctx)))
	wantOnly(t, s, kept)
}

// A patch holds a file's new bytes among others, under an ID that no order names.
func TestPatchesThatWereLetGoAreErased(t *testing.T) {
	t.Parallel()
	file := noise(1, 3000)
	patch := build(t, files{"patch": append([]byte("insert "), file...)})
	for name, test := range map[string]struct{ before, after func(*Store) error }{
		"dropped": {before: func(s *Store) error {
			ref := refs.Numbered(refs.Patch, 1, patch.id)
			return errors.Join(s.AddRefs(ref), s.RemoveRef(ref), s.Release("maker"), s.Collect(ctx))
		}},
		"abandoned":     {before: func(s *Store) error { return errors.Join(s.Release("maker"), s.Collect(ctx)) }},
		"under a lease": {before: func(*Store) error { return nil }},
		"unfinished, under a lease": {
			before: func(s *Store) error { return s.freeNow(patch.id, false, nil, func(*packFile) {}) },
			after:  func(s *Store) error { return errors.Join(s.Release("maker"), s.Collect(ctx), s.Erase(ctx)) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			options, ballast := onePack(), noise(9, 100_000)
			s := open(t, options)
			publish(t, s, 1, build(t, files{"file": file}))
			check(t, s.Close()) // so that the patch is in another pack

			s = open(t, options)
			defer kill(s)
			publish(t, s, 2, build(t, files{"ballast": ballast, "file": file}))
			check(t, errors.Join(s.Lease("maker"), putAll(s, patch), test.before(s)))
			check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
			if test.after != nil {
				check(t, test.after(s))
			}
			if packsHold(t, s, file) {
				t.Fatal("a pack still holds withdrawn bytes")
			}
			wantSound(t, s)
		})
	}
}

func TestPiecesThatArriveAfterTheOrderAreErased(t *testing.T) {
	t.Parallel()
	file := noise(7, 300_000)
	piece := file[:3000]
	for name, send := range map[string]func(*Store) error{
		"a patch": func(s *Store) error {
			return putAll(s, build(t, files{"patch": append([]byte("insert "), piece...)}))
		},
		"an upload that breaks off": func(s *Store) error { return s.Put(build(t, files{"file": file}).objects[0]) },
	} {
		for _, takesUploads := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", takes uploads: ", takesUploads), func(t *testing.T) {
				options := onePack()
				options.TakesUploads = takesUploads
				s := open(t, options)
				defer kill(s)
				publish(t, s, 1, build(t, files{"file": file}))
				orders := []trust.Order{orderAgainst(t, file)}
				check(t, errors.Join(s.Withdraw(orders), s.Erase(ctx)))
				if packsHold(t, s, piece) {
					t.Fatal("the order erased nothing")
				}

				// The ballast keeps the pack from being worth compacting.
				other := noise(2, 3000)
				publish(t, s, 2, build(t, files{"ballast": noise(9, 12*len(file)), "other": other}))
				check(t, errors.Join(s.Lease("upload"), send(s), s.Release("upload"), s.Collect(ctx), s.Erase(ctx)))
				if takesUploads && packsHold(t, s, piece) {
					t.Fatal("a pack holds a piece of the file")
				}
				wantSound(t, s)

				check(t, errors.Join(s.Withdraw(append(orders, orderAgainst(t, other))), s.Erase(ctx)))
				if packsHold(t, s, piece) {
					t.Fatal("the piece outlasts a later takedown")
				}
			})
		}
	}
}

func TestAWriteThatTheStoreGaveUpIsErased(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(*Store) error{
		"the disk filled": func(*Store) error { return syscall.ENOSPC },
		"another pack failed to sync": func(s *Store) error {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.packs.get(1).open.Store(false)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs, options, file := plainFS(), onePack(), noise(1, 3000)
			options.FS = testfs.Wrap(fs)
			s, kept := open(t, options), build(t, files{"kept": noise(2, 3000)})
			defer kill(s)
			publish(t, s, 1, kept)
			fs.setHook(func(op, name string) error {
				if op == "write" && strings.HasSuffix(name, pack.Name(1)) {
					return mishap(s)
				}
				return nil
			})
			_ = s.Put(object.New(file))
			fs.setHook(nil)
			if !packsHold(t, s, file[:64]) {
				t.Fatal("nothing was written")
			}

			check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
			if packsHold(t, s, file[:64]) {
				t.Error("a pack still holds withdrawn bytes")
			}
			wantOnly(t, s, kept)
		})
	}
}

// A disk that is too full for a checkpoint gives up the old one, and a crash then costs the index.
func TestAnErasureThatLostItsIndexHalfwayIsCompleted(t *testing.T) {
	t.Parallel()
	fs, options, large := plainFS(), onePack(), noise(7, 300_000)
	options.FS = testfs.Wrap(fs)
	tr := build(t, files{"large": large, "kept": noise(2, 3000)})
	s := openWithNodesApart(t, options, tr)
	fs.setHook(func(op, name string) error {
		if op == "remove" && strings.HasSuffix(name, pack.Name(1)) {
			return syscall.EIO
		}
		return nil
	})
	check(t, s.Withdraw([]trust.Order{orderAgainst(t, large)}))
	wantErr(t, s.Erase(ctx), syscall.EIO)
	kill(s)
	fs.setHook(nil)
	check(t, options.FS.Remove("/data/store/index/checkpoint"))

	check(t, open(t, options).Close()) // the next start has an index again
	s = open(t, options)
	defer kill(s)
	check(t, s.Erase(ctx))
	if packsHold(t, s, large[:64]) {
		t.Error("the erasure is said to be complete, and a pack holds the file's chunks")
	}
	wantSound(t, s)
}

func TestALostIndexCostsAnUploadNothingOnceTheErasureHasEnded(t *testing.T) {
	t.Parallel()
	options, large := onePack(), noise(7, 300_000)
	s, upload := open(t, options), build(t, files{"next": noise(3, 300_000)})
	publish(t, s, 1, build(t, files{"large": large}))
	check(t, s.Lease("upload"))
	for _, o := range upload.objects {
		check(t, s.Put(o))
	}
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, large)}), s.Erase(ctx)))
	check(t, errors.Join(s.Close(), options.FS.Remove("/data/store/index/checkpoint")))

	s = open(t, options)
	defer kill(s)
	check(t, s.Erase(ctx))
	if slices.ContainsFunc(upload.objects, func(o object.Object) bool { return !s.Holds(o.ID) }) {
		t.Error("the upload has lost an object")
	}
}

func TestAnErasureThatLostItsIndexSparesWhatLiesBeneathALostNode(t *testing.T) {
	t.Parallel()
	options, large, kept := onePack(), noise(7, 300_000), noise(2, 3000)
	tr := build(t, files{"large": large, "kept": kept})
	s := openWithNodesApart(t, options, tr)
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, large)}), s.Close()))
	check(t, errors.Join(options.FS.Remove("/data/store/index/checkpoint"), options.FS.Remove("/data/store/packs/"+pack.Name(2))))

	s = open(t, options)
	defer kill(s)
	if err := s.Erase(ctx); err == nil || !s.Holds(object.Sum(kept)) {
		t.Fatalf("erasing gave %v; the other file is held: %v", err, s.Holds(object.Sum(kept)))
	}
	heal(t, s, tr)
	check(t, s.Erase(ctx))
	if packsHold(t, s, large[:64]) || !s.Holds(object.Sum(kept)) {
		t.Error("after the repair, the wrong file is left")
	}
}

// openWithNodesApart returns a store with a tree as version 1, whose blobs are in pack 1 and whose nodes are in pack 2.
func openWithNodesApart(t *testing.T, options setup, tr *tree) *Store {
	s := open(t, options)
	for _, o := range tr.objects {
		if !slices.Contains(tr.nodes(), o.ID) {
			check(t, s.Put(o))
		}
	}
	check(t, s.Close())
	s = open(t, options)
	publish(t, s, 1, tr)
	return s
}

func TestAnErasureOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	fs, file := newFaultFS(), noise(1, 3000)
	s := open(t, spacious(fs))
	defer kill(s)
	publish(t, s, 1, build(t, files{"file": file, "kept": noise(2, 3000)}))
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))

	after := open(t, spacious(fs.CrashClone(vfs.CrashCloneCfg{})))
	defer kill(after)
	if packsHold(t, after, file) {
		t.Error("a deleted pack has come back")
	}
}

// The store has the list only as the other file's bytes, so one reference and no seal keep it.
func TestAnErasureSparesAFileThatEqualsTheChunkList(t *testing.T) {
	t.Parallel()
	large := noise(7, 300_000)
	order := orderAgainst(t, large)
	twin := build(t, files{"twin": build(t, files{"large": large}).byID[order.Objects[0]].Plain})
	s := open(t, onePack())
	defer kill(s)
	publish(t, s, 1, twin)
	check(t, errors.Join(s.Withdraw([]trust.Order{order}), s.Erase(ctx)))
	wantReadable(t, s, twin)
}
