package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestASymlinkPassesItsTimeToAllThatItLeadsTo(t *testing.T) {
	for name, c := range map[string]struct {
		links symlinks
		want  map[string]int64
	}{
		"a folder":        {symlinks{"current": {"r2", 5}}, map[string]int64{"r2/a/b": 5, "r1/a": 0, "r22/a": 0}},
		"a file":          {symlinks{"iso/new": {"./b.iso", 5}}, map[string]int64{"iso/b.iso": 5, "iso/a.iso": 0}},
		"the latest":      {symlinks{"a": {"d", 5}, "b": {"d/", 7}, "c": {"d/e", 6}}, map[string]int64{"d/e/f": 7}},
		"a chain":         {symlinks{"a": {"b", 9}, "b": {"d", 2}}, map[string]int64{"d/f": 9}},
		"up from another": {symlinks{"a": {"b/../f", 2}, "b": {"d/e", 9}}, map[string]int64{"d/f": 9, "f": 0}},
		"one beneath":     {symlinks{"a": {"d", 9}, "d/e/l": {"../../pool/x", 2}, "dd/l": {"../y", 3}}, map[string]int64{"pool/x": 9, "pool/z": 0, "y": 3}},
		"the root":        {symlinks{"self": {".", 4}}, map[string]int64{"d/f": 4}},
		"nowhere":         {symlinks{"loop": {"loop", 4}, "out": {"../d", 4}, "absolute": {"/d", 4}}, map[string]int64{"d/f": 0}},
	} {
		times := c.links.times()
		for path, want := range c.want {
			if got := times.at(path); got != want {
				t.Errorf("%s: %s has time %d, want %d", name, path, got, want)
			}
		}
	}
}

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
		k.links.links["gone"] = symlink{"r2", repointed}
		k.links.tree[0]++ // no server has it, as if it had expired
		expect("5", own)
	})
}
