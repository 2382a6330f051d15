package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// startOnBackup starts the origin on a snapshot without a recovery, while its mirror is away.
func (d *disaster) startOnBackup() {
	d.stopMirror()
	d.loseDisk()
	d.origin.Nodes[0].PassAsSnapshot()
	d.origin.Nodes[0].Reboot()
	d.origin.Nodes[0].Start()
}

func TestRotateRefusesAnOriginThatLacksWhatTheStateFolderHasSeen(t *testing.T) {
	t.Parallel()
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
			d.recover(true, "content of version 2", "--mirror http://"+d.mirror+map[string]string{"true": " --adopt 2"}[rotation])
		})
	}
}

func TestARecoverySavesAMirrorsVersionThatARotationCutOff(t *testing.T) {
	t.Parallel()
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
			d.recover(true, "would keep the content of version 1", flags+" --up-to 1 --dry-run")
			d.recover(true, "up to 2 were given up", flags)
			d.wantDropped("index=2")
		})
	}
}

func TestAVersionThatARotationCutOffIsSavedAfterItsNumberIsReused(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(2)
	d.startOnBackup()
	d.sh("slipway rotate --state unused; slipway checkout new --state unused")
	d.sh("for n in two three; do echo $n >new/index; slipway publish new --state unused; done")
	d.startMirror()
	d.awaitLatest(d.mirror, 3)
	d.origin.Nodes[0].Stop()
	d.recover(false, "name its mirror with --mirror", "") // the state folder has seen it
	d.recover(true, "content of version 3", "--mirror http://"+d.mirror)
	d.wantDropped("index=2")
}

func TestUpToGivesUpTheVersionsOfEarlierKeys(t *testing.T) {
	d := newDisaster(t)
	node := d.origin.Nodes[0]
	d.sh(runJob)
	d.awaitLatest(d.mirror, 2)
	d.sh("slipway rotate")
	node.Stop()
	d.sh("rm -r backup; cp -a %s backup", node.Dir)
	d.recover(true, "content of version 1", "--up-to 1")
	d.wantServed("1", "1000000001/index")
	d.awaitLatest(d.mirror, 1000000001)
	d.sh("slipway grant resume --all")

	d.loseDisk()
	d.recover(false, "give them up with --up-to 1", "--state unused")
	d.recover(true, "content of version 1000000001", "--mirror http://"+d.mirror)
	node.Start()
	node.AwaitVersion(2000000001)
	if _, err := d.try("curl -fs %s/v/2/x", node.URL); err == nil {
		t.Error("the version that was given up is back")
	}
	if got := d.sh(runJob + "2 2>/dev/null"); got != "2000000002" {
		t.Errorf("the job printed %q", got)
	}
}

func TestAnOlderBackupIsRecoveredAfterAnUpToBelowARecovery(t *testing.T) {
	const alone = " --without silent-mirrors --without acknowledged-versions"
	d := newDisaster(t)
	node := d.origin.Nodes[0]
	d.sh(runJob)
	d.stopMirror()
	node.Stop()
	d.sh("rm -r backup; cp -a %s backup", node.Dir)
	for i, flags := range []string{"", "--up-to 1"} {
		d.recover(true, "content of version", flags+alone)
		node.Start()
		node.AwaitVersion(uint64(i+1)*1000000000 + 1)
		d.sh("slipway grant resume --all")
		node.Stop()
	}
	d.loseDisk()
	d.recover(true, "Version 3000000001 holds the content of version 1", "--up-to 1"+alone)
}

func TestARecoveryRefusesAnAdminKeyThatIsNotThere(t *testing.T) {
	d := newDisaster(t)
	d.loseDisk()
	d.recover(false, "takedowns may be noted", "--key unmounted/admin.key")
	d.recover(true, "content of version 1", "")
}

func TestAVersionThatARotationCutOffOutlastsItsRetention(t *testing.T) {
	d := newDisasterWith(t, 2*time.Second)
	d.publishUpTo(2)
	d.startOnBackup()
	d.sh("slipway rotate --state unused; slipway checkout new --state unused")
	const publish = "echo x >>new/index; slipway publish new --state unused;"
	d.sh(publish + publish)
	d.startMirror()
	d.awaitLatest(d.mirror, 3)
	d.sh(publish)
	d.awaitOutput("410", "curl -so /dev/null -w '%%{http_code}' http://%s/v/3/index", d.mirror)
	d.origin.Nodes[0].Stop()
	d.recover(true, "content of version 4", "--mirror http://"+d.mirror)
	d.want("2", fmt.Sprintf("tar -xOf %s/dropped-*.tar index", d.origin.Nodes[0].Dir))
}
