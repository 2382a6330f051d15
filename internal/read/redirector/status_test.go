package redirector

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// unreachable fails the requests for some servers.
type unreachable struct {
	http.RoundTripper
	url string
}

func (u unreachable) RoundTrip(r *http.Request) (*http.Response, error) {
	if "http://"+r.URL.Host == u.url {
		return nil, errors.New("no route")
	}
	return u.RoundTripper.RoundTrip(r)
}

func TestAPeerThatCanGiveNoIndexFailsItsCheck(t *testing.T) {
	for name, strike := range map[string]func(*site, *door){
		"it can't save the floor": func(s *site, d *door) {
			d.obstructFloor()
			s.release(s.a, s.b)
		},
		"it can't reach the version": func(s *site, d *door) {
			d.config.HTTPClient = &http.Client{Transport: unreachable{s.HTTPClient.Transport, s.Origin.URL}}
			d.start()
			s.release()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateThree(t, func(s *site, doors []*door) {
				doors[0].wantBody("1", "/a/InRelease", as(1)...)
				strike(s, doors[0])
				settle()
				doors[1].wantBody("2", "/a/InRelease", as(2)...)
				doors[0].wantStatus(http.StatusServiceUnavailable, "/a/InRelease", as(3)...)
				doors[0].wantStatus(http.StatusServiceUnavailable, "/healthz")
				doors[1].wantStatus(http.StatusOK, "/healthz")
			})
		})
	}
}

func TestAVersionThatNobodyHasTakenIsWithdrawnWhenItsServersFail(t *testing.T) {
	for name, mirrored := range map[string]bool{"a mirror had it": true, "its indexes are in stock": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				s.start()
				s.wantBody("1", "/a/InRelease", as(1)...)
				if mirrored {
					s.release(s.a)
				} else {
					s.release()
				}
				settle()
				if status := s.wantStatus(http.StatusOK, "/healthz").body; !strings.Contains(status, `"version":2`) {
					t.Errorf("the status is %s", status)
				}
				s.a.Stop()
				s.Origin.Stop()
				for machine := range 2 {
					settle()
					s.wantStatus(http.StatusOK, "/healthz")
					s.wantBody("1", "/a/InRelease", as(2+machine)...)
					s.start()
				}
			})
		})
	}
}

func TestAnEmptyRepositoryIsNoOutage(t *testing.T) {
	testrepo.Simulate(t, func(t *testing.T, r *testrepo.Repo) {
		s := &site{Repo: r, t: t}
		s.client = &http.Client{Transport: &http.Transport{DialContext: s.network.Dial, DisableKeepAlives: true}}
		s.door = s.newDoor()
		s.start()
		defer func() { s.stop() }()
		settle()
		if status := s.get("/status").body; strings.Contains(status, "No source") || !strings.Contains(status, "nothing has been published") {
			t.Errorf("the status is %s", status)
		}
		r.Origin.Stop()
		settle()
		if status := s.get("/status").body; !strings.Contains(status, "No source") {
			t.Errorf("with the origin down the status is %s", status)
		}
	})
}

func TestAFullDiskKeepsTheVersionThatWasOnOfferThoughNobodyHadTakenIt(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.release(s.a, s.b)
		settle()
		s.obstructFloor()
		s.release(s.a, s.b)
		settle()
		s.wantBody("2", "/a/InRelease")
		s.wantStatus(http.StatusOK, "/healthz")
	})
}

func (d *door) obstructFloor() {
	floor := must(filepath.Glob(d.config.State + "/redirector/*/floor"))[0]
	must(0, errors.Join(os.Remove(floor), os.MkdirAll(floor+"/obstacle", 0o700)))
}

func TestANewRedirectorStartsFromTheMirrorsWhileTheOriginIsDown(t *testing.T) {
	simulate(t, func(s *site) {
		s.config.Repository.Mirrors = []string{s.a.URL, s.b.URL}
		s.Origin.Stop()
		s.start()
		settle()
		s.wantBody("1", "/a/InRelease", as(1)...)
		s.wantStatus(http.StatusFound, "/pool/app_1.deb", as(1)...)
	})
}
