package mirror

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
)

func TestAKeylessMirrorHearsOfAnOrderThatItsRelayMisses(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		bad := []byte("a backdoor")
		version := u.publish(files{"bad": bad})
		route, repo, c := newServer(t, proxyTo(u.URL)), must(config.LoadRepo(u.repo)), u.config()
		repo.PublicURLs = []string{route.URL}
		c.Repo = filepath.Join(t.TempDir(), "repo.toml")
		check(t, repo.Save(c.Repo))
		relay := start(t, c)
		relay.await(version)
		m := start(t, u.config(), relay.url)
		m.await(version)
		time.Sleep(time.Minute)

		check(t, route.Listener.Close())
		route.CloseClientConnections()
		u.order(bad)
		time.Sleep(2 * probeEvery)
		relay.expect("/v/1/bad", http.StatusOK, bad)
		m.expect("/v/1/bad", http.StatusUnavailableForLegalReasons, nil)
	})
}
