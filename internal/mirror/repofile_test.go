package mirror

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestAMirrorThatReachesNobodyInTheListUsesTheOneInItsRepoFile(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		list := trust.MirrorList{Repository: "test", Time: time.Now(), Origins: []string{u.URL}}
		for range 200 {
			list.Mirrors = append(list.Mirrors, trust.Mirror{URL: "http://" + testcluster.Network.NewAddress(), Relay: true})
		}
		check(t, u.board.PostMirrors(must(u.online.SignMirrors(list))))
		unlisted := start(t, u.config())
		unlisted.await(u.publish(files{"file": noise(1, 2<<20)}))
		eventually(t, "the list", func() bool { return unlisted.board.State().MirrorsNote != nil })

		repo := must(config.LoadRepo(u.repo))
		repo.PublicURLs = []string{"http://" + testcluster.Network.NewAddress()}
		repo.Mirrors = []string{unlisted.url}
		c := Config{Repo: t.TempDir() + "/site.toml", Data: t.TempDir()}
		check(t, repo.Save(c.Repo))
		m := start(t, c)
		m.await(1)
		m.stop()

		m = start(t, c) // now with the list on its disk
		m.await(u.publish(files{"file": noise(2, 2<<20)}))
	})
}
