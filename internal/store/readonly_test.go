package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADamagedIndexOnAReadOnlyDiskIsRebuiltInMemory(t *testing.T) {
	t.Parallel()
	fs, tr := newFaultFS(), release(t, 1)
	s := open(t, tiny(fs))
	publish(t, s, 1, tr)
	check(t, s.Close())
	s = open(t, tiny(fs))
	defer kill(s)
	names, err := fs.List("/data/store/index")
	check(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".run") {
			run, err := fs.OpenReadWrite("/data/store/index/"+name, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = run.WriteAt(make([]byte, 64), 0)
			check(t, errors.Join(err, run.Close()))
		}
	}
	fs.onWrites(func(string, string) error { return syscall.EROFS })
	if s.checkIndex(ctx) == nil {
		t.Fatal("the index is sound")
	}
	_ = s.Collect(ctx) // which can save nothing
	wantReadable(t, s, tr)
	wantIncomplete(t, s)

	fs.setHook(nil)
	next := release(t, 2)
	publish(t, s, 2, next)
	check(t, s.Close())
	s = open(t, tiny(fs))
	defer kill(s)
	wantOnly(t, s, tr, next)
}
