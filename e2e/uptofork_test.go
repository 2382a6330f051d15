package e2e

import (
	"testing"

	"github.com/harborline/slipway/internal/testport"
)

func TestUpToReportsAForkBelowIt(t *testing.T) {
	d := newFork(t)
	d.recover(true, "Version 2 was published twice", "--up-to 3 --mirror http://"+d.mirror)
	d.wantServed("precious 1", "1000000001/x", "1000000001/index")
}

func TestUpToDoesNotChooseBetweenTwoHistoriesUnasked(t *testing.T) {
	d := newFork(t)
	d.stopMirror()
	d.origin.Nodes[0].Start()
	other := testport.Addr(t, "127.0.0.3")
	d.serve("env -u SLIPWAY_KEY slipway mirror --data other --listen %s", other)
	d.awaitLatest(other, 3)
	d.loseDisk()
	d.startMirror()
	d.awaitLatest(d.mirror, 4)
	flags := "--state unused --mirror http://" + d.mirror + " --mirror http://" + other
	d.recover(false, "--adopt 3:", flags+" --up-to 3")
	d.recover(true, "was published twice", flags+" --up-to 3 --adopt 4 --dry-run")
	d.recover(true, "content of version 1", flags+" --up-to 1")
}
