package e2e

import (
	"strings"
	"testing"
)

// startOnBackup starts the origin without a recovery, while its mirror is away.
func (d *disaster) startOnBackup() {
	d.stopMirror()
	d.loseDisk()
	d.origin.Nodes[0].Reboot()
	d.origin.Nodes[0].Start()
}

func TestRotateRefusesAnOriginThatLacksWhatTheStateFolderHasSeen(t *testing.T) {
	for says, rotation := range map[string]string{"has seen version 2": "true", "has key list 2": "slipway rotate"} {
		t.Run(says, func(t *testing.T) {
			d := newDisaster(t)
			d.sh("%s; rm -f %s.lists", rotation, d.origin.RootKey)
			d.publishUpTo(2)
			d.startOnBackup()
			if out, err := d.try("slipway rotate"); err == nil || !strings.Contains(out, says) {
				t.Fatalf("rotate: %v: %s", err, out)
			}
			d.origin.Nodes[0].Stop()
			d.startMirror()
			d.awaitLatest(d.mirror, 2)
			d.recover(true, "content of version 2", "--mirror http://"+d.mirror)
		})
	}
}

func TestARecoveryNamesAMirrorsVersionThatARotationCutOff(t *testing.T) {
	for name, follows := range map[string]bool{"unaware": false, "aware of the rotation": true} {
		t.Run(name, func(t *testing.T) {
			d := newDisaster(t)
			d.publishUpTo(2)
			d.startOnBackup()
			d.sh("slipway rotate --state unused")
			if follows {
				d.startMirror()
				d.awaitOutput("heard", "curl -fso /dev/null http://%s/keys/2 && echo heard", d.mirror)
				d.stopMirror()
			}
			d.origin.Nodes[0].Stop()
			d.startMirror()
			d.awaitOutput("2", "curl -fs http://%s/v/2/index", d.mirror)
			flags := "--state unused --mirror http://" + d.mirror
			d.recover(false, "add --without retired-versions", flags)
			d.recover(true, "would keep the content of version 1", flags+" --up-to 1 --dry-run")
			d.recover(true, "up to 2 were given up", flags+" --without retired-versions")
		})
	}
}
