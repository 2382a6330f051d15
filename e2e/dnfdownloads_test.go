package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

const (
	manyPackages = 24
	dnfLogging   = "[main]\nskip_if_unavailable=False\ndebuglevel=10\nlogfilelevel=10\nlog_size=0\n"
)

// buildMany fills a folder with a repository of the packages NAME-0, NAME-1 and so on.
func (s *site) buildMany(dir, name string, count int) {
	spec := "Name: " + name + "\nVersion: 1\nRelease: 1\nSummary: demo\nLicense: none\nBuildArch: noarch\n%description\n"
	for i := range count {
		spec += fmt.Sprintf("%%package %d\nSummary: demo\n%%description %[1]d\n%%files %[1]d\n", i)
	}
	s.write("demo.spec", spec)
	s.sh(`rpmbuild -bb -D "_rpmdir $W/%s" -D "_tmppath $W" demo.spec; createrepo_c %[1]s`, dir)
}

// packagesAskedOf goes by the URLs that librepo logs.
func (s *site) packagesAskedOf(servers ...string) (count int) {
	for _, url := range strings.Fields(s.sh(`grep -rhoE 'http://[^ ]*/demo-[^ ]*\.rpm' root/var/log | sort -u`)) {
		if server, _, _ := strings.Cut(url, "/v/"); slices.Contains(servers, server) {
			count++
		}
	}
	return count
}

// wantDownloadsFrom fetches every package, beside another repository's, under each of some settings.
// It expects all of ours to come from some servers.
func (s *site) wantDownloadsFrom(dnf string, servers ...string) {
	s.buildMany("other", "aaa", 1)
	other := httptest.NewServer(http.FileServer(http.Dir(s.dir + "/other")))
	defer other.Close()
	s.write("root/etc/yum.repos.d/aaa.repo", "[aaa]\nname=aaa\ngpgcheck=0\nbaseurl="+other.URL+"\n")
	for _, settings := range []string{
		"max_parallel_downloads=20",
		"max_parallel_downloads=10\nmax_downloads_per_mirror=1",
		"fastestmirror=True",
	} {
		s.write("dnf.conf", dnfLogging+settings+"\n")
		s.sh("rm -rf root/var/cache root/var/log; %s -y install --downloadonly 'aaa-*' 'demo-*'", dnf)
		if fetched := s.packagesAskedOf(servers...); fetched != manyPackages {
			s.t.Errorf("with %q, %d of %d packages came from %s", settings, fetched, manyPackages, servers)
		}
		if out, err := s.try("find root/var/cache -name 'fastestmirror*' | xargs -r grep 127.0.0"); err == nil && out != "" {
			s.t.Errorf("with %q, dnf sorted the servers by distance:\n%s", settings, out)
		}
	}
}

func TestDnfLeavesTheOriginAlone(t *testing.T) {
	forEachDnf(t, func(t *testing.T, m manager, dnf string) {
		s := m.site(t, time.Hour)
		s.buildMany("tree/repo", "demo", manyPackages)
		s.publish()
		s.wantDownloadsFrom(dnf, s.mirrors...)
	})
}

func TestDnfTakesEveryPackageFromTheFirstNamedServer(t *testing.T) {
	forEachDnf(t, func(t *testing.T, m manager, dnf string) {
		s := m.site(t, time.Hour)
		s.buildMany("tree/repo", "demo", manyPackages)
		s.publish()
		s.setup("dnf harborline --path repo --unsigned --mirror %s --mirror %s", s.mirrors[0], s.mirrors[1])
		s.wantDownloadsFrom(dnf, s.mirrors[0])
	})
}

func TestDnfPrintsTheURLsOfThePinnedVersion(t *testing.T) {
	forEachDnf(t, func(t *testing.T, m manager, dnf string) {
		s := m.site(t, time.Hour)
		m.publish(s, 1)
		s.sh("%s; %s -Cq repoquery --location demo | grep /v/1/", m.update, dnf)
		s.write("tree/other", "news")
		s.publish()
		// A user with no cache starts from root's.
		s.sh("%s --setopt cachedir=$W/users -q repoquery --location demo | grep /v/2/", dnf)
		s.sh("%s -q repoquery --location demo | grep /v/2/", dnf)
	})
}

func TestDnfTurnsToAnotherMirrorBeforeTheOrigin(t *testing.T) {
	forEachDnf(t, func(t *testing.T, m manager, dnf string) {
		need(t, m.programs...)
		s, stop := newLoneSite(t, time.Hour), map[string]func(){}
		for i := range 2 {
			addr := testport.Addr(t, "127.0.0.2")
			s.sh("slipway grant mirror m%d -o m%[1]d.key", i)
			stop["http://"+addr] = s.serve("slipway mirror --data m%d --key m%[1]d.key --listen %s --advertise http://%[2]s", i, addr)
			s.mirrors = append(s.mirrors, "http://"+addr)
		}
		m.setUp(s)
		s.buildMany("tree/repo", "demo", manyPackages)
		s.publish()
		s.write("dnf.conf", dnfLogging)
		cmd := s.command(t.Context(), "exec "+dnf+"install --downloadonly 'demo-*' >dnf.out 2>&1")
		answer := must(cmd.StdinPipe())
		must(cmd, cmd.Start())
		s.awaitOutput("Is this ok", "cat dnf.out")
		first, _, _ := strings.Cut(s.sh("grep -rhom1 'http://[^<]*' root/var/cache --include metalink.xml"), "/v/")
		stop[first]()
		must(io.WriteString(answer, "y\n"))
		if err := cmd.Wait(); err != nil {
			t.Fatalf("%v:\n%s", err, s.sh("cat dnf.out"))
		}
		if n := s.packagesAskedOf(s.origin.Repo.OriginURLs()...); n > 0 {
			t.Errorf("the origin was asked for %d of %d packages", n, manyPackages)
		}
	})
}
