package session

import (
	"cmp"
	"net/http"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testrepo"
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

// redirecting answers for one host itself, with a redirect.
type redirecting struct {
	http.RoundTripper
	host, to string
}

func (d redirecting) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != d.host {
		return d.RoundTripper.RoundTrip(r)
	}
	header := http.Header{"Location": {d.to + r.URL.RequestURI()}}
	return &http.Response{StatusCode: http.StatusFound, Header: header, Body: http.NoBody, Request: r}, nil
}

func TestANamedMirrorDoesNotBorrowAnothersScope(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		own, private := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"f": "1"}, own, private)
		o := options(t, repo)
		o.Repo.Origins = []string{"192.0.2.9:7000"} // never contacted
		o.Repo.PublicURLs = []string{repo.Origin.URL}
		o.HTTPClient = &http.Client{Transport: redirecting{cmp.Or(o.HTTPClient, sharedHTTPClient()).Transport, "192.0.2.10", private.URL}}
		o.Mirrors = []string{"http://192.0.2.10", own.URL}
		wantFile(t, pin(t, openWith(t, o), 1), "f", "1")
		if asked := private.Requests("/"); asked > 0 {
			t.Errorf("it followed %d redirects to its own loopback", asked)
		}
	})
}

func TestCheckHeldAsksALocalMirrorThatTheCallerLists(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		local := repo.NewMirror()
		repo.Publish(files{"f": "1"}, local)
		o := options(t, repo)
		o.Repo.Origins = []string{"192.0.2.9:7000"} // never contacted
		if _, err := openWith(t, o).FirstHolder(t.Context(), 1, []string{local.URL}); err != nil {
			t.Error(err)
		}
	})
}
