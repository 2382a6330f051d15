package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func updatedAptSite(t *testing.T) (manager, *site) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh("%s", m.update)
	return m, s
}

func TestAptInstallsFromItsIndexsVersionAfterAFailedUpdate(t *testing.T) {
	m, s := updatedAptSite(t)
	m.publish(s, 2)
	s.write("tree/repo/dists/stable/main/binary-amd64/Packages", "spoilt")
	s.awaitFullList(s.sh("slipway publish tree --state publisher --allow-missing"), "slipway pin --for urls --state publisher")
	if out, err := s.try("%s", m.update); err == nil {
		t.Fatalf("the update succeeded:\n%s", out)
	}
	m.wantInstall(s, 1)
}

func TestAptIsNotSentToADeadMirror(t *testing.T) {
	m, s := updatedAptSite(t)
	dead := testport.Addr(t, "127.0.0.4")
	s.sh("sed -i '1i http://%s/v/1/repo/' root/var/lib/apt/lists/auxfiles/*.list", dead)
	if out := s.sh("%s", m.install); strings.Contains(out, dead) {
		t.Errorf("apt tried it:\n%s", out)
	}
}

func TestAptLeavesTheIndexOfItsFormerFolder(t *testing.T) {
	m, s := updatedAptSite(t)
	s.sh("cp -r tree/repo tree/old; sed -i 's/^Date: .*/Date: Mon, 01 Jan 2024 12:00:00 UTC/' tree/old/dists/stable/Release")
	m.publish(s, 2)
	s.sh("%s", m.update)
	s.setup("apt harborline --path old --unsigned")
	s.sh("%s", m.update)
	m.wantInstall(s, 1)
}

func TestSetupAsksForAllThatTheTreeOffers(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.write("tree/x86/core.db.sig", "")
	s.write("tree/dists/a/Release", "Components: main\n")
	s.write("tree/dists/b/Release", "Components: main contrib\n")
	s.publish()
	t.Run("signature", func(t *testing.T) {
		if out, err := s.try(`slipway setup pacman core --path '$arch' --root root; grep -rx 'SigLevel = Required' root
			slipway setup pacman core --path '$arch' --root pkg --offline; test ! -e pkg/var`); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	})
	s.sh("slipway setup apt x --path . --suite a --suite b --root root; grep -r contrib root")
}
