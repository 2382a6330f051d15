package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// publishTwice publishes a release both in the folder repo and, as pacman's repository "extra", in the folder extra.
func (m manager) publishTwice(s *site, release int) {
	build := m.build
	m.build = func(s *site, release int) {
		build(s, release)
		s.sh("cd tree; rm -rf extra; cp -r repo extra; cd extra; [ ! -e harborline.db ] || { cp harborline.db extra.db; cp harborline.db far.db; }")
	}
	m.publish(s, release)
}

// offers are the commands that print a line for each source's release of demo, and patterns for a source and a release in those.
var offers = map[string]struct{ command, line string }{
	"apt":    {"apt-cache madison demo", `%[2]d \| slipway://%[1]s `},
	"dnf":    {dnf + "-q repoquery --queryformat '%{repoid} %{version}' demo", `%s %d`},
	"dnf5":   {dnf5 + `-q repoquery --queryformat '%{repoid} %{version}\n' demo`, `%s %d`},
	"pacman": {"sh pacman --config pacman.conf -Sl", `%s demo %d`},
}

func (s *site) wantOffers(tool string, releases map[string]int) {
	s.t.Helper()
	out := s.sh("%s", offers[tool].command)
	for source, release := range releases {
		if !regexp.MustCompile(fmt.Sprintf(offers[tool].line, source, release)).MatchString(out) {
			s.t.Errorf("%s doesn't offer release %d:\n%s", source, release, out)
		}
	}
	if strings.Count(out, "\n")+1 != len(releases) {
		s.t.Errorf("want %d sources:\n%s", len(releases), out)
	}
}

func TestEachSourceOfEachRepositoryIsUpdated(t *testing.T) {
	t.Parallel()
	for name, m := range managers {
		t.Run(name, func(t *testing.T) {
			tool := strings.TrimSuffix(name, "5")
			s := m.site(t, time.Hour)
			far := newLoneSite(t, time.Hour)
			m.publishTwice(s, 3)
			m.publishTwice(far, 1)
			s.setup("%s extra --path extra --unsigned", tool)
			s.setup("%s far --path extra --unsigned --repo %s", tool, far.origin.RepoFile)
			s.sh("%s", m.update)
			s.wantOffers(name, map[string]int{"harborline": 3, "extra": 3, "far": 1})

			m.publishTwice(s, 4)
			m.publishTwice(s, 5)
			m.publishTwice(far, 2)
			s.sh("%s", m.update)
			s.wantOffers(name, map[string]int{"harborline": 5, "extra": 5, "far": 2})
			m.wantInstall(s, 5)

			s.sh("slipway setup %s harborline --remove --root root", tool)
			m.publishTwice(s, 7)
			s.sh("%s", m.update)
			s.wantOffers(name, map[string]int{"extra": 7, "far": 2})
			m.wantInstall(s, 7)
		})
	}
}

func TestSourcesOfOneRepositoryGetOneVersion(t *testing.T) {
	t.Parallel()
	for name, m := range managers {
		t.Run(name, func(t *testing.T) {
			tool := strings.TrimSuffix(name, "5")
			s := m.site(t, time.Hour)
			m.publishTwice(s, 1)
			// The source that is pinned first has a mirror that stays at this version. The second is offered a newer one.
			behind, nowhere := testport.Addr(t, "127.0.0.4"), testport.Addr(t, "127.0.0.4")
			s.sh("slipway mirror --data behind --once")
			s.serve("slipway mirror --data behind --listen %s --source http://%s", behind, nowhere)
			s.awaitOutput("1", "curl -fs http://%s/latest", behind)
			s.setup("%s extra --path extra --unsigned --mirror http://%s", tool, behind)
			suite := map[string]string{"apt": "--suite stable --component main"}[tool]
			s.setup("%s harborline --path repo --unsigned --offline %s", tool, suite)
			m.publishTwice(s, 2)

			s.sh("%s", m.update)
			if tool == "dnf" { // whose next command would pin again
				s.sh("%s -Cq repoquery --queryformat '%%{repoid}=%%{version} ' demo | xargs | tee /dev/stderr | grep -x 'extra=1 harborline=1'", dnfs[name])
				return
			}
			s.wantOffers(name, map[string]int{"harborline": 1, "extra": 1})
		})
	}
}

func TestAptsPinStaysWithItsLists(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	m.publishTwice(s, 1)
	s.sh("%s", m.update)
	m.publishTwice(s, 2)
	const otherLists = "-o Dir::State::lists=$W/lists -o Dir::Cache::pkgcache= -o Dir::Cache::srcpkgcache="
	s.sh("mkdir lists; %s %s", m.update, otherLists)
	s.setup("apt extra --path extra --unsigned")
	s.sh("%s -o Dir::Etc::sourcelist=sources.list.d/slipway-extra.sources -o Dir::Etc::sourceparts=- -o APT::Get::List-Cleanup=0", m.update)
	m.publishTwice(s, 3)

	s.sh("apt-get download demo %s; test -e demo_2_all.deb", otherLists)
	m.install += "=1"
	m.wantInstall(s, 1)
}

func TestAnOutageIsToAptAsAnyDeadSource(t *testing.T) {
	m := managers["apt"]
	need(t, m.programs...)
	s, far := newLoneSite(t, time.Hour), newLoneSite(t, time.Hour)
	m.setUp(s)
	m.publish(s, 1)
	m.publish(far, 1)
	s.setup("apt far --path repo --unsigned --repo %s", far.origin.RepoFile)
	s.sh("%s", m.update)
	s.setupWithDefaultTimeout("apt far --path repo --unsigned --repo %s", far.origin.RepoFile)
	far.origin.Leader().Stop()
	m.publish(s, 2)
	if out := s.sh("apt-get update"); !strings.Contains(out, "W: Failed to fetch slipway://far/") {
		t.Errorf("apt gave no warning:\n%s", out)
	}
	s.wantOffers("apt", map[string]int{"harborline": 2, "far": 1})
	m.wantInstall(s, 2)
	if out, err := s.try("apt-get update --error-on=any"); err == nil {
		t.Errorf("a strict update succeeded:\n%s", out)
	}
}

// The repository has neither an InRelease nor a Release.gpg, and a pin ends with the origin.
func TestAptPassesOverAbsentIndexesWithTheOriginDown(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	s.origin.Leader().Stop()
	s.sh("%s", m.update)
	m.wantInstall(s, 2)
}

// A busy machine may miss the default of 3 s, so the update has several tries.
func TestASourceUpdatesWithinTheDefaultTimeout(t *testing.T) {
	t.Parallel()
	for name, m := range managers {
		t.Run(name, func(t *testing.T) {
			s := m.site(t, time.Hour)
			m.publish(s, 1)
			s.setupWithDefaultTimeout("%s harborline --path repo --unsigned", strings.TrimSuffix(name, "5"))
			s.sh("! grep -r %v root/etc", testcluster.Timeout)
			m.publish(s, 2)
			s.eventually("release 2 was installed", func() bool {
				_, err := s.try("%s; %s", m.update, m.install)
				installed, _ := os.ReadFile(s.dir + "/root/payload")
				return err == nil && string(installed) == payload(2)
			})
		})
	}
}

func TestASourceKeepsTheTimeoutThatItWasSetUpWith(t *testing.T) {
	t.Parallel()
	for name, m := range managers {
		t.Run(name, func(t *testing.T) {
			need(t, m.programs...)
			s := newLoneSite(t, time.Hour)
			s.sh("mkdir root")
			m.setUp(s)
			m.publish(s, 1)
			origin := httputil.NewSingleHostReverseProxy(must(url.Parse(s.origin.Repo.OriginURLs()[0])))
			// The freeze outlasts the default, and the 8 s that any one request may take.
			thaw := sync.OnceValue(func() time.Time { return time.Now().Add(9 * time.Second) })
			frozen := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(time.Until(thaw()))
				origin.ServeHTTP(w, r)
			}))
			defer frozen.Close()
			suite := map[string]string{"apt": "--suite stable --component main"}[name]
			s.setup("%s harborline --path repo --unsigned --offline --mirror %s %s", strings.TrimSuffix(name, "5"), frozen.URL, suite)
			s.sh("%s", m.update)
			m.wantInstall(s, 1)
		})
	}
}

func TestAnyUserDownloadsFromAnExpiredPin(t *testing.T) {
	if os.Geteuid() != 0 {
		testhost.Lacks(t, "only root can be another user")
	}
	s := expiredSite(t, managers["apt"])
	s.sh(`chmod 755 .. .; mkdir -m 777 home; cp $(command -v slipway) home; cd home; unset SLIPWAY_STATE
		HOME=$PWD PATH=$PWD:$PATH setpriv --reuid 65534 --regid 65534 --clear-groups apt-get download demo
		cmp demo_1_all.deb ../tree/repo/pool/demo_1_all.deb`)
}

func TestAptReadsAFlatRepositoryAndSourcePackages(t *testing.T) {
	need(t, "apt-get", "apt-ftparchive", "dpkg-deb")
	s := newLoneSite(t, time.Hour)
	s.confineApt()
	s.write("content/DEBIAN/control", "Package: g++\nVersion: 1~rc1\nArchitecture: all\nMaintainer: none\nDescription: demo\n")
	s.write("tree/a b/g++_1~rc1.dsc", "Format: 1.0\nSource: g++\nBinary: g++\nVersion: 1~rc1\nFiles:\nChecksums-Sha256:\n")
	s.sh(`cd 'tree/a b'; dpkg-deb -b $W/content .; apt-ftparchive packages . >Packages; apt-ftparchive sources . >Sources
		apt-ftparchive release . >$W/Release; mv $W/Release .`)
	s.publish()
	s.setup("apt flat --path 'a b' --unsigned --deb-src")
	s.sh(`apt-get update --error-on=any; apt-get download g++; apt-get source --download-only g++
		for file in g++_1~rc1_all.deb g++_1~rc1.dsc; do cmp $file "tree/a b/$file"; done`)
}
