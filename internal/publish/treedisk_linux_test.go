package publish

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/testutil/testhost"
)

func TestAPowerCutLeavesNoTreeBehindItsRecord(t *testing.T) {
	t.Parallel()
	for _, files := range []int{1, 100} {
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			u := newRig(t).user(t)
			volume, image := u.dir, filepath.Join(t.TempDir(), "image")
			const mount = `mount -o loop,commit=600,noauto_da_alloc "$0" "$1"`
			if out, err := exec.Command("sh", "-ec", `truncate -s 32M "$0"; mkfs.ext4 -q "$0"; `+mount, image, volume).CombinedOutput(); err != nil {
				t.Skipf("can't mount a disk image: %s", out)
			}
			t.Cleanup(func() { check(t, unix.Unmount(volume, unix.MNT_DETACH)) })
			u.write("index", "old")
			u.write("superseded", "")
			u.mustPublish()
			check(t, exec.Command("sync", "-f", volume).Run())

			u.write("index", "new")
			for i := range files {
				u.write(fmt.Sprint("pool/", i), "new")
			}
			check(t, os.Remove(filepath.Join(u.dir, "superseded")))
			u.mustPublish()
			// A copy of the image has only what was synced.
			check(t, exec.Command("sh", "-ec", `cp "$2" "$0"; umount -l "$1"; `+mount, image+".cut", volume, image).Run())
			got := readTree(t, u.dir)
			delete(got, "lost+found")
			if !maps.Equal(got, u.head()) {
				t.Errorf("the tree has lost %q", differences(got, u.head()))
			}
		})
	}
}

func TestATokenThatCouldNotBeRenewedProvesNothing(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("a", "1")
	u.mustPublish()
	check(t, u.checkout(steady()))
	u.write("fix", "1")
	if err := unix.Mount(u.dir, u.dir, "", unix.MS_BIND, ""); err != nil {
		testhost.Lacks(t, "can't mount a folder: ", err)
	}
	err := unix.Mount("", u.dir, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, "")
	_, publishErr := u.publish(nil)
	check(t, errors.Join(err, publishErr, unix.Unmount(u.dir, unix.MNT_DETACH)))

	check(t, os.Remove(filepath.Join(u.dir, "fix"))) // as restoring an older cache would
	if _, err := u.publish(nil); !errors.Is(err, workcopy.ErrRefused) {
		t.Fatalf("got %v, and the head holds %q", err, u.head())
	}
}
