package e2e

import (
	"fmt"
	"testing"
	"time"
)

func TestAMirrorThatARecoveryNeverKnewOfSavesWhatWasMissed(t *testing.T) {
	t.Parallel()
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

func TestAMirrorSavesWhatTwoRecoveriesMissed(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]string{"": "index", "--up-to 1000000001": "index", "--up-to 1": ""} {
		t.Run(flags, func(t *testing.T) {
			d := recoveredWithoutItsMirror(t, "")
			d.origin.Nodes[0].Stop()
			d.recover(true, "content of version 1", "--state unused "+flags)
			d.wantServed("1", "2000000001/index")
			d.sh(mirrorOnce)
			if got := d.sh("find mirror -name 'dropped-3-*.tar' -exec tar -tf {} +"); got != want {
				t.Errorf("it saved %q", got)
			}
		})
	}
}

// recoveredWithout has only the mirror keep a version, which a command makes.
func recoveredWithout(t *testing.T, retention time.Duration, command string) *disaster {
	d := newDisasterWith(t, retention)
	d.stopMirror()
	d.sh("%s; slipway publish tree; %s", command, mirrorOnce)
	d.loseDisk()
	d.recover(true, "content of version 1", "--state unused")
	d.wantServed("1", "1000000001/index")
	return d
}

func TestAMirrorKeepsAMissedVersionUntilItHasRoomToSaveIt(t *testing.T) {
	t.Parallel()
	const tight = " --disk-limit 100MB"
	for _, serves := range []bool{true, false} {
		t.Run(fmt.Sprint("serves=", serves), func(t *testing.T) {
			d := recoveredWithout(t, time.Second, "head -c 40M /dev/urandom >tree/big")
			if serves {
				stop := d.serve("env -u SLIPWAY_KEY slipway mirror --data mirror --listen %s"+tight, d.mirror)
				d.awaitLatest(d.mirror, 1000000001)
				d.sh("mkdir more; echo more >more/more; slipway publish more --base 1000000001")
				d.awaitOutput("410", "sleep 2; curl -so /dev/null -w '%%{http_code}' http://%s/v/1000000001/index", d.mirror)
				d.awaitOutput("can't be saved", "curl -s http://%s/status", d.mirror)
				stop()
			} else if out, err := d.try(mirrorOnce + tight); err == nil {
				t.Errorf("it succeeded: %s", out)
			}
			d.sh(mirrorOnce + "; tar -xOf mirror/dropped-2-*.tar big | cmp - tree/big")
			d.sh("test $(du -sm mirror/store | cut -f1) -lt 40")
		})
	}
}

func TestATakedownReachesWhatAMirrorSaved(t *testing.T) {
	t.Parallel()
	for _, serves := range []bool{true, false} {
		t.Run(fmt.Sprint("serves=", serves), func(t *testing.T) {
			d := recoveredWithout(t, time.Hour, "echo malware >tree/bad; echo 2 >tree/index; ln -s index tree/link")
			d.sh(mirrorOnce + "; slipway publish --tar mirror/dropped-2-*.tar --base 1000000001; slipway takedown bad --reason bad")
			if serves {
				d.startMirror()
			} else {
				d.sh(mirrorOnce)
			}
			d.awaitOutput("<index link 2>", `echo "<"$(tar -tf mirror/dropped-2-*.tar; tar -xOf mirror/dropped-2-*.tar)">"`)
		})
	}
}

func TestWhatAMirrorSavedCanBePublishedThoughPathsChangedKind(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("(cd tree; mkdir kept d1 d2; touch kept/a d1/a d2/a f1 f2; ln -s kept l1; ln -s kept l2; ln -s index l3; ln -s kept l4); slipway publish tree; slipway backup saved; " + mirrorOnce)
	d.sh("(cd tree; rm -r d? f? l?; mkdir -p f1 l1 l3 l4/empty; touch f1/b l1/b d1 l2; ln -s kept d2; ln -s kept f2); slipway publish tree; " + mirrorOnce)
	d.loseDisk()
	d.recover(true, "content of version 2", "--state unused --backup saved")
	d.wantServed("1", "1000000001/index")
	d.sh(mirrorOnce + "; slipway publish --tar mirror/*.tar --base 1000000001 --delete-from mirror/*.tar.* -0")
	d.sh("slipway get -o got; diff -r --no-dereference -x '.slipway*' got tree")
}

func TestATarCanPutAnEmptyFolderInPlaceOfASymlinkToOne(t *testing.T) {
	d := newDisaster(t)
	d.sh("mkdir -p tree/kept other/link; ln -s kept tree/link; slipway publish tree; tar -cf empty.tar -C other link")
	d.wantExit(2, "symlink", "slipway publish --tar empty.tar --base 2")
	d.sh("slipway publish --tar empty.tar --base 2 --delete link; slipway get . -o got; test -d got/link; test ! -L got/link")

	d.sh("mkdir -p full/link; echo 1 >full/link/f; tar -cC full link | slipway publish --tar - --base 3")
	d.wantExit(2, "delete what it holds", "slipway publish --tar empty.tar --base 4 --delete link")
}
