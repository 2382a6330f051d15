package e2e

import (
	"testing"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// The mirror that is named has the other's grant, but neither its address nor any sign of version 3.
func TestRecoveryAsksAboutAMirrorThatNoListNames(t *testing.T) {
	d := newDisaster(t)
	d.sh("slipway grant mirror late -o late.key; slipway grant mirror gone -o gone.key; slipway revoke gone")
	d.publishUpTo(2)
	d.stopMirror()
	late := testport.Addr(t, "127.0.0.3")
	d.serve("slipway mirror --data late --key late.key --listen %s --advertise http://%[1]s", late)
	d.sh("echo 3 >tree/index; slipway publish tree")
	d.awaitLatest(late, 3)
	d.loseDisk()
	d.startMirror()
	d.awaitLatest(d.mirror, 2)

	flags := "--state unused --mirror http://" + d.mirror
	d.recover(false, "mirror late may have later versions", flags)
	d.recover(true, "content of version 2", flags+" --without silent-mirrors --dry-run")
	d.recover(true, "content of version 3", flags+" --mirror http://"+late)
	d.wantServed("3", "1000000001/index")
}

// A mirror behind NAT can never be heard. Giving it up must not give up those that can.
func TestRecoveryGivesUpOneSilentMirrorAndCountsTheRest(t *testing.T) {
	d := newDisaster(t)
	d.sh("slipway grant mirror nat -o nat.key; slipway grant mirror other -o other.key")
	d.publishUpTo(2)
	d.loseDisk()

	flags := "--mirror http://" + d.mirror + " --without nat"
	d.recover(false, "mirror other may have later versions", flags)
	d.recover(false, "1 of 3 mirrors answered in full", flags)
	d.recover(true, "content of version 2", flags+" --without other")
}
