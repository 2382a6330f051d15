package e2e

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestAMirrorThatARecoveryNeverKnewOfSavesWhatWasMissed(t *testing.T) {
	for _, serves := range []bool{true, false} {
		t.Run(fmt.Sprint("serves=", serves), func(t *testing.T) {
			d := recoveredWithoutItsMirror(t, "")
			if serves {
				d.startMirror()
			} else {
				d.sh(mirrorOnce)
			}
			d.awaitOutput("index 3", "echo $(tar -tf mirror/dropped-3-*.tar; tar -xOf mirror/dropped-3-*.tar)")
			d.sh("slipway publish --tar mirror/dropped-3-*.tar --base 1000000001")
		})
	}
}

func TestAMirrorSavesNoVersionThatARecoveryTurnedDown(t *testing.T) {
	recoveredWithoutItsMirror(t, "--up-to 1").sh(mirrorOnce + "; ! ls mirror/dropped-*")
}

const mirrorOnce = "env -u SLIPWAY_KEY slipway mirror --data mirror --once"

func recoveredWithoutItsMirror(t *testing.T, flags string) *disaster {
	d := newDisaster(t)
	d.publishUpTo(3)
	d.stopMirror()
	d.loseDisk()
	d.recover(true, "content of version 1", "--state unused "+flags)
	d.wantServed("1", "1000000001/index")
	return d
}

func TestKnownAMirrorSavesWhatTwoRecoveriesMissed(t *testing.T) {
	d := recoveredWithoutItsMirror(t, "")
	d.origin.Nodes[0].Stop()
	d.recover(true, "content of version 1000000001", "--state unused")
	d.wantServed("1", "2000000001/index")
	d.sh(mirrorOnce)
	_, fault := d.try("ls mirror/dropped-3-*.tar")
	testbug.Known(t, "second-recover-hides-what-a-mirror-has", fault)
}
