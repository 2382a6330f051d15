package e2e

import (
	"testing"

	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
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

func TestTheTarOfADroppedHistoryHasEveryKindOfChangeButNoTakenDownFile(t *testing.T) {
	d := newDisaster(t)
	d.write("tree/large", testrepo.Binary(1, 900_000))
	d.sh("cd tree; mkdir void; ln -s large link; echo text >tool; chmod +x tool; : >empty; echo backdoor >bad; rm file; slipway publish .")
	d.awaitLatest(d.mirror, 2)
	d.sh("slipway takedown bad --reason backdoor")
	d.awaitOutput("451", "curl -so /dev/null -w '%%{http_code}' http://%s/v/2/bad", d.mirror)
	d.startOnBackup()
	d.sh(runJob)
	node := d.origin.Nodes[0]
	node.Stop()
	d.startMirror()
	d.awaitLatest(d.mirror, 2)
	d.recover(true, "Version 2 was published twice", "--keep-takedown others --mirror http://"+d.mirror)
	d.sh("mkdir got; tar -C got -xf %s/dropped-2-*.tar; rm tree/bad tree/index; diff -r --no-dereference -x .slipway-copy tree got; test -x got/tool", node.Dir)
	if got := d.sh("cat %s/dropped-2-*.deleted | xargs -0", node.Dir); got != "file" {
		t.Errorf("the deletions are %q", got)
	}
}

func TestARecoveryRefusesAFolderThatHoldsSomethingElse(t *testing.T) {
	d := newDisaster(t)
	d.loseDisk()
	d.recover(false, "neither empty nor", "--data tree")
	d.sh("test ! -e tree/store")
}
