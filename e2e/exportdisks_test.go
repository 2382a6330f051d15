package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// mountOrSkip runs a script that mounts something on a new folder, until the test ends.
func (s *site) mountOrSkip(folder, script string) {
	if out, err := s.try("mkdir %s; %s %[1]s", folder, script); err != nil {
		testhost.Lacks(s.t, out)
	}
	s.t.Cleanup(func() { _ = s.command(context.Background(), "umount -l "+folder).Run() })
}

const smallExt4 = "truncate -s 64M image; mkfs.ext4 -q image; mount -o loop,commit=600,noauto_da_alloc image"

func TestAnExportThatAVersionHasFilledTakesItsRevert(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", "mount -t tmpfs -o size=1m none")
	s.sh("echo 1 >tree/index; slipway publish tree; slipway export disk/export")
	s.sh("seq 400 | split -l1 - tree/x; slipway publish tree")
	s.wantExit(1, "no space left", "slipway export disk/export")
	s.sh("cat /dev/zero >disk/filler || true; slipway revert 2 --allow-mass-delete; mkdir fix; touch fix/fix; slipway publish fix")
	s.want("4", "slipway export disk/export")
}

func TestAFullExportTakesARevertThoughItsStateIsOnThatDisk(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", "mount -t tmpfs -o size=1m none")
	const export = "slipway export disk/export --state disk/state"
	s.sh("echo 1 >tree/index; slipway publish tree; %s", export)
	s.sh("seq 400 | split -l1 - tree/x; slipway publish tree")
	s.wantExit(1, "no space left", export)
	s.sh("rm -rf disk/state/*/cache; cat /dev/zero >disk/filler || true; slipway revert 2 --allow-mass-delete")
	s.want("3", export+" 2>/dev/null")
}

func TestAFullStateDiskCostsAnExportNoUnfinishedTree(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", "mount -t tmpfs -o size=1m none")
	s.mountOrSkip("var", "mount -t tmpfs -o size=1m none")
	const export, count = "slipway export disk/export --state var/state", "find disk/export/trees -name 'x*' | wc -l"
	s.sh("seq 400 | split -l1 - tree/x; slipway publish tree")
	s.wantExit(1, "no space left", export)
	had := strings.TrimSpace(s.sh(count))
	s.sh("mount -o remount,size=8m disk; cat /dev/zero >var/filler || true; touch tree/index; slipway publish tree")
	s.wantExit(1, "no space left", export)
	if s.want(had, count); had == "0" {
		t.Error("no file had arrived")
	}
}

func TestAnExclusionFreesAFullExport(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", "mount -t tmpfs -o size=1m none")
	s.sh("echo 1 >tree/index; slipway publish tree; slipway export disk/export")
	s.sh("mkdir tree/iso; seq 400 | split -l1 - tree/iso/; echo 2 >tree/index; slipway publish tree")
	s.wantExit(1, "no space left", "slipway export disk/export")
	s.sh("cat /dev/zero >disk/filler || true")
	s.want("2\n2", "slipway export disk/export --exclude iso/; cat disk/export/current/index")
}

func TestACacheThatHasUsedUpTheInodesTakesANewVersion(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", "mount -t tmpfs -o size=64m,nr_inodes=400 none")
	s.sh("seq 500 | split -da3 -l1 - tree/x; slipway publish tree")
	addr := testport.Addr(t, "127.0.0.2")
	s.serve("slipway cache --data disk/cache --listen %s --size 32MB", addr)
	s.awaitLatest(addr, 1)
	s.sh("curl -fs 'http://%s/v/1/x[000-499]'; test $(df --output=iavail disk | tail -1) -ge 200", addr)
	s.sh("touch tree/index; slipway publish tree")
	s.awaitLatest(addr, 2)
}

func TestWhatGetHasFinishedOutlastsAPowerCut(t *testing.T) {
	need(t, "mkfs.ext4")
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", smallExt4)
	s.sh("echo content >tree/a; slipway publish tree; slipway get -o disk/got; touch disk/other; sync disk/other; cp image cut")
	s.mountOrSkip("after", "mount -o loop cut")
	s.want("content", "cat after/got/a")
}

func TestAdoptionCopiesAFileThatCanTakeNoMoreLinks(t *testing.T) {
	need(t, "mkfs.ext4")
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", smallExt4)
	s.sh("echo content >tree/a; cp -r tree disk/copy; cp tree/a tree/b; slipway publish tree; mkdir disk/links")
	for i := range 64_998 { // which leaves ext4 room for one more
		must(i, os.Link(s.dir+"/disk/copy/a", fmt.Sprint(s.dir, "/disk/links/", i)))
	}
	s.want("1\ncontent", "slipway export disk/export --adopt disk/copy; cat disk/export/current/b")
}

func TestAnExportLeavesOutASymlinkThatXFSCannotHold(t *testing.T) {
	need(t, "mkfs.xfs")
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", "truncate -s 300M image; mkfs.xfs -q image; mount -o loop image")
	s.sh("touch tree/a; ln -s %s tree/long; slipway publish tree", strings.Repeat("name/", 220))
	s.want("1\na", "slipway export disk/export; ls disk/export/current/")
}

// The disk is a thin volume, whose pool is full for a moment.
func TestAnExportKeepsNoFileWhoseSyncFailed(t *testing.T) {
	need(t, "mkfs.ext4", "fstrim")
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("pool", "mount -t tmpfs -o size=64m none")
	s.mountOrSkip("disk", "truncate -s 32M pool/image; mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 pool/image; fallocate -l 32M pool/image; mount -o loop pool/image")
	s.sh("fstrim disk; touch tree/index; slipway publish tree; slipway export disk/export; sync -f disk")
	s.write("tree/a.deb", testrepo.Binary(1, 6<<20))
	s.sh("slipway publish tree; mount -o remount,size=$(($(df -k --output=used pool | tail -1) + 2048))k pool")
	s.wantExit(1, "", "slipway export disk/export")
	s.sh("mount -o remount,size=64m pool; slipway export disk/export; umount disk; mount -o loop pool/image disk; cmp tree/a.deb disk/export/current/a.deb")
}

func TestAdoptionFetchesAFileThatItCannotRead(t *testing.T) {
	s := newExportSite(t)
	s.write("tree/a", "content")
	s.publish()
	s.sh("%s", s.user("mkdir /srv/copy; printf content >/srv/copy/a; chmod 0 /srv/copy/a; slipway export /srv/export --adopt /srv/copy"))
	s.want("content", "cat srv/export/current/a")
}

func TestAdoptionRefusesACopyInsideALargerModule(t *testing.T) {
	need(t, "rsync")
	s := newLoneSite(t, time.Hour)
	s.sh("touch tree/a; slipway publish tree; mkdir pub; cp -r tree pub/copy")
	s.write("rsyncd.conf", "[pub]\npath = $W/pub\n")
	_, port, _ := strings.Cut(testport.Addr(t, "127.0.0.1"), ":")
	s.serve("rsync --daemon --no-detach --address 127.0.0.1 --port %s --config rsyncd.conf </dev/null", port)
	s.awaitOutput("pub", "rsync rsync://127.0.0.1:%s", port)
	s.wantExit(3, "--leave-outer-modules", "slipway export export --adopt pub/copy")
	s.want("1", "test ! -L pub/copy; slipway export export --adopt pub/copy --leave-outer-modules")
}
