package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestLeavingALostFileOutDoesNotEndTheGuardAfterARecovery(t *testing.T) {
	need(t)
	for name, leaveOut := range map[string]string{
		"in a publish":  "touch tree/notes; slipway publish tree --exclude /lost",
		"in a checkout": "echo /lost > tree/.slipwayignore; slipway checkout tree || true; rm tree/.slipwayignore",
	} {
		t.Run(name, func(t *testing.T) {
			s := newLoneSite(t, time.Hour)
			origin := s.origin.Nodes[0]
			s.sh("touch tree/old; slipway publish tree")
			origin.Stop()
			s.sh("cp -a %s first", origin.Dir)
			origin.Start()
			s.sh("touch tree/lost; slipway publish tree")
			origin.Stop()
			s.sh("rm -r %s; mv first %[1]s", origin.Dir)
			s.sh("slipway recover --data %s --config %s --root-key %s --without acknowledged-versions", origin.Dir, origin.ConfigFile, s.origin.RootKey)
			origin.Start()

			s.sh("slipway pin --origin; %s", leaveOut)
			if out := s.sh("slipway checkout tree || echo $?; ls tree/lost || true"); !strings.HasSuffix(out, "\"lost\"\n3\ntree/lost") {
				t.Errorf("the checkout said %q", out)
			}
			s.sh("slipway checkout tree --discard lost; test ! -e tree/lost")
		})
	}
}
