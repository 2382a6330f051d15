package store

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/refs"
)

func wantProblems(t *testing.T, s *Store, want ...Problem) {
	t.Helper()
	var got []Problem
	wantErr(t, s.Verify(ctx, func(p Problem) { got = append(got, p) }), fail.ErrCorrupt)
	if !slices.Equal(got, want) {
		t.Fatalf("the problems are %v, want %v", got, want)
	}
}

func TestVerifyChecksPinnedTrees(t *testing.T) {
	t.Parallel()
	s, record := open(t, roomy(vfs.NewMem())), build(t, files{"segment": noise(1, 100)})
	defer kill(s)
	publish(t, s, 1, release(t, 1))
	check(t, errors.Join(putAll(s, record), s.AddRefs(refs.Hashed(refs.Record, record.id))))
	corrupt(t, s, record.objects[0].ID)
	wantProblems(t, s, Problem{Ref: "record/" + record.id.String(), Object: record.objects[0].ID, Fault: "damaged"})
}

func TestVerifyRefusesAZeroedCatalog(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s := open(t, roomy(fs))
	publish(t, s, 1, release(t, 1))
	check(t, s.Close())
	rewrite(t, fs, "/data/store/catalog", func(b []byte) []byte { return make([]byte, len(b)) })
	s = open(t, roomy(fs))
	defer kill(s)
	wantProblems(t, s, Problem{File: "store/catalog", Fault: "missing"})
}

func TestAShadowIsVerifiedWithNoWriteToTheOriginal(t *testing.T) {
	t.Parallel()
	for _, loseIndex := range []bool{false, true} {
		original, shadow := t.TempDir(), t.TempDir()
		s, err := Open(original, Options{})
		check(t, err)
		publish(t, s, 1, release(t, 1))
		check(t, s.Close())
		if loseIndex {
			check(t, os.RemoveAll(filepath.Join(original, indexDirName)))
		}
		before := contentsOf(t, original)

		overlay, err := Shadow(original, shadow)
		check(t, err)
		s, err = Open(shadow, Options{FS: overlay})
		check(t, err)
		wantOnly(t, s, release(t, 1))
		wantSound(t, s)
		check(t, errors.Join(s.Expire(1), s.Collect(ctx), s.Close()))
		if !maps.Equal(before, contentsOf(t, original)) {
			t.Fatal("the original has changed")
		}
	}
}

func contentsOf(t *testing.T, dir string) map[string]object.ID {
	sums := map[string]object.ID{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		sums[path] = object.Sum(data)
		return err
	}))
	return sums
}
