package workcopy

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/testutil/testhost"
)

func TestAnEditThroughAMappingIsSeen(t *testing.T) {
	for name, parent := range map[string]string{"on disk": t.TempDir(), "in memory": "/dev/shm"} {
		t.Run(name, func(t *testing.T) {
			tree, err := os.MkdirTemp(parent, "slipway-") //nolint:usetesting // the file system matters
			if err != nil {
				testhost.Lacks(t, err)
			}
			defer os.RemoveAll(tree)
			editThroughMapping(t, tree)
		})
	}
}

func editThroughMapping(t *testing.T, tree string) {
	t.Chdir(tree)
	c, err := Open(t.Context(), Options{StateDir: t.TempDir(), Tree: "."})
	check(t, err)
	defer c.Close()

	write(t, "index")
	file, err := os.OpenFile("index", os.O_RDWR, 0)
	check(t, err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	check(t, file.Close())
	mapped[0] = '1'
	commit(t, c, nil, "+index")
	mapped[0] = '2'
	check(t, unix.Munmap(mapped))
	commit(t, c, nil, "~index")
}

func TestAChangeTimeInWholeSecondsProvesNothing(t *testing.T) {
	for changed, want := range map[time.Time]bool{time.Unix(1700000000, 0): false, time.Unix(1700000000, 1): true} {
		file := fileState{Entry: manifest.Entry{Kind: manifest.File}, seen: fingerprint{uint64(changed.UnixNano()), 1, 2, 3}}
		if got := file.provesUnchanged(file); got != want {
			t.Errorf("changed at %v: got %v", changed, got)
		}
	}
}
