package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/testutil/testfs"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

var unthrottled = rate.NewLimiter(rate.Inf, 1)

func flipMiddle(b []byte) []byte { b[len(b)/2] ^= 4; return b }

// corrupt flips a bit in an object's frame.
func corrupt(t fataler, s *Store, id object.ID) {
	t.Helper()
	found, err := s.index.Get(id)
	check(t, err)
	rewrite(t, testfs.Unwrap(s.dir.FS), s.packDir.Join(pack.Name(found.Pack)), func(b []byte) []byte {
		flipMiddle(b[found.Offset:][:found.Length])
		return b
	})
}

// heal puts what the store asks for until it asks for no more, and returns how much that was.
func heal(t fataler, s *Store, tr *tree) (count int) {
	t.Helper()
	for {
		ids, _ := s.Damaged()
		if len(ids) == 0 {
			return count
		}
		if count > len(tr.objects) {
			t.Fatalf("healed objects are lost again")
		}
		for _, id := range ids {
			check(t, s.Put(tr.byID[id]))
		}
		count += len(ids)
		check(t, s.Collect(ctx))
	}
}

func TestReadFindsDamageAndPutHealsIt(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s, tr := open(t, roomy(fs)), release(t, 1)
	publish(t, s, 1, tr)
	victim := tr.objects[3]
	_, changed := s.Damaged()
	corrupt(t, s, victim.ID)

	_, err := s.Record(victim.ID, nil)
	wantErr(t, err, fail.ErrCorrupt)
	<-changed
	check(t, s.Collect(ctx))
	check(t, s.Close())

	s = open(t, roomy(fs))
	defer kill(s)
	_, err = s.Get(ctx, victim.ID)
	wantErr(t, err, fail.ErrCorrupt)
	if has, _ := s.Has(victim.ID); has {
		t.Fatal("Has vouches for a damaged object")
	}
	if healed := heal(t, s, tr); healed != 1 {
		t.Fatalf("asked for %d objects, want 1", healed)
	}
	wantOnly(t, s, tr)
	check(t, s.Verify(ctx, func(Problem) {}))
}

func TestDamagedPacks(t *testing.T) {
	t.Parallel()
	harms := map[string]func(t *testing.T, fs vfs.FS, path string){
		"flipped": func(t *testing.T, fs vfs.FS, path string) { rewrite(t, fs, path, flipMiddle) },
		"cut": func(t *testing.T, fs vfs.FS, path string) {
			rewrite(t, fs, path, func(b []byte) []byte { return b[:len(b)/2] })
		},
		"zeroed": func(t *testing.T, fs vfs.FS, path string) {
			rewrite(t, fs, path, func(b []byte) []byte { clear(b[:len(b)/2]); return b })
		},
		"missing": func(t *testing.T, fs vfs.FS, path string) { check(t, fs.Remove(path)) },
	}
	for name, harm := range harms {
		for _, loseIndex := range []bool{false, true} {
			for victim := range 3 {
				t.Run(name, func(t *testing.T) {
					fs := vfs.NewMem()
					s, tr := open(t, tiny(fs)), release(t, 1)
					publish(t, s, 1, tr)
					check(t, s.Close())
					harm(t, fs, storeFiles(t, fs, "packs", ".pack")[victim])
					if loseIndex {
						check(t, fs.RemoveAll("/data/store/index"))
					}

					s = open(t, tiny(fs))
					defer kill(s)
					knownLost := loseIndex || name == "cut" || name == "missing"
					if incomplete := len(s.Incomplete()) > 0; incomplete != knownLost {
						t.Fatalf("incomplete versions: %v", s.Incomplete())
					}
					if knownLost {
						if _, _, err := s.AcquireWhole(1); !errors.Is(err, fail.ErrUnavailable) || errors.Is(err, ErrNotHeld) {
							t.Fatalf("a version under repair gave %v", err)
						}
					}
					check(t, s.scrub(ctx, unthrottled))
					check(t, s.Collect(ctx))
					lost := 0
					for _, o := range tr.objects {
						if _, err := s.Get(ctx, o.ID); err != nil {
							lost++
						}
					}
					wantErr(t, s.Verify(ctx, func(Problem) {}), fail.ErrCorrupt)
					if healed := heal(t, s, tr); healed != lost || name == "flipped" && lost != 1 || len(s.Incomplete()) > 0 {
						t.Fatalf("lost %d objects and asked for %d; incomplete versions: %v", lost, healed, s.Incomplete())
					}
					wantOnly(t, s, tr)
					check(t, s.Verify(ctx, func(Problem) {}))
				})
			}
		}
	}
}

func TestScrubAloneFindsAFlippedBit(t *testing.T) {
	t.Parallel()
	s, tr := open(t, roomy(plainFS())), release(t, 1)
	defer kill(s)
	publish(t, s, 1, tr)
	corrupt(t, s, tr.objects[7].ID)
	check(t, s.scrub(ctx, unthrottled))
	if ids, _ := s.Damaged(); !slices.Equal(ids, []object.ID{tr.objects[7].ID}) {
		t.Fatalf("damaged: %v", ids)
	}
	var problems []Problem
	wantErr(t, s.Verify(ctx, func(p Problem) { problems = append(problems, p) }), fail.ErrCorrupt)
	if !slices.Equal(problems, []Problem{{Version: 1, Object: tr.objects[7].ID, Fault: "damaged"}}) {
		t.Fatalf("problems: %v", problems)
	}
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, file := range []string{".run", "checkpoint"} {
		for _, running := range []bool{false, true} {
			fs := vfs.NewMem()
			s, old, kept, pinned := open(t, roomy(fs)), release(t, 1), release(t, 2), release(t, 9)
			publish(t, s, 1, old)
			publish(t, s, 2, kept)
			check(t, putAll(s, pinned))
			check(t, errors.Join(s.AddRefs(entryRef("p", pinned.id)), s.Expire(1), s.SetMeta("k", []byte("v")), s.checkpoint()))
			if !running {
				kill(s)
			}
			rewrite(t, fs, storeFiles(t, fs, "index", file)[0], flipMiddle)
			if !running {
				s = open(t, roomy(fs))
			}
			for _, o := range kept.objects {
				if _, err := s.Get(ctx, o.ID); err != nil {
					wantErr(t, err, fail.ErrCorrupt) // and never "not found"
				}
			}
			_ = s.scrub(ctx, unthrottled) // fails if it is the first to notice
			check(t, s.Collect(ctx))
			wantOnly(t, s, kept, pinned)
			_, _, err := s.Acquire(1)
			wantErr(t, err, fail.ErrExpired)
			if meta, _ := s.Meta("k"); string(meta) != "v" {
				t.Fatalf("Meta is %q", meta)
			}
			check(t, s.Close())
		}
	}
}

func TestReadErrorsDeleteNothing(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	s, old, kept := open(t, roomy(fs)), release(t, 1), release(t, 2)
	defer kill(s)
	publish(t, s, 1, old)
	publish(t, s, 2, kept)
	check(t, s.Expire(1))
	for _, fault := range []error{syscall.EMFILE, syscall.EIO} {
		fs.setHook(func(op, name string) error {
			if op == "read" && strings.HasSuffix(name, ".pack") {
				return fault
			}
			return nil
		})
		if err := s.Collect(ctx); err == nil {
			t.Fatalf("Collect hid %v", fault)
		}
		if damaged := s.Stats().Damaged > 0; damaged != errors.Is(fault, syscall.EIO) {
			t.Fatalf("after %v, damaged is %t", fault, damaged)
		}
		fs.setHook(nil)
		wantReadable(t, s, old)
		wantReadable(t, s, kept)
	}
	check(t, s.Collect(ctx))
	wantOnly(t, s, kept)
}

// A published file may be a copy of a pack. Its frames must never be taken for the store's own.
func TestRebuildIgnoresFramesInsideFiles(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s, honest := open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize}), object.New([]byte("honest"))
	check(t, s.Put(honest))
	forged := honest.Record
	forged.Data = []byte("forged")
	var frame pack.Frames
	frame.Add(forged, forged.Checksum())
	outerStart := s.packs.get(1).Size
	frame.Bind(pack.Place{Pack: 1, Offset: uint32(outerStart) + uint32(len(object.New(frame.Bytes).AppendHeader(nil)))})
	check(t, errors.Join(s.Put(object.New(frame.Bytes)), s.Close(), fs.RemoveAll("/data/store/index")))
	rewrite(t, fs, "/data/store/packs/00000001.pack", func(b []byte) []byte { b[outerStart] ^= 1; return b })

	s = open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize})
	defer kill(s)
	if r, err := s.Record(honest.ID, nil); err != nil || string(r.Data) != "honest" {
		t.Fatalf("got %q, %v", r.Data, err)
	}
}

// A node that is damaged when its version expires may never be healed. The power
// is cut before each write of the recount that frees what it held.
func TestDamagedGarbageIsFreed(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	s, old, read, kept := open(t, tiny(fs)), release(t, 1), release(t, 2), release(t, 3)
	defer kill(s)
	for i, tr := range []*tree{old, read, kept} {
		publish(t, s, uint64(i+1), tr)
	}
	_, endRead, err := s.Acquire(2)
	check(t, errors.Join(err, s.Expire(1), s.Expire(2), s.checkpoint()))
	corrupt(t, s, old.id)
	wantErr(t, s.Collect(ctx), fail.ErrCorrupt)

	var crashes []vfs.FS
	fs.onWrites(func(string, string) error {
		crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})
	check(t, s.Collect(ctx))
	wantOnly(t, s, read, kept)
	endRead()
	check(t, s.Collect(ctx))
	wantOnly(t, s, kept)
	kill(s)
	for _, fs := range crashes {
		s := open(t, tiny(fs))
		_ = s.Collect(ctx) // fails if it is the first to meet the damage
		check(t, s.Collect(ctx))
		wantOnly(t, s, kept)
		kill(s)
	}
}

func TestReaderOfAnExpiredVersionOutlastsARebuild(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s, tr := open(t, roomy(fs)), release(t, 1)
	defer kill(s)
	publish(t, s, 1, tr)
	_, _, err := s.Acquire(1)
	check(t, errors.Join(err, s.Expire(1), s.checkpoint()))
	rewrite(t, fs, storeFiles(t, fs, "index", ".run")[0], flipMiddle)
	wantErr(t, s.scrub(ctx, unthrottled), fail.ErrCorrupt)
	check(t, s.Collect(ctx))
	wantOnly(t, s, tr)
}

func TestALostTreeIsAskedForWithoutAPauseAtEachLevel(t *testing.T) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s, tr := open(t, roomy(fs)), release(t, 1)
		publish(t, s, 1, tr)
		check(t, errors.Join(s.Close(), fs.RemoveAll("/data/store/index"), fs.RemoveAll("/data/store/packs")))
		s = open(t, roomy(fs))
		defer kill(s)
		go func() { _ = s.Maintain(t.Context()) }()
		for synctest.Wait(); len(s.Incomplete()) > 0; synctest.Wait() { // the clock stands still
			ids, _ := s.Damaged()
			if len(ids) == 0 {
				t.Fatal("the version is incomplete, and the store asks for nothing")
			}
			for _, id := range ids {
				check(t, s.Put(tr.byID[id]))
			}
		}
		wantOnly(t, s, tr)
	})
}
