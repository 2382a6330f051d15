package session

import (
	"net/http"
	"testing"

	"github.com/harborline/slipway/internal/testrepo"
)

func TestAReaderAsksALoopbackMirrorOfAPublicOriginOnlyIfItIsNamed(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		local := repo.NewMirror()
		repo.Publish(files{"f": "1"}, local)
		repo.List(local)
		o := options(t, repo)
		o.Repo.Origins = []string{"192.0.2.9:7000"} // never contacted
		o.Repo.PublicURLs = []string{repo.Origin.URL}

		wantFile(t, pin(t, openWith(t, o), 1), "f", "1")
		if asked := local.Requests("/"); asked > 0 {
			t.Errorf("it sent %d requests to its own loopback", asked)
		}
		o.StateDir = t.TempDir()
		wantFile(t, pin(t, openWith(t, o, local), 1), "f", "1")
	})
}

func TestAReaderTrustsAnAddressInItsOwnSettings(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		local := repo.NewMirror()
		repo.Publish(files{"f": "1"}, local)
		o := options(t, repo)
		o.Repo.Origins = []string{"192.0.2.9:7000"} // never contacted
		o.Repo.PublicURLs = []string{repo.Origin.URL}
		o.Repo.Mirrors = []string{local.URL}
		repo.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.WriteHeader(http.StatusServiceUnavailable)
		})
		wantFile(t, pin(t, openWith(t, o), 1), "f", "1")
	})
}
