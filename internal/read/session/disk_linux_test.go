package session

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// smallDisk returns a folder on a file system of its own.
func smallDisk(t *testing.T, size string) string {
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size="+size); err != nil {
		testhost.Lacks(t, "can't mount a tmpfs:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

func TestTheCacheNeverCostsTheFloorItsRoom(t *testing.T) {
	repo := testrepo.New(t)
	big := testrepo.Binary(1, 24<<20)
	repo.Publish(files{"big": big})
	o := options(t, repo)
	o.StateDir = smallDisk(t, "80m")
	r := openWith(t, o)
	wantFile(t, pin(t, r, 1), "big", big)
	var disk unix.Statfs_t
	must(disk, unix.Statfs(o.StateDir, &disk))
	if free := disk.Bavail * uint64(disk.Bsize); free < 60<<20 {
		t.Errorf("the cache left %d bytes free", free)
	}

	filler := must(os.Create(filepath.Join(o.StateDir, "filler")))
	defer filler.Close()
	if _, err := io.Copy(filler, must(os.Open("/dev/zero"))); !errors.Is(err, unix.ENOSPC) {
		t.Fatal(err)
	}
	repo.Publish(files{"news": "1"})
	pin(t, r, 2)

	// With no cache left to give up, a mount stays at its floor, and can still open the versions below.
	repo.Publish(files{"news": "2"})
	repo.Publish(files{"news": "3"})
	pin(t, r, 4)
	_, _ = io.Copy(filler, must(os.Open("/dev/zero")))
	repo.Rotate()
	repo.Publish(files{"news": "4"})
	if _, err := r.Pin(t.Context()); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("a pin gives %v", err)
	}
	for want, s := range map[string]*Session{"3": must(r.PinOrFloor(t.Context())), "2": must(r.At(t.Context(), 3))} {
		defer s.Close()
		wantFile(t, s, "news", want)
	}
}

// caseFoldingDisk returns a folder on exFAT.
func caseFoldingDisk(t *testing.T) string {
	dir := t.TempDir()
	setUp := exec.Command("sh", "-ec", `truncate -s 16M image; mkfs.exfat image; mkdir disk
		device=$(losetup -f --show image); trap 'losetup -d $device' EXIT; mount.exfat-fuse $device disk`)
	setUp.Dir = dir
	if out, err := setUp.CombinedOutput(); err != nil {
		testhost.Lacks(t, fmt.Sprintf("can't mount exFAT: %v: %s", err, out))
	}
	t.Cleanup(func() { _ = unix.Unmount(dir+"/disk", unix.MNT_DETACH) })
	return dir + "/disk"
}

func TestNamesThatTheDiskCantTellApartAreRefused(t *testing.T) {
	repo := testrepo.New(t)
	repo.Publish(files{"f/Makefile": "upper", "f/makefile": "lower", "d/Docs/a": "1", "d/docs/b": "2", "fine/A/x": "1", "fine/B/X": "2"})
	s := pin(t, open(t, repo), 1)
	if err := get(t, s, t.TempDir(), ""); err != nil {
		t.Errorf("on an ordinary disk: %v", err)
	}
	disk := caseFoldingDisk(t)
	for _, paths := range [][]string{{"f"}, {"d"}, {"d/Docs/a", "d/docs/b"}} {
		if err := get(t, s, disk, paths...); err == nil || !strings.Contains(err.Error(), "only in case") {
			t.Errorf("%q: %v", paths, err)
		}
	}
	if err := get(t, s, disk, "fine"); err != nil {
		t.Error(err)
	}
}
