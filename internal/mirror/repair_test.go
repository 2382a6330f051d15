package mirror

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// loseContent leaves a stopped mirror its list of versions and nothing else.
func loseContent(t *testing.T, c Config) {
	for _, dir := range []string{"index", "packs"} {
		check(t, os.RemoveAll(filepath.Join(c.Data, store.DirName, dir)))
	}
}

func TestVersionThatLostObjectsIsNotOfferedUntilRepaired(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"a/b/file": noise(1, 1<<20)}))
		m.stop()
		loseContent(t, c)

		u.refuse(wire.PathObjects)
		m = start(t, c)
		m.expect("/latest", 503, nil)
		m.expect("/v/1/a/b/file", 503, nil)
		if s := m.status(); s.Version != 0 || !strings.Contains(strings.Join(s.Problems, ""), "lost part") {
			t.Errorf("status: version %d, problems %q", s.Version, s.Problems)
		}
		u.intercept.Store(nil)
		eventually(t, "the repair", func() bool { return m.status().Version == 1 })
		m.expect("/v/1/a/b/file", 200, noise(1, 1<<20))
	})
}

func TestOnceRepairsEveryLevelOfATree(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.publish(files{"a/b/file": noise(1, 1<<20)})
		c := u.config()
		for range 2 {
			loseContent(t, c)
			m := must(Open(c, logTo(t)))
			must(m.SyncOnce(t.Context(), time.Minute))
			check(t, m.store.Verify(t.Context(), func(store.Problem) {}))
			check(t, m.Close())
		}
	})
}

func TestAWaitLeavesOutAMirrorThatHasLostPartOfItsVersion(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		f := &flotilla{Cluster: origin, t: t, repo: origin.RepoFile}
		f.publish()
		m := f.keyed("mirror").start(t)
		m.await(1)
		m.stop()
		loseContent(t, m.settings)
		m.settings.DownloadLimit = payload / 100
		m.start(t)
		time.Sleep(20 * time.Second)
		must(admin.AwaitFleet(t.Context(), f.Repo, admin.Goal{Version: 1, Deadline: time.Hour}, time.Hour))
		m.expect("/v/1/file", 200, f.content)
	})
}
