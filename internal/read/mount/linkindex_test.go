package mount

import (
	"fmt"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAFilesTimeFollowsItsVersionsSymlinks(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		own := repo.Publish(testrepo.Files{"r1/VERSION": "1", "r2/VERSION": "2", "links/current": "-> ../r1"}).Stamp
		repointed := repo.Publish(testrepo.Files{"links/current": "-> ../r2"}).Stamp
		repo.Publish(testrepo.Files{"news": "3"})
		repo.Publish(testrepo.Files{"links": testrepo.Deleted})
		k := newKernel(t, repo)
		expect := func(version string, want int64) {
			t.Helper()
			top, _ := k.lookup(versionsInode, version)
			dir, _ := k.lookup(top, "r2")
			var found fuse.EntryOut
			var stat fuse.AttrOut
			var listed int64
			k.Lookup(nil, &fuse.InHeader{NodeId: dir}, "VERSION", &found)
			k.GetAttr(nil, &fuse.GetAttrIn{InHeader: fuse.InHeader{NodeId: found.NodeId}}, &stat)
			k.walk(t, dir, "", func(_ uint64, _ string, e manifest.Entry) { listed = e.Stamp })
			if int64(found.Mtime) != want || int64(stat.Mtime) != want || listed != want {
				t.Errorf("version %s gives times %d, %d and %d, want %d", version, found.Mtime, stat.Mtime, listed, want)
			}
		}
		expect("2", repointed)
		expect("3", repointed)
		expect("4", own)
		expect("1", own)

		repo.Publish(testrepo.Files{"news": "5"})
		k.links.links.Add("gone", manifest.Entry{Target: "r2", Stamp: repointed})
		k.links.tree[0]++ // no server has it, as if it had expired
		expect("5", own)
	})
}

func (k *kernel) timeOf(version uint64, names ...string) int64 {
	node, _ := k.lookup(versionsInode, fmt.Sprint(version))
	for _, name := range names {
		node, _ = k.lookup(node, name)
	}
	return must(k.entry(node)).Stamp
}

func TestNoFileIsOlderThanTheRecoveryBeforeIt(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		kept := repo.Publish(testrepo.Files{"index": "1"})
		repo.Publish(testrepo.Files{"index": "lost"})
		recovered := repo.Recover(kept)
		later := repo.Publish(testrepo.Files{"news": ""})
		k := newKernel(t, repo)
		for version, want := range map[uint64]int64{1: kept.Stamp, recovered.Version: recovered.Stamp, later.Version: recovered.Stamp} {
			if got := k.timeOf(version, "index"); got != want {
				t.Errorf("version %d gives the time %d, want %d", version, got, want)
			}
		}
	})
}

func TestASymlinkThatIsPutBackDatesItsFiles(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"r1/index": "1", "r2/index": "2", "current": "-> r1"})
		k := newKernel(t, repo)
		k.timeOf(1, "r1", "index")
		repo.Publish(testrepo.Files{"current": "-> r2"})
		want := repo.Publish(testrepo.Files{"current": "-> r1"}).Stamp
		if got := k.timeOf(3, "r1", "index"); got != want {
			t.Errorf("got the time %d, want %d", got, want)
		}
	})
}
