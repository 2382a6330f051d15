package e2e

import (
	"strings"
	"testing"
)

func TestALateTakedownOfAStagedFileIsRecordedUnderItsPath(t *testing.T) {
	d := newDrill(t)
	d.sh("mkdir staged; echo evil >staged/evil; slipway publish staged --prefix pool --stage s; slipway backup saved")
	d.stopMirrors[0]()
	d.stopMirrors[2]()
	d.sh("slipway takedown pool/evil --stage s --reason late")
	d.awaitCheckpoint(1)
	d.stopMirrors[1]()
	d.destroyOrigin()
	d.recover("--without silent-mirrors --backup saved")
	d.startOrigin(0)
	d.startMirror(1)
	d.awaitOutput("late", "slipway takedown")
	if out := d.sh("slipway log --all --path pool/evil"); !strings.Contains(out, "takedown") {
		t.Errorf("the record of its path is %s", out)
	}
	d.sh("slipway takedown --confirm 2")
	if out := d.sh("slipway takedown"); !strings.Contains(out, `is in force: "late`) {
		t.Errorf("after the confirmation the list has %s", out)
	}
}
