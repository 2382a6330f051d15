package e2e

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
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

func TestAnUpdateOfAnotherSourceLeavesAptsPin(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	s.sh("touch other.list; %s -o Dir::Etc::sourcelist=$W/other.list -o Dir::Etc::sourceparts=- -o APT::Get::List-Cleanup=0", m.update)
	m.wantInstall(s, 1)
	s.sh("%s", m.update)
	m.wantInstall(s, 2)
}

func TestThePinIsRenewedWithTheOriginDown(t *testing.T) {
	m := managers["apt"]
	s := expiredSite(t, m)
	s.awaitFullList("2", "slipway pin --state $W --for urls")
	// The hook waits out its timeout for the origin, which might still have the version.
	s.setup("apt harborline --path repo --unsigned --timeout 20s")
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
	forEachDnf(t, func(t *testing.T, m manager, dnf string) {
		s := expiredSite(t, m)
		if got := s.sh("%s", dnf+"-q repoquery --location demo"); !strings.Contains(got, "/v/2/") {
			t.Errorf("the location is %q", got)
		}
		s.sh(`curl -fs "$(%s -q repoquery --location demo)" | cmp - tree/repo/noarch/demo*`, dnf)
	})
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

func TestRenewalReplacesDeadServersOfAYoungVersion(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.write("tree/f", "1")
	s.publish()
	dead := "http://" + testport.Addr(t, "127.0.0.1") + "/v/1/"
	const renew = "slipway pin --renew --for urls --write list %s >/dev/null; cat list"
	s.sh("slipway pin; echo %s >list", dead)
	if got := s.sh(renew, ""); got != s.origin.Repo.OriginURLs()[0]+"/v/1/" {
		t.Errorf("the list is %q", got)
	}
	s.origin.Leader().Stop()
	s.sh("echo %s >list", dead)
	if got := s.sh(renew, "--timeout 1ms"); got != dead {
		t.Errorf("with no server up the list is %q", got)
	}
}

func TestPacmanWithAnotherConfigOrRootLeavesTheSystemsPin(t *testing.T) {
	m := managers["pacman"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	s.sh(`mkdir -p other/var/lib/pacman other/cache; sed "/^Include/!s|$W/root|$W/other|" pacman.conf >other.conf; sh pacman --config other.conf -Sy`)
	m.wantInstall(s, 1)

	// With no server to be found, a local package still installs.
	s.setupWithDefaultTimeout("pacman harborline --path repo --unsigned --offline --mirror http://%s", testport.Addr(t, "127.0.0.1"))
	s.sh(`mkdir -p rescue/db
		sh pacman --config pacman.conf --root $W/rescue --dbpath $W/rescue/db --noconfirm -U tree/repo/demo-2*; test -e rescue/payload`)
}

func TestPacmanRefreshesAnotherDatabaseForAServiceWithNoHome(t *testing.T) {
	m := managers["pacman"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	if out, err := s.try("unshare -m true"); err != nil {
		testhost.Lacks(t, "root's state folder can't be hidden: ", out)
	}
	got := s.sh(`unset HOME SLIPWAY_STATE XDG_STATE_HOME; mkdir db lib
		unshare -m sh -ec 'mount --bind lib /var/lib; sh pacman --config pacman.conf -Syb $W/db; sh pacman --config pacman.conf -Slb $W/db'`)
	if !strings.Contains(got, "demo 1-1") {
		t.Errorf("that database has %q", got)
	}
}

func TestAnotherPacmanDatabaseHasItsOwnPinThroughNestedIncludes(t *testing.T) {
	m := managers["pacman"]
	s := m.site(t, time.Hour)
	s.write("conf.d/harbor line.conf", "\tInclude=$W/link ")
	s.write("pacman.conf", pacmanOptions+"Include = $W/conf.d/*.conf\n")
	s.sh("ln -s root/etc/slipway/pacman/harborline/section.conf link")
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	got := s.sh("mkdir db; sh pacman --config pacman.conf -Syb $W/db; sh pacman --config pacman.conf -Slb $W/db")
	if !strings.Contains(got, "demo 2-1") {
		t.Errorf("that database has %q", got)
	}
	m.wantInstall(s, 1)
}

func TestPacmanTakesItsConfigFromAPipe(t *testing.T) {
	m := managers["pacman"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh("cat pacman.conf | sh pacman --config /dev/stdin -Sy")
	m.wantInstall(s, 1)
}
