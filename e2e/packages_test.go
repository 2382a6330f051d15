package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

const (
	payloadSize    = 1 << 20
	shortRetention = time.Second
)

// A manager is a package manager, set up by "slipway setup" to install under $W/root.
type manager struct {
	programs []string
	setUp    func(*site)
	// build fills tree/repo with a repository whose only package is this release
	// of "demo", which installs the folder "content".
	build           func(s *site, release int)
	update, install string
	extension       string
}

const dnf = "dnf -c dnf.conf --setopt pluginpath=$W/plugins --installroot $W/root --releasever 1 "

var dnf5Program = newerTool("DNF5", "dnf5")

var dnf5 = dnf5Program + " --config $W/dnf.conf --installroot $W/root --releasever 1 "

var dnfs = map[string]string{"dnf": dnf, "dnf5": dnf5}

var managers = map[string]manager{
	"apt": {
		programs: []string{"apt-get", "dpkg-deb"},
		setUp: func(s *site) {
			s.confineApt()
			s.setup("apt harborline --path repo --suite stable --component main --unsigned --offline")
		},
		build: func(s *site, release int) {
			control := fmt.Sprintf("Package: demo\nVersion: %d\nArchitecture: all\nMaintainer: none\nDescription: demo\n", release)
			s.write("content/DEBIAN/control", control)
			name := fmt.Sprintf("pool/demo_%d_all.deb", release)
			s.sh("mkdir tree/repo/pool; dpkg-deb -Znone --root-owner-group -b content tree/repo/%s", name)
			deb := must(os.ReadFile(s.dir + "/tree/repo/" + name))
			index := fmt.Sprintf("%sFilename: %s\nSize: %d\nSHA256: %x\n", control, name, len(deb), sha256.Sum256(deb))
			s.write("tree/repo/dists/stable/main/binary-amd64/Packages", index)
			s.write("tree/repo/dists/stable/Release", fmt.Sprintf(
				"Suite: stable\nComponents: main\nArchitectures: amd64\nDate: %s\nSHA256:\n %x %d main/binary-amd64/Packages\n",
				time.Now().UTC().Format(time.RFC1123), sha256.Sum256([]byte(index)), len(index)))
		},
		update:    "apt-get update --error-on=any",
		install:   "apt-get install -y demo",
		extension: ".deb",
	},
	"dnf": {
		programs:  []string{"dnf", "rpmbuild", "createrepo_c"},
		setUp:     setUpDnf,
		build:     buildRPMs,
		update:    dnf + "makecache",
		install:   dnf + "-y install --best demo",
		extension: ".rpm",
	},
	"dnf5": {
		programs:  []string{dnf5Program, "rpmbuild", "createrepo_c"},
		setUp:     setUpDnf,
		build:     buildRPMs,
		update:    dnf5 + "makecache",
		install:   dnf5 + "-y install demo; " + dnf5 + "-y upgrade demo",
		extension: ".rpm",
	},
	"pacman": {
		programs: []string{"pacman", "tar"},
		setUp: func(s *site) {
			if os.Geteuid() != 0 {
				testhost.Lacks(s.t, "pacman installs only as root")
			}
			s.sh("mkdir -p root/cache root/var/lib/pacman; ln -s root/usr/local/bin/pacman .")
			s.setup("pacman harborline --path repo --unsigned --offline")
			s.write("pacman.conf", pacmanOptions+"Include = $W/root/etc/slipway/pacman/*/section.conf\n")
		},
		build: func(s *site, release int) {
			name := fmt.Sprintf("demo-%d-1-any.pkg.tar", release)
			s.write("content/.PKGINFO", fmt.Sprintf("pkgname = demo\npkgver = %d-1\narch = any\n", release))
			s.sh("tar -cf tree/repo/%s -C content .PKGINFO payload", name)
			pkg, entry := must(os.ReadFile(s.dir+"/tree/repo/"+name)), fmt.Sprintf("demo-%d-1", release)
			s.write(entry+"/desc", fmt.Sprintf("%%FILENAME%%\n%s\n\n%%NAME%%\ndemo\n\n%%VERSION%%\n%d-1\n\n%%CSIZE%%\n%d\n\n%%SHA256SUM%%\n%x\n\n%%ARCH%%\nany\n\n%%PACKAGER%%\nnone\n\n",
				name, release, len(pkg), sha256.Sum256(pkg)))
			s.sh("tar -czf tree/repo/harborline.db %s; cp tree/repo/harborline.db tree/repo/harborline.files", entry)
		},
		update:    "sh pacman --config pacman.conf -Sy",
		install:   "sh pacman --config pacman.conf --noconfirm -S demo",
		extension: ".pkg.tar",
	},
}

const pacmanOptions = "[options]\nRootDir = $W/root\nDBPath = $W/root/var/lib/pacman\nCacheDir = $W/root/cache\nLogFile = $W/root/log\n" +
	"GPGDir = $W/root/etc/pacman.d/gnupg\n"

// setup runs "slipway setup" for $W/root, and makes its files refer to each other there.
// The hooks get a timeout that a busy machine doesn't reach.
func (s *site) setup(format string, args ...any) {
	s.t.Helper()
	s.setupWithDefaultTimeout("--timeout %v %s", testcluster.Timeout, fmt.Sprintf(format, args...))
}

func (s *site) setupWithDefaultTimeout(format string, args ...any) {
	s.t.Helper()
	out := s.sh("slipway setup %s --root root", fmt.Sprintf(format, args...))
	if _, pin, asked := strings.Cut(out, "touch "); asked { // as a package's install script does
		s.sh("mkdir -p root/var/lib/pacman; touch root%s", strings.Fields(pin)[0])
	}
	s.sh(`grep -rl 'slipway setup' root/etc | xargs sed -Ei "s#([ =\"]|file://|json:)/(etc|var)/#\1$W/root/\2/#"`)
	s.env = append(s.env, "SLIPWAY_STATE="+s.dir) // or root would use the machine's
}

// confineApt makes apt keep to $W/root.
func (s *site) confineApt() {
	s.sh("mkdir -p root; cd root; mkdir -p etc/apt/preferences.d etc/apt/apt.conf.d var/lib/dpkg/updates var/cache/apt var/log/apt; touch var/lib/dpkg/status")
	s.write("apt.conf", `
		Acquire::Retries "0";
		Dir "$W/root";
		Dir::State::status "$W/root/var/lib/dpkg/status";
		APT::Architecture "amd64";
		APT::Sandbox::User "";
		DPkg::Options { "--root=$W/root"; "--force-not-root"; "--log=/dev/null"; };
	`)
	s.env = append(s.env, "APT_CONFIG="+s.dir+"/apt.conf")
}

func setUpDnf(s *site) {
	if os.Geteuid() != 0 {
		testhost.Lacks(s.t, "dnf installs only as root")
	}
	s.setup("dnf harborline --path '$first${second}po' --unsigned --offline")
	s.env = append(s.env, "DNF_VAR_first=r", "DNF_VAR_second=e", "LIBDNF_PLUGINS_CONFIG_DIR="+s.dir+"/root/etc/dnf/libdnf5-plugins")
	s.write("root/etc/dnf/libdnf5-plugins/actions.conf", "[main]\nname=actions\nenabled=1\n")
	s.write("dnf.conf", "[main]\nskip_if_unavailable=False\n")
	s.sh("ln -s root/usr/lib/python3*/*-packages/dnf-plugins plugins")
}

func buildRPMs(s *site, release int) {
	s.write("demo.spec", fmt.Sprintf("Name: demo\nVersion: %d\nRelease: 1\nSummary: demo\nLicense: none\nBuildArch: noarch\n"+
		"%%description\n%%install\ncp -r $W/content/. %%{buildroot}\n%%files\n/payload\n", release))
	s.sh(`rpmbuild -bb -D "_rpmdir $W/tree/repo" -D "_tmppath $W" demo.spec; createrepo_c tree/repo`)
}

func payload(release int) string { return testrepo.Binary(byte(release), payloadSize) }

func (m manager) site(t *testing.T, retention time.Duration) *site {
	need(t, append(m.programs, "curl")...)
	s := newSite(t, retention)
	s.sh("mkdir root")
	m.setUp(s)
	return s
}

// publish replaces the repository, so that no older package is left in it.
func (m manager) publish(s *site, release int) {
	s.sh("rm -rf tree/repo content; mkdir tree/repo content")
	must(s, os.WriteFile(s.dir+"/content/payload", []byte(payload(release)), 0o644))
	m.build(s, release)
	s.publish()
}

func (m manager) wantInstall(s *site, release int) {
	s.t.Helper()
	out := s.sh("%s", m.install)
	if string(must(os.ReadFile(s.dir+"/root/payload"))) != payload(release) {
		s.t.Fatalf("release %d isn't what was installed:\n%s", release, out)
	}
}

func TestInstallFinishesFromOneVersion(t *testing.T) {
	t.Parallel()
	for name, m := range managers {
		t.Run(name, func(t *testing.T) {
			s := m.site(t, time.Hour)
			m.publish(s, 1)
			s.sh("%s", m.update)
			install := s.pauseInstall(name, m)
			m.publish(s, 2)
			m.publish(s, 3)
			s.fatal.Store(&m.extension)
			install()
			if s.deaths.Load() != 1 {
				t.Error("no mirror died during the download")
			}
			s.sh("%s", m.update)
			m.wantInstall(s, 3)
		})
	}
}

// pauseInstall returns a function that finishes an install of release 1, which
// the package manager has in its index by now.
func (s *site) pauseInstall(name string, m manager) (finish func()) {
	dnf, isDnf := dnfs[name]
	if !isDnf {
		return func() { m.wantInstall(s, 1) }
	}
	// Each dnf command is a session of its own, so this one waits at its prompt.
	cmd := s.command(s.t.Context(), "exec "+dnf+"install demo >dnf.out 2>&1")
	answer := must(cmd.StdinPipe())
	must(cmd, cmd.Start())
	s.awaitOutput("Is this ok", "cat dnf.out")
	return func() {
		s.sh("%s makecache", dnf) // as its timer might
		must(io.WriteString(answer, "y\n"))
		if err := cmd.Wait(); err != nil || string(must(os.ReadFile(s.dir+"/root/payload"))) != payload(1) {
			s.t.Fatalf("release 1 wasn't installed: %v\n%s", err, s.sh("cat dnf.out"))
		}
	}
}

func TestAnOrdinaryUpgradeSeesANewVersion(t *testing.T) {
	t.Parallel()
	for name, upgrade := range map[string]string{
		"apt":    "apt-get update && apt-get -y upgrade",
		"dnf":    dnf + "-y upgrade",
		"dnf5":   dnf5 + "-y upgrade",
		"pacman": "sh pacman --config pacman.conf --noconfirm -Syu",
	} {
		t.Run(name, func(t *testing.T) {
			m := managers[name]
			s := m.site(t, time.Hour)
			m.publish(s, 1)
			s.sh("%s", m.update)
			m.wantInstall(s, 1)
			m.publish(s, 2)
			m.install = upgrade
			m.wantInstall(s, 2)
		})
	}
}

func forEachDnf(t *testing.T, test func(t *testing.T, m manager, dnf string)) {
	t.Parallel()
	for name, command := range dnfs {
		t.Run(name, func(t *testing.T) { test(t, managers[name], command) })
	}
}

func TestDnfKeepsOneCacheAndFailsWithoutItsPlugin(t *testing.T) {
	forEachDnf(t, func(t *testing.T, m manager, dnf string) {
		s := m.site(t, time.Hour)
		for release := range 2 {
			m.publish(s, release+1)
			s.sh("%s", m.update)
		}
		if caches := s.sh("find root -name repomd.xml | wc -l"); caches != "1" {
			t.Errorf("there are %s copies of the index", caches)
		}
		s.sh("%s", dnf+"-C list demo")
		if out, err := s.try("%s", dnf+"--noplugins -y upgrade"); err == nil {
			t.Errorf("dnf succeeded with no pin:\n%s", out)
		}
	})
}

func TestDnfSearchesThePinnedVersion(t *testing.T) {
	forEachDnf(t, func(t *testing.T, m manager, dnf string) {
		s := m.site(t, time.Hour)
		m.publish(s, 1)
		s.sh("%s", m.update)
		m.publish(s, 2)
		if out := s.sh("%s", dnf+"provides demo"); !strings.Contains(out, "demo-2-1") {
			t.Errorf("dnf answered from its old index:\n%s", out)
		}
	})
}

func TestDnfKeepsACacheForEachFolder(t *testing.T) {
	forEachDnf(t, func(t *testing.T, m manager, dnf string) {
		s := m.site(t, time.Hour)
		m.publish(s, 2)
		s.sh("mv tree/repo tree/typo")
		m.publish(s, 1)
		s.sh("%s; DNF_VAR_first=t DNF_VAR_second=y %[1]s", m.update)
		if out := s.sh("%s", dnf+"-C repoquery demo"); !strings.Contains(out, "demo-0:1-1") {
			t.Errorf("dnf answered from another folder's index:\n%s", out)
		}
	})
}

func TestAnInstallAfterThePinHasExpired(t *testing.T) {
	t.Parallel()
	for name, m := range managers {
		expired := func(t *testing.T, publishNext func(*site)) *site {
			s := m.site(t, shortRetention)
			m.publish(s, 1)
			s.sh("%s", m.update)
			publishNext(s)
			s.awaitExpiry("1")
			return s
		}
		t.Run(name+" gets a package that hasn't changed", func(t *testing.T) {
			s := expired(t, func(s *site) {
				s.write("tree/other", "news")
				s.publish()
			})
			m.wantInstall(s, 1)
		})
		t.Run(name+" says what to run for one that has", func(t *testing.T) {
			s := expired(t, func(s *site) { m.publish(s, 2) })
			if dnfs[name] == "" { // which needs no telling
				if out, err := s.try("%s", m.install); err == nil || !strings.Contains(out, "has expired. If a package is not found, run: "+name) {
					t.Errorf("installing from an expired pin: %v\n%s", err, out)
				}
				s.sh("test ! -e root/payload; %s", m.update)
			}
			m.wantInstall(s, 2)
		})
	}
}

func TestListNeverGoesBack(t *testing.T) {
	need(t)
	s := newSite(t, time.Hour)
	s.write("tree/f", "1")
	s.publish()
	head, err := http.Get(s.mirrors[0] + "/head")
	if err != nil {
		t.Fatal(err)
	}
	defer head.Body.Close()
	header, recorded := head.Header, must(io.ReadAll(head.Body))
	frozen := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		maps.Copy(w.Header(), header)
		_, _ = w.Write(recorded)
	}))
	defer frozen.Close()
	s.write("tree/f", "2")
	s.publish()
	list := s.awaitFullList("2", "slipway pin --for apt --write apt.list >/dev/null; cat apt.list")
	if want := s.origin.Repo.OriginURLs()[0] + "/v/2/\tpriority:3"; !strings.HasSuffix(list, want) {
		t.Errorf("the list doesn't end with the origin:\n%s", list)
	}
	if out := s.sh("slipway pin --state newcomer --mirror %s", frozen.URL); out != "1" {
		t.Errorf("a newcomer got %s from the frozen mirror", out)
	}
	if out := s.sh("slipway pin --for apt --write apt.list --mirror %s 2>/dev/null || echo $?; cat apt.list", frozen.URL); out != "6\n"+list {
		t.Errorf("with only an older mirror:\n%s", out)
	}
}
