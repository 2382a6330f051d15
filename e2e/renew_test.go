package e2e

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// expiredSite has a pin of release 1, whose package is unchanged in a later version.
func expiredSite(t *testing.T, m manager) *site {
	s := m.site(t, shortRetention)
	m.publish(s, 1)
	s.sh("%s", m.update)
	s.write("tree/other", "news")
	s.publish()
	s.awaitExpiry("1")
	return s
}

func TestAptDownloadRenewsThePin(t *testing.T) {
	s := expiredSite(t, managers["apt"])
	s.sh("apt-get download demo; cmp demo_1_all.deb tree/repo/pool/demo_1_all.deb")
}

func TestThePinIsRenewedWithTheOriginDown(t *testing.T) {
	m := managers["apt"]
	s := expiredSite(t, m)
	s.awaitFullList("2", "slipway pin --state $W --for urls")
	s.origin.Leader().Stop()
	m.wantInstall(s, 1)
}

func TestRenewalGoesByTheServersInTheList(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	for _, content := range []string{"1", "2"} {
		s.write("tree/f", content)
		s.publish()
	}
	gone := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) }))
	defer gone.Close()
	s.write("list", gone.URL+"/v/1/\n")
	if got := s.sh("slipway pin --renew --for urls --write list >/dev/null; cat list"); got != s.origin.Repo.OriginURLs()[0]+"/v/1/" {
		t.Errorf("the list is %q", got)
	}
}

func TestDnfPrintsURLsOfTheVersionJustPinned(t *testing.T) {
	s := expiredSite(t, managers["dnf"])
	if got := s.sh("%s", dnf+"-q repoquery --location demo"); !strings.Contains(got, "/v/2/") {
		t.Errorf("the location is %q", got)
	}
}

func TestPacmanRenewsThePinForALocalPackagesDependencies(t *testing.T) {
	m := managers["pacman"]
	s := expiredSite(t, m)
	s.write("local/.PKGINFO", "pkgname = local\npkgver = 1-1\narch = any\ndepend = demo\n")
	m.install = "tar -cf local.pkg.tar -C local .PKGINFO; sh pacman --config pacman.conf --noconfirm -U local.pkg.tar"
	m.wantInstall(s, 1)
}

func TestPacmansPinStaysWithItsPackageDatabase(t *testing.T) {
	m := managers["pacman"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	s.sh("sh pacman --config pacman.conf -Fy")
	for db, flags := range map[string]string{"a": "-Sy --dbpath $W/a", "b": "-Syb$W/b --", "c": "--dbpath=$W/c --sync --refresh"} {
		s.sh("mkdir %s; sh pacman --config pacman.conf %s", db, flags)
		if got := s.sh("sh pacman --config pacman.conf -Slb $W/%s", db); !strings.Contains(got, "demo 2-1") {
			t.Errorf("after %s, that database has %q", flags, got)
		}
	}
	m.wantInstall(s, 1)
}
