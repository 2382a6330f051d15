package e2e

import "testing"

func TestARecoveryKeepsTheTagsThatOnlyTheAdminsNotesHave(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("slipway tag kept; slipway tag deleted; slipway tag --delete deleted")
	d.sh("echo 2 >tree/index; slipway publish tree; slipway tag lost")
	d.loseDisk()
	d.recover(false, "the versions that are tagged lost:", "--state unused")
	d.recover(true, "can't be used again: lost.", "--state unused --without tagged-versions")
	d.wantServed("1 410 410", "kept/index", "deleted/index", "lost/index")
	for _, name := range []string{"kept", "deleted", "lost"} {
		d.wantExit(3, "", "slipway tag "+name)
	}
}
