package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/store/disk"
)

func TestAOneNodeOriginOnACopyTakesNoPublishUntilItIsRecoveredOrVouchedFor(t *testing.T) {
	need(t)
	if !disk.KeepsCreation(t.TempDir()) {
		t.Skip("this file system keeps no times of creation")
	}
	s := newLoneSite(t, time.Hour)
	node := s.origin.Nodes[0]
	startOnCopyOf := func(dir string) {
		node.Reboot()
		s.sh("cp -a %s copy; rm -r %s; mv copy %[2]s", dir, node.Dir)
		node.Start()
		out, _ := s.tryUntilAnswered("date +%%N >tree/index; slipway publish tree --timeout 2s || echo $?")
		if !strings.Contains(out, "folder is a copy") || !strings.Contains(out, "slipway member vouch "+node.Address) || !strings.HasSuffix(out, "\n6") {
			t.Fatalf("publishing said %q", out)
		}
	}
	s.sh("echo 1 >tree/index; slipway publish tree")
	node.Stop()
	s.sh("cp -a %s backup", node.Dir)

	startOnCopyOf(node.Dir)
	if got := s.sh("slipway member vouch %s >/dev/null 2>&1; slipway publish tree", node.Address); got != "2" {
		t.Fatalf("after a move, publishing said %q", got)
	}

	startOnCopyOf("backup")
	node.Stop()
	s.sh("slipway recover --data %s --config %s --root-key %s --without acknowledged-versions", node.Dir, node.ConfigFile, s.origin.RootKey)
	node.Start()
	if got := s.sh("slipway pin --origin"); got != "1000000001" {
		t.Errorf("after the recovery the head is %q", got)
	}
}
