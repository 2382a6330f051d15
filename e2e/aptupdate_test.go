package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestAnInstallDoesNotHideANewFolderFromAptsUpdate(t *testing.T) {
	m, s := updatedAptSite(t)
	s.sh("cp -r tree/repo tree/old; sed -i 's/^Date: .*/Date: Mon, 01 Jan 2024 12:00:00 UTC/' tree/old/dists/stable/Release")
	m.publish(s, 2)
	s.sh("%s", m.update)
	s.setup("apt harborline --path old --unsigned --mirror %s", s.mirrors[0])
	s.sh("%s && exit 1; %s", m.install, m.update)
	m.wantInstall(s, 1)
}

func TestAptLeavesTheIndexOfARepositoryThatItHadMeanwhile(t *testing.T) {
	m, s := updatedAptSite(t)
	s.sh("sed -i 's/^Date: .*/Date: Mon, 01 Jan 2024 12:00:00 UTC/' tree/repo/dists/stable/Release; mv tree/repo tree/old")
	s.publish()
	far := newLoneSite(t, time.Hour)
	m.publish(far, 2)
	for _, flags := range []string{"--path old", "--path repo --repo " + far.origin.RepoFile, "--path old"} {
		s.setup("apt harborline --unsigned %s", flags)
		s.sh("%s", m.update)
	}
	m.wantInstall(s, 1)
}

func TestAptAsksNoOtherVersionForAnExpiredPackage(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, shortRetention)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	s.awaitExpiry("1")
	for range 2 {
		if out, err := s.try("%s", m.install); err == nil || !strings.Contains(out, "run: apt-get update") || strings.Contains(out, "/v/2/") {
			t.Errorf("%v:\n%s", err, out)
		}
	}
}

func TestAptsUpdateEndsWhileItRetriesADeadSource(t *testing.T) {
	m, s := updatedAptSite(t)
	far := newLoneSite(t, time.Hour)
	far.origin.Leader().Stop()
	s.setupWithDefaultTimeout("apt far --path repo --unsigned --offline --suite stable --component main --repo %s", far.origin.RepoFile)
	m.publish(s, 2)
	s.sh("timeout %.0f apt-get update -o Acquire::Retries=3", testcluster.Timeout.Seconds())
	m.wantInstall(s, 2)
}

func TestAnInstallUsesNoServerThatSetupNoLongerAllows(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]string{"apt": " --suite stable --component main", "pacman": ""} {
		t.Run(name, func(t *testing.T) {
			m := managers[name]
			s := m.site(t, time.Hour)
			m.publish(s, 1)
			s.sh("%s", m.update)
			s.setup("%s harborline --path repo --unsigned --offline --https-only%s", name, again)
			if out, err := s.try("%s", m.install); err == nil {
				t.Errorf("it installed over plain HTTP:\n%s", out)
			}
		})
	}
}

func TestAptGetsAnArchitectureThatTheTreeGains(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	const suite = "cd tree/repo/dists/stable; "
	s.sh(suite + `sed -i 's/^Architectures: .*/& i386 arm64/; /binary-amd64/{p;s/amd64/i386/p;s/i386/arm64/}' Release`)
	s.sh("slipway publish tree --state publisher --allow-missing")
	s.publish()
	s.sh(`echo 'APT::Architectures { "amd64"; "i386"; "arm64"; };' >>apt.conf`)
	s.setup("apt harborline --path repo --unsigned")
	s.sh("%s", m.update)

	s.sh(suite + "cp -r main/binary-amd64 main/binary-i386")
	s.publish()
	if out := s.sh("%s", m.update); !strings.Contains(out, "now has i386; to get those packages, run again") {
		t.Errorf("the update said:\n%s", out)
	}
	s.sh("%s; ls root/var/lib/apt/lists/*binary-i386*", m.update)
}

func TestAptsUpdateGoesOnOnceSlipwayIsRemoved(t *testing.T) {
	_, s := updatedAptSite(t)
	// The script looks in the machine's folders too.
	s.sh(`sed -i 's#^PATH=.*#PATH=$W/nowhere#' root/etc/slipway/apt/harborline/method`)
	if out := s.sh("apt-get update"); !strings.Contains(out, "sources.list.d/slipway-*.sources") {
		t.Errorf("the update said:\n%s", out)
	}
}

func TestAptFetchesAnUnchangedReleaseOnce(t *testing.T) {
	m, s := updatedAptSite(t)
	if out := s.sh("%s", m.update); strings.Contains(out, "Get:") {
		t.Errorf("the second update said:\n%s", out)
	}
}

func TestAptInstallsAPackageThatHasOnlyASHA512(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh(`cd tree/repo; sed "s/^SHA256:.*/SHA512: $(sha512sum pool/* | cut -d' ' -f1)/" dists/*/*/*/Packages >Packages; rm -r dists`)
	s.publish()
	s.setup("apt harborline --path repo --unsigned")
	s.sh("%s", m.update)
	m.wantInstall(s, 1)
}
