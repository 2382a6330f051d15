package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestLatestIsNeverBelowWhatAnotherProcessHasSeen(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(testrepo.Files{"f": "1"}, behind)
		repo.Publish(testrepo.Files{"f": "2"})
		o := session.Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient}
		user := must(session.Open(o))
		defer user.Close()
		o.Mirrors = []string{behind.URL}
		v := newVersions(must(session.Open(o)), 0)
		defer v.reader.Close()
		defer v.close()

		before := must(v.latest(t.Context()))
		defer must(user.Pin(t.Context())).Close()
		if after := must(v.latest(t.Context())); before != 1 || after != 2 {
			t.Errorf("latest was %d, and then %d", before, after)
		}
	})
}

func TestACachedVersionGoesStaleOnceARecoveryGivesItUp(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"f": "1"})
		repo.Publish(testrepo.Files{"f": "2"})
		k := newKernel(t, repo)
		k.lookup(versionsInode, "1")
		top, _ := k.lookup(versionsInode, "2")
		file, _ := k.lookup(top, "f")
		var attr fuse.AttrOut
		ofOpenFile := &fuse.GetAttrIn{InHeader: fuse.InHeader{NodeId: file}, Flags_: fuse.FUSE_GETATTR_FH}
		k.GetAttr(nil, ofOpenFile, &attr)

		repo.GiveUpAfter(1)
		time.Sleep(9 * time.Second)
		// Before a read from its cache, the kernel asks for attributes that have timed out.
		if read := k.GetAttr(nil, ofOpenFile, new(fuse.AttrOut)); read != fuse.Status(syscall.ESTALE) || attr.Timeout() > time.Minute {
			t.Errorf("an open file gives %v after %v", read, attr.Timeout())
		}
		_, entered := k.lookup(versionsInode, "2")
		opened := k.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: file}}, new(fuse.OpenOut))
		_, kept := k.lookup(versionsInode, "1")
		if stale := fuse.Status(syscall.ESTALE); entered != stale || opened != stale || kept != fuse.OK {
			t.Errorf("the version gives %v, its file %v, and the one before %v", entered, opened, kept)
		}
	})
}
