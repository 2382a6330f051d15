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
