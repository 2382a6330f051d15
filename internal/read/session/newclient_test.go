package session

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// deafMirror lists a mirror that has version 1, and hears of no other.
func deafMirror(repo *testrepo.Repo) {
	mirror := repo.NewMirror()
	repo.Publish(files{"f": "1"}, mirror)
	repo.List(mirror)
}

func TestANewClientGetsTheNewestVersion(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		deafMirror(repo)
		repo.Publish(files{"f": "2"})
		wantFile(t, pin(t, open(t, repo), 2), "f", "2")
	})
}

func TestANewClientLooksPastAnOriginNodeThatIsCutOff(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		deafMirror(repo)
		cutOff, follower := repo.NewMirror(), repo.NewMirror()
		for _, node := range []*testrepo.Server{cutOff, follower} {
			node.Take(repo.Head)
			repo.Config.Origins = append(repo.Config.Origins, strings.TrimPrefix(node.URL, "http://"))
		}
		repo.Publish(files{"f": "2"}, follower)
		for _, far := range []*testrepo.Server{repo.Origin, follower} {
			far.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				time.Sleep(300 * time.Millisecond)
				honest.ServeHTTP(w, r)
			})
		}
		for range 5 { // the nodes are shuffled
			pin(t, open(t, repo), 2)
		}
	})
}

func TestASilentOriginCostsANewClientOneSecond(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"f": "1"}, mirror)
		repo.List(mirror)
		repo.Config.Mirrors = []string{mirror.URL}
		repo.Origin.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		r := open(t, repo)
		for _, want := range []time.Duration{time.Second, 0} {
			began := time.Now()
			pin(t, r, 1)
			if took := time.Since(began); took != want {
				t.Errorf("the pin took %v, want %v", took, want)
			}
		}
	})
}

func TestANewClientKeepsToItsMirrorsIfItMayNotUseTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"f": "1"}, mirror)
		mirror.URL = strings.Replace(mirror.URL, "http:", "https:", 1)
		repo.List(mirror)
		mirror.HearOf(repo.Publish(files{"f": "2"}))
		o := options(t, repo)
		o.HTTPSOnly = true
		o.HTTPClient = &http.Client{Transport: withoutTLS{repo.HTTPClient.Transport}}
		pin(t, openWith(t, o), 1)
	})
}

type withoutTLS struct{ http.RoundTripper }

func (plain withoutTLS) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme = "http"
	return plain.RoundTripper.RoundTrip(r)
}
