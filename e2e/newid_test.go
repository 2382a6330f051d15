package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testbug"
)

// namedJob starts a publish on the head from a machine that keeps no state. The id comes next.
const namedJob = `slipway publish --base "$(slipway pin --origin)" --state "$(mktemp -dp .)" --id `

func TestANewIDMayChangeTheModeOfAFileThatARecoveryTook(t *testing.T) {
	d := newDisaster(t)
	d.sh("mkdir out; echo text >out/tool; " + namedJob + "add out")
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror http://"+d.mirror)
	d.wantServed("text", "1000000001/tool")
	if out := d.sh("chmod +x out/tool; " + namedJob + "new out || echo $?"); !strings.HasSuffix(out, "1000000002") {
		t.Fatalf("the new job said %q", out)
	}
	if out := d.sh("chmod -x out/tool; " + namedJob + "add out || echo $?"); !strings.HasSuffix(out, "leave out --id\n3") {
		t.Errorf("the first job again said %q", out)
	}
}

func TestKnownANewIDMayDeleteAPathThatARecoverySawDeleted(t *testing.T) {
	d := newDisaster(t)
	d.sh(namedJob + "old --delete file")
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror http://"+d.mirror)
	d.wantServed("404", "1000000001/file")
	d.sh("mkdir out; echo other >out/file; " + namedJob + "add out")
	var fault error
	if out := d.sh(namedJob + "new --delete file || echo $?"); strings.HasSuffix(out, "leave out --id\n3") {
		fault = fmt.Errorf("an id that was never used is refused: %s", out)
	} else if !strings.HasSuffix(out, "1000000003") {
		t.Fatalf("the new job said %q", out)
	}
	testbug.Known(t, "new-new-id-refused-for-good-after-recover", fault)
}
