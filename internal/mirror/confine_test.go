package mirror

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
)

func TestAMirrorOfAPublicOriginSendsNothingToALoopbackRelay(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		local := newServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("it asked for %s", r.URL) }))
		u.editRepo(func(repo *config.Repo) {
			repo.Origins = []string{"192.0.2.9:7000"} // never contacted
			repo.PublicURLs = []string{u.URL}
		})
		u.list(time.Now(), local.URL)
		start(t, u.config()).await(u.publish(files{"file": {1}}))
		time.Sleep(2 * probeEvery)
	})
}
