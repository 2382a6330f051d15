package e2e

import (
	"strings"
	"testing"
	"time"
)

// siteThatLost publishes a tree, runs a script, and recovers the origin from a backup that lacks what the script did.
func siteThatLost(t *testing.T, script string) *site {
	s := newLoneSite(t, time.Hour)
	origin := s.origin.Nodes[0]
	s.sh("touch tree/old; slipway publish tree")
	origin.Stop()
	s.sh("cp -a %s first", origin.Dir)
	origin.Start()
	s.sh("%s", script)
	origin.Stop()
	s.sh("rm -r %s; mv first %[1]s", origin.Dir)
	s.sh("slipway recover --data %s --config %s --root-key %s --without acknowledged-versions", origin.Dir, origin.ConfigFile, s.origin.RootKey)
	origin.Start()
	s.sh("slipway pin --origin")
	return s
}

func TestLeavingALostFileOutDoesNotEndTheGuardAfterARecovery(t *testing.T) {
	need(t)
	for name, leaveOut := range map[string]string{
		"in a publish":  "touch tree/notes; slipway publish tree --exclude /lost",
		"in a checkout": "echo /lost > tree/.slipwayignore; slipway checkout tree || true; rm tree/.slipwayignore",
	} {
		t.Run(name, func(t *testing.T) {
			s := siteThatLost(t, "touch tree/lost; slipway publish tree")
			s.sh("%s", leaveOut)
			if out := s.sh("slipway checkout tree || echo $?; ls tree/lost || true"); !strings.HasSuffix(out, "\"lost\"\n3\ntree/lost") {
				t.Errorf("the checkout said %q", out)
			}
			s.sh("slipway checkout tree --discard lost; test ! -e tree/lost")
		})
	}
}

func TestOtherPeoplesExcludedFolderDoesNotKeepTheGuardAfterARecovery(t *testing.T) {
	need(t)
	s := siteThatLost(t, "true")
	s.sh("mkdir other; touch other/a; slipway publish other --prefix theirs")
	s.sh("touch tree/first; slipway publish tree --exclude /theirs/")
	s.sh("slipway publish other --prefix unrelated")
	s.sh("touch tree/second; slipway publish tree --exclude /theirs/")
}
