package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/object"
)

// summarized returns a closed store whose packs have their summaries.
func summarized(t *testing.T) (*faultFS, *tree) {
	fs, tr := plainFS(), packages(t, 40)
	s := open(t, usual(fs))
	publish(t, s, 1, tr)
	check(t, s.Close())
	s = open(t, usual(fs)) // which finishes every pack
	check(t, errors.Join(s.summarizeAll(ctx, &dutyCycle{woke: time.Now()}), s.Close()))
	return fs, tr
}

func openWithoutIndex(t *testing.T, fs *faultFS) *Store {
	check(t, fs.RemoveAll("/data/store/index"))
	s := open(t, usual(fs))
	t.Cleanup(func() { kill(s) })
	return s
}

func TestALostIndexIsMadeAgainFromTheSummaries(t *testing.T) {
	t.Parallel()
	fs, tr := summarized(t)
	fs.read.Store(0)
	s := openWithoutIndex(t, fs)
	if read, stored := fs.read.Load(), fs.used("/data/store/packs"); read > stored/5 {
		t.Errorf("it read %d bytes of %d", read, stored)
	}
	wantReadable(t, s, tr)
	wantSound(t, s)
}

func TestASummaryThatDoesNotFitItsPackIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(own, other []byte) []byte{
		"a flipped bit":  func(own, _ []byte) []byte { return flipMiddle(own) },
		"cut short":      func(own, _ []byte) []byte { return own[:len(own)/2] },
		"another pack's": func(_, other []byte) []byte { return other },
	} {
		t.Run(name, func(t *testing.T) {
			fs, tr := summarized(t)
			paths := storeFiles(t, fs, summaryDirName, ".sum")
			var other []byte
			rewrite(t, fs, paths[1], func(data []byte) []byte { other = data; return data })
			rewrite(t, fs, paths[0], func(own []byte) []byte { return spoil(own, other) })
			s := openWithoutIndex(t, fs)
			wantReadable(t, s, tr)
			wantSound(t, s)
		})
	}
}

func TestRotBeneathASummaryIsFoundAndMended(t *testing.T) {
	t.Parallel()
	fs, tr := summarized(t)
	rewrite(t, fs, storeFiles(t, fs, "packs", ".pack")[0], flipMiddle)
	s := openWithoutIndex(t, fs)
	check(t, s.scrub(ctx, unthrottled))
	if healed := heal(t, s, tr); healed != 1 {
		t.Errorf("it asked for %d objects", healed)
	}
	wantReadable(t, s, tr)
}

func TestARottenCopyBeneathASummaryHidesNoGoodOne(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s, twice := open(t, usual(fs)), object.New(noise(1, 30_000))
	check(t, errors.Join(s.Put(twice), s.Put(object.New(noise(4, 3000))), s.Close()))
	s = open(t, usual(fs))
	first, err := s.index.Get(twice.ID)
	check(t, err)
	s.mu.Lock()
	flagged := first.Entry
	flagged.Damaged = true // as after a read error that passes
	s.set(first.Item, flagged)
	s.mu.Unlock()
	check(t, errors.Join(s.Put(object.New(noise(2, 3000))), s.Put(twice), s.Put(object.New(noise(3, 3000))), s.Close()))
	s = open(t, usual(fs))
	check(t, s.summarizeAll(ctx, &dutyCycle{woke: time.Now()}))
	corrupt(t, s, twice.ID)
	kill(s)
	if _, err := openWithoutIndex(t, fs).Record(twice.ID, nil); err != nil {
		t.Error(err)
	}
}

func TestSummariesGoWithTheirPacks(t *testing.T) {
	t.Parallel()
	fs, _ := summarized(t)
	s := open(t, usual(fs))
	defer kill(s)
	publish(t, s, 2, build(t, files{"small": noise(99, 10)}))
	check(t, errors.Join(s.Expire(1), s.Collect(ctx), s.summarizeAll(ctx, &dutyCycle{woke: time.Now()})))
	if left := storeFiles(t, fs, summaryDirName, ""); len(left) > 0 || s.summaries.Load() != 0 {
		t.Errorf("%q are left, and count for %d bytes", left, s.summaries.Load())
	}
}

// wantNoLie checks that a store which has been through a power cut can read every object that it says it has.
func wantNoLie(t *testing.T, fs *faultFS, tr *tree) {
	t.Helper()
	cut := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 99, RNG: rand.New(rand.NewPCG(1, 1))})
	s := open(t, usual(cut))
	defer kill(s)
	for _, o := range tr.objects {
		if found, err := s.index.Get(o.ID); err == nil && found.Exists() {
			if _, err := s.Record(o.ID, nil); err != nil {
				t.Fatalf("an object that never reached the disk counts as held: %v", err)
			}
		}
	}
}

// putUnsynced finishes some packs whose names are durable, and whose bytes aren't.
func putUnsynced(t *testing.T, s *Store, tr *tree) {
	t.Helper()
	for _, o := range tr.objects {
		check(t, s.Put(o))
	}
	check(t, s.packDir.Sync())
}

func TestAPackThatIsNotSyncedGetsNoSummary(t *testing.T) {
	t.Parallel()
	fs, tr := newFaultFS(), packages(t, 20)
	s := open(t, usual(fs))
	defer kill(s)
	putUnsynced(t, s, tr)
	check(t, s.summarizeAll(ctx, &dutyCycle{woke: time.Now()}))
	wantNoLie(t, fs, tr)
	check(t, errors.Join(s.Sync(), s.summarizeAll(ctx, &dutyCycle{woke: time.Now()})))
	if len(storeFiles(t, fs, summaryDirName, ".sum")) == 0 {
		t.Error("no pack was summarized after the sync")
	}
}

func TestTheSummaryOfADeletedPackIsNotTakenForANewOnes(t *testing.T) {
	t.Parallel()
	fs, tr := newFaultFS(), packages(t, 20)
	s := open(t, usual(fs))
	putUnsynced(t, s, tr)
	check(t, errors.Join(s.Sync(), s.summarizeAll(ctx, &dutyCycle{woke: time.Now()}), s.Close()))
	for _, path := range storeFiles(t, fs, "packs", ".pack") {
		check(t, fs.Remove(path))
	}
	s = openWithoutIndex(t, fs)
	putUnsynced(t, s, tr) // the same objects, in the same order
	wantNoLie(t, fs, tr)
}
