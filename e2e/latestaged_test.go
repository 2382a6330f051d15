package e2e

import (
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

func TestALateTakedownOfAStagedFileIsRecordedUnderItsPath(t *testing.T) {
	t.Parallel()
	for name, warranted := range map[string]bool{"with a warrant": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			d := newDrill(t)
			d.sh("mkdir staged; echo evil >staged/evil; slipway publish staged --prefix pool --stage s; slipway backup saved")
			d.stopMirrors[0]()
			d.stopMirrors[2]()
			listed := "only a retired key signed it"
			if warranted {
				listed = "late"
				d.sh("slipway takedown pool/evil --stage s --reason late")
			} else {
				d.takeDownWithNoWarrant(control.Takedown{Path: "pool/evil", Stage: control.StageRevision{Name: "s"}, Reason: "late"})
			}
			d.awaitCheckpoint(1)
			d.stopMirrors[1]()
			d.destroyOrigin()
			d.recover("--without silent-mirrors --backup saved")
			d.startOrigin(0)
			d.startMirror(1)
			d.awaitOutput(listed, "slipway takedown")
			if out := d.sh("slipway log --all --path pool/evil"); !strings.Contains(out, "takedown") {
				t.Errorf("the record of its path is %s", out)
			}
			d.sh("slipway takedown --confirm 2")
			if out := d.sh("slipway takedown"); !strings.Contains(out, `is in force: "late`) {
				t.Errorf("after the confirmation the list has %s", out)
			}
		})
	}
}
