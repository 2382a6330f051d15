package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A forger is a mirror that gives Slipway's client true answers, and stock tools an index and a package of its own.
type forger struct {
	*httptest.Server
	// mute makes it refuse Slipway's client.
	mute atomic.Bool
}

// newForger publishes release 1, and forges a package of the same name.
func newForger(s *site, m manager) *forger {
	s.write("content/payload", "forged")
	s.sh("mkdir -p tree/repo")
	m.build(s, 1)
	s.sh("mv tree/repo forged")
	m.publish(s, 1)
	f, honest := new(forger), httputil.NewSingleHostReverseProxy(must(url.Parse(s.origin.Repo.OriginURLs()[0])))
	routes := http.NewServeMux()
	routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if f.mute.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		honest.ServeHTTP(w, r)
	})
	routes.Handle("/v/1/repo/", http.StripPrefix("/v/1/repo/", http.FileServer(http.Dir(s.dir+"/forged"))))
	f.Server = httptest.NewServer(routes)
	s.t.Cleanup(f.Close)
	return f
}

func TestAnUnsignedSourceTakesNoForgedPackage(t *testing.T) {
	t.Parallel()
	for name, m := range managers {
		t.Run(name, func(t *testing.T) {
			s := m.site(t, time.Hour)
			f, tool := newForger(s, m), strings.TrimSuffix(name, "5")
			s.setup("%s harborline --path repo --unsigned --mirror %s", tool, f.URL)
			if out, err := s.try("%s; %s", m.update, m.install); err == nil {
				t.Errorf("the install succeeded:\n%s", out)
			}
			s.sh("test ! -e root/payload; rm -rf root/cache/*")

			s.setup("%s harborline --path repo --unsigned --mirror %s", tool, s.mirrors[0])
			s.sh("%s", m.update)
			m.wantInstall(s, 1)
		})
	}
}

func TestDnfPassesOverAForgedIndex(t *testing.T) {
	forEachDnf(t, func(t *testing.T, m manager, _ string) {
		s := m.site(t, time.Hour)
		// The forger asks the origin, so that never answers much later, which would leave it out of the list.
		s.setup("dnf harborline --path repo --unsigned --mirror %s --mirror %s", newForger(s, m).URL, s.origin.Repo.OriginURLs()[0])
		m.wantInstall(s, 1)
	})
}

func TestAptTakesNoForgedIndex(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	s.setup("apt harborline --path repo --unsigned --mirror %s", newForger(s, m).URL)
	if out, err := s.try("%s", m.update); err == nil {
		t.Errorf("the update succeeded:\n%s", out)
	}
}

// An earlier release may have let such an index in.
func TestAptInstallsNothingThatItCannotLookUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edit string
		mute bool
	}{
		"no server answers": {"", true},
		"it has no SHA-256": {`s/^SHA256:.*/SHA512: $(sha512sum forged/pool/* | cut -d' ' -f1)/`, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := managers["apt"]
			s := m.site(t, time.Hour)
			f := newForger(s, m)
			s.sh("mv forged kept; cp -r tree/repo forged")
			s.setup("apt harborline --path repo --unsigned --mirror %s", f.URL)
			s.sh("%s; rm -r forged; mv kept forged", m.update)
			s.sh(`cd root/var/lib/apt/lists; list=$PWD/$(echo *Packages*); cd $W; rm $list root/var/cache/apt/*.bin
				sed "%s" forged/dists/stable/main/binary-amd64/Packages >${list%%Packages*}Packages`, c.edit)
			if c.mute {
				s.setupWithDefaultTimeout("apt harborline --path repo --unsigned --mirror %s --offline --suite stable --component main", f.URL)
			}
			f.mute.Store(c.mute)
			if out, err := s.try("%s", m.install); err == nil || !strings.Contains(out, "Failed to fetch") {
				t.Errorf("%v:\n%s", err, out)
			}
			s.sh("test ! -e root/payload")
		})
	}
}
