package e2e

import (
	"fmt"
	"os"
	"testing"
)

func backedUpAndLost(t *testing.T) *disaster {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("slipway backup saved; ls saved/data/*.pack >first-pack; echo 2 >tree/index; slipway publish tree; slipway backup saved")
	d.origin.Nodes[0].Wipe()
	return d
}

func TestARecoveryTakesNoClosedFileOfABackupForDamage(t *testing.T) {
	d := backedUpAndLost(t)
	node := d.origin.Nodes[0]
	command := fmt.Sprintf("slipway recover --watch 0 --data %s --config %s --backup saved --without damaged-files", node.Dir, node.ConfigFile)
	if os.Geteuid() == 0 {
		command = "setpriv --bounding-set=-dac_override,-dac_read_search --inh-caps=-all " + command
	}
	d.sh("chmod 0 $(cat first-pack)")
	d.wantExit(1, "permission denied", command)
}

func TestABackupThatHasLostItsCatalogRestoresItsNewestVersion(t *testing.T) {
	d := backedUpAndLost(t)
	d.sh("rm saved/data/*catalog")
	d.recover(false, "which would expire: [1]", "--state unused --backup saved")
	d.recover(true, "content of version 2", "--state unused --backup saved --without damaged-files")
	d.wantServed("2 sound", "2/index", "1000000001/file")
}
