package e2e

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownALargeRevertThatNoServerKeptIsNotUndone(t *testing.T) {
	const job = "slipway publish --tar many.tar --overwrite --state %s >/dev/null 2>&1 && echo landed || echo refused"
	d := newDisaster(t)
	d.stopMirror()
	d.sh("mkdir many; touch $(seq -f many/%%g 101); tar -cf many.tar many")
	d.want("landed", fmt.Sprintf(job, "first"))
	d.sh("slipway revert 2 --allow-mass-delete; echo 2 >tree/index; slipway publish tree")
	d.want("refused", fmt.Sprintf(job, "second"))
	d.sh("rm -r mirror") // so that it has only the newest
	d.startMirror()
	d.awaitLatest(d.mirror, 4)
	d.loseDisk()
	d.recover(true, "holds the content of version 4", "--mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	testbug.Known(t, "recovery-forgets-which-jobs-were-reverted", unless(d.sh(job, "third"), "refused"))
}
