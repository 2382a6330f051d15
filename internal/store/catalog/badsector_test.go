package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// scratchedFS fails every read that touches one of some sectors.
type scratchedFS struct {
	disk.FS
	sectors []int64
}

type scratchedFile struct {
	disk.Handle
	sectors []int64
}

func (fs scratchedFS) Open(path string) (disk.Handle, error) {
	h, err := fs.FS.Open(path)
	return scratchedFile{h, fs.sectors}, err
}

func (f scratchedFile) ReadAt(p []byte, offset int64) (int, error) {
	touches := func(sector int64) bool {
		return offset < (sector+1)*disk.Sector && offset+int64(len(p)) > sector*disk.Sector
	}
	if slices.ContainsFunc(f.sectors, touches) {
		return 0, syscall.EIO
	}
	return f.Handle.ReadAt(p, offset)
}

func scratched(t *testing.T, log []byte, sectors ...int64) disk.Dir {
	dir := disk.Dir{FS: scratchedFS{testfs.Wrap(vfs.NewMem()), sectors}, Path: "/"}
	if _, err := dir.Replace(FileName, log); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAnyOneBadSectorLosesNothing(t *testing.T) {
	c, read, _ := openWith(t, nil)
	for i := range 40 {
		values := map[string][]byte{fmt.Sprint("k/", i%7): bytes.Repeat([]byte{byte(i)}, i*i*3%5000), fmt.Sprint("k/", i%5+7): {byte(i)}}
		if err := errors.Join(c.SetAll(values), c.Set(fmt.Sprint("k/", i%11), nil)); err != nil {
			t.Fatal(err)
		}
		log := read()
		for sector := range int64(len(log)+disk.Sector-1) / disk.Sector {
			again, _, err := Open(scratched(t, log, sector), slack)
			if err != nil {
				t.Fatal(err)
			}
			if diff := cmp.Diff(maps.Collect(c.Under("k/")), maps.Collect(again.Under("k/")), cmp.Comparer(bytes.Equal)); diff != "" {
				t.Fatalf("after %d changes, without sector %d: %s", i+1, sector, diff)
			}
		}
	}
}

func TestBadSectorsThatMayHaveBothCopiesStopAStart(t *testing.T) {
	c, read, _ := openWith(t, nil)
	if err := c.Set("k", []byte("value")); err != nil {
		t.Fatal(err)
	}
	line := appendLine(nil, "k", make([]byte, 1000))
	for name, dir := range map[string]disk.Dir{
		"two sectors":           scratched(t, read(), 1, 2),
		"a log that 0.4.0 made": scratched(t, bytes.Repeat(line, 8), 1),
	} {
		if _, _, err := Open(dir, slack); !errors.Is(err, syscall.EIO) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFileWithABadSectorIsNotUsedAgain(t *testing.T) {
	c, read, _ := openWith(t, nil)
	if err := c.Set("k", []byte("value")); err != nil {
		t.Fatal(err)
	}
	dir := scratched(t, read(), 0)
	c, _, err := Open(dir, slack)
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Set("k", []byte("new")); err != nil {
		t.Fatal(err)
	}
	dir.FS = dir.FS.(scratchedFS).FS
	if spare, _ := dir.ReadFile(FileName + ".spare"); len(disk.TrimPadding(spare)) > 0 {
		t.Error("it has become the spare")
	}
}
