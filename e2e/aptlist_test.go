package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

// The repository has no InRelease, so apt asks every server in the list for one.
func TestAListForAptEndsWithAServerThatAnswers(t *testing.T) {
	m := managers["apt"]
	m.setUp = (*site).confineApt
	s := m.site(t, time.Hour)
	s.write("root/etc/apt/sources.list", "deb [trusted=yes] mirror+file:$W/apt.list stable main\n")
	m.publish(s, 1)
	s.origin.Leader().Stop()
	s.sh("slipway pin --state publisher --for apt --path repo --write apt.list; %s", m.update)
	m.wantInstall(s, 1)
}

func TestPinRefusesAListThatTheOldAptRecipeWouldIgnore(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	byHand["apt"](s)
	m.publish(s, 1)
	s.sh("%s", m.update)
	s.sh(`sed 's|/apt\.|/second.|' apt-method >second-method; chmod +x second-method`)
	s.write("root/etc/apt/apt.conf.d/51second", `Dir::Bin::Methods::mirror+file "$W/second-method";`)
	m.publish(s, 2)
	if out, err := s.try("apt-get update"); err == nil || !strings.Contains(out, "slipway setup apt") {
		t.Errorf("an update of a frozen source: %v\n%s", err, out)
	}

	s.sh("rm root/etc/apt/sources.list root/etc/apt/apt.conf.d/*")
	s.setup("apt harborline --path repo --unsigned")
	s.sh("%s", m.update)
	m.wantInstall(s, 2)
}

func TestKnownTheOldAptRecipeKeepsItsPinWithItsLists(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	byHand["apt"](s)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	s.sh("mkdir lists; %s -o Dir::State::lists=$W/lists", m.update)
	_, fault := s.try("%s", m.install)
	testbug.Known(t, "new-apt-partial-update-moves-pin", fault)
}
