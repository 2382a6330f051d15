package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestRecoveryHidesNoVersionAndCostsNoWorkingCopyItsFiles(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	node := s.origin.Nodes[0]
	s.sh("echo 1 >tree/index; slipway publish tree")
	node.Stop()
	s.sh("cp -a %s backup", node.Dir)
	node.Start()
	s.sh("echo 2 >tree/index; echo 2 >tree/lost; slipway publish tree; slipway checkout reader; cp -a tree wanted")
	node.Stop()
	s.sh("rm -r %s; mv backup %[1]s; slipway recover --data %[1]s --config %s --root-key %s", node.Dir, node.ConfigFile, s.origin.RootKey)
	node.Start()

	if got := s.sh("slipway log | cut -d' ' -f1"); got != "1000000001\n1" {
		t.Errorf("the log has %q", got)
	}
	if out := s.sh("touch tree/new; slipway publish tree || echo $?; rm tree/new"); !strings.HasSuffix(out, "\"index\"\n  \"lost\"\n3") {
		t.Errorf("publishing said %q", out)
	}
	for _, dir := range []string{"tree", "reader"} {
		if out := s.sh("slipway checkout %s || echo $?; diff -r wanted %[1]s", dir); !strings.HasSuffix(out, "\"index\"\n  \"lost\"\n3") {
			t.Errorf("checking out %s: %s", dir, out)
		}
	}
	s.sh("slipway checkout reader --discard .; test ! -e reader/lost")

	s.sh(`slipway publish tree --base "$(slipway pin --origin)"; slipway checkout tree; diff -r wanted tree`)
	if out := s.sh("echo 3 >tree/index; slipway publish tree; slipway checkout reader; diff -r tree reader"); out != "1000000003\n1000000003" {
		t.Errorf("afterwards: %s", out)
	}
}
