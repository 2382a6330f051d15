package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestACheckoutAfterARecoveryDoesNotHideALostDeletion(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	node := s.origin.Nodes[0]
	s.sh("touch tree/a tree/b tree/withdrawn; slipway publish tree")
	node.Stop()
	s.sh("cp -a %s backup", node.Dir)
	node.Start()
	s.sh("rm tree/withdrawn; slipway publish tree")
	node.Stop()
	s.sh("rm -r %s; mv backup %[1]s; slipway recover --data %[1]s --config %s --root-key %s --without acknowledged-versions", node.Dir, node.ConfigFile, s.origin.RootKey)
	node.Start()

	s.sh("slipway pin --origin")
	if out := s.sh("slipway checkout tree || echo $?; test ! -e tree/withdrawn"); !strings.HasSuffix(out, "\"withdrawn\"\n3") {
		t.Errorf("the checkout said %q", out)
	}
	if out := s.sh(`slipway publish tree --sync --base "$(slipway pin --origin)" >/dev/null; slipway checkout tree >/dev/null; slipway ls`); out != "a\nb" {
		t.Errorf("afterwards: %q", out)
	}
}
