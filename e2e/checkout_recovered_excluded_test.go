package e2e

import (
	"strings"
	"testing"
	"time"
)

// siteThatLost publishes a tree, runs a script, and recovers the origin from a backup that lacks what the script did.
func siteThatLost(t *testing.T, script string) *site {
	return siteRecoveredTo(t, "touch tree/old; slipway publish tree", script)
}

// siteRecoveredTo runs two scripts, and recovers the origin from a backup made between them.
func siteRecoveredTo(t *testing.T, kept, lost string) *site {
	s := newLoneSite(t, time.Hour)
	origin := s.origin.Nodes[0]
	s.sh("%s", kept)
	origin.Stop()
	s.sh("cp -a %s first", origin.Dir)
	origin.Start()
	s.sh("%s", lost)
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

// spareDeleted leaves a tree with an ignored file that the repository has deleted, and a deleted folder that holds another.
const spareDeleted = `mkdir tree/held; touch tree/a tree/b tree/c tree/held/pkg tree/gone.log; slipway publish tree
	echo '*.log' > tree/.slipwayignore; touch tree/held/build.log; slipway publish tree
	slipway publish --delete held --delete gone.log --overwrite; slipway checkout tree`

func TestWhatWasSparedBeforeARecoveryIsNotTakenForLost(t *testing.T) {
	need(t)
	for name, script := range map[string]string{
		"by a checkout": "slipway checkout tree; ls tree/gone.log tree/held/build.log",
		"by a publish": `touch tree/first; slipway publish tree
			mkdir other; touch other/a; slipway publish other --prefix unrelated
			touch tree/second; slipway publish tree`,
	} {
		t.Run(name, func(t *testing.T) { siteRecoveredTo(t, spareDeleted, "true").sh("%s", script) })
	}
}

func TestASparedFileThatWasPublishedAgainAndLostIsNamed(t *testing.T) {
	need(t)
	s := siteRecoveredTo(t, spareDeleted, `echo new > tree/gone.log; slipway publish tree --exclude '!gone.log' --overwrite`)
	if out := s.sh("slipway checkout tree || echo $?"); !strings.HasSuffix(out, ":\n  \"gone.log\"\n3") {
		t.Errorf("the checkout said %q", out)
	}
}
