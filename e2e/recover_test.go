package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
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
	s.sh("rm -r %s; mv backup %[1]s; slipway recover --watch 0 --data %[1]s --config %s --root-key %s --without acknowledged-versions", node.Dir, node.ConfigFile, s.origin.RootKey)
	node.Start()

	if got := s.sh("slipway log | cut -d' ' -f1"); got != "1000000001\n1" {
		t.Errorf("the log has %q", got)
	}
	if out := s.sh("touch tree/new; slipway publish tree || echo $?; rm tree/new"); !strings.HasSuffix(out, "\"index\"\n  \"lost\"\n3") {
		t.Errorf("publishing said %q", out)
	}
	for _, dir := range []string{"tree", "reader"} {
		if out := s.sh("slipway checkout %s || echo $?; diff -r -x .slipway-copy wanted %[1]s", dir); !strings.HasSuffix(out, "\"index\"\n  \"lost\"\n3") {
			t.Errorf("checking out %s: %s", dir, out)
		}
	}
	s.sh("slipway checkout reader --discard .; test ! -e reader/lost")

	s.sh(`slipway publish tree --base "$(slipway pin --origin)"; slipway checkout tree; diff -r -x .slipway-copy wanted tree`)
	if out := s.sh("echo 3 >tree/index; slipway publish tree; slipway checkout reader; diff -r -x .slipway-copy tree reader"); out != "1000000003\n1000000003" {
		t.Errorf("afterwards: %s", out)
	}
}

func TestRecoveryTakesLaterVersionsFromAMirror(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	node := s.origin.Nodes[0]
	s.sh("echo 1 >tree/index; slipway publish tree")
	node.Stop()
	s.sh("cp -a %s backup; mkdir -p empty/log", node.Dir)
	node.Start()
	mirror := testport.Addr(t, "127.0.0.2")
	s.serve("env -u SLIPWAY_KEY slipway mirror --data mirror --listen %s", mirror)
	for version := 2; version <= 3; version++ {
		s.sh("echo %d >tree/index; slipway publish tree", version)
		s.awaitLatest(mirror, version)
	}
	recoverOn := func(disk, flags string) string {
		node.Stop()
		defer node.Start()
		return s.sh("rm -r %s; cp -a %s %[1]s; slipway recover --watch 0 --data %[1]s --config %[3]s --mirror http://%[4]s %[5]s",
			node.Dir, disk, node.ConfigFile, mirror, flags)
	}
	wantIndexes := func(want string, versions ...string) {
		t.Helper()
		s.awaitOutput(versions[len(versions)-1], "curl -fs %s/latest", node.URL)
		if got := s.sh("echo $(for n in %s; do curl -fs %s/v/$n/index || echo none; done)", strings.Join(versions, " "), node.URL); got != want {
			t.Errorf("versions %v have %q, want %q", versions, got, want)
		}
	}

	recoverOn("backup", "")
	wantIndexes("1 2 3 3", "1", "2", "3", "1000000001")
	s.sh("echo 4 >tree/index; slipway publish tree")
	s.awaitLatest(mirror, 1000000002)

	recoverOn("empty", "") // every disk is lost
	wantIndexes("2 3 4 4", "2", "3", "1000000002", "2000000001")

	if out := recoverOn("backup", "--up-to 2"); !strings.Contains(out, "were given up") {
		t.Errorf("it said %q", out)
	}
	wantIndexes("2 none 2", "2", "3", "3000000001")
}
