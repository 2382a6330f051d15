package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

// forgeryIsRefused sets up an unsigned source at a mirror that gives stock tools an index and a package of its own.
func forgeryIsRefused(t *testing.T, name, flags string) error {
	m := managers[name]
	s := m.site(t, time.Hour)
	s.write("content/payload", "forged")
	s.sh("mkdir -p tree/repo")
	m.build(s, 9)
	s.sh("mv tree/repo forged")
	m.publish(s, 1)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(must(url.Parse(s.origin.Repo.OriginURLs()[0]))))
	routes.Handle("/v/1/repo/", http.StripPrefix("/v/1/repo/", http.FileServer(http.Dir(s.dir+"/forged"))))
	forger := httptest.NewServer(routes)
	defer forger.Close()

	s.setup("%s harborline --path repo --unsigned --offline --mirror %s %s", name, forger.URL, flags)
	s.sh("%s", m.update)
	if _, err := s.try("%s", m.install); err == nil {
		return errors.New("the forged package was installed")
	}
	return nil
}

func TestAptRefusesAForgedPackageOfAnUnsignedSource(t *testing.T) {
	if err := forgeryIsRefused(t, "apt", "--suite stable --component main"); err != nil {
		t.Error(err)
	}
}

func TestKnownDnfAndPacmanRefuseAForgedPackageOfAnUnsignedSource(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"dnf", "pacman"} {
		t.Run(name, func(t *testing.T) {
			testbug.Known(t, "unsigned-source-takes-a-forged-package", forgeryIsRefused(t, name, ""))
		})
	}
}
