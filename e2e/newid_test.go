package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testbug"
)

// namedJob starts a publish on the head from a machine that keeps no state. The id comes next.
const namedJob = `slipway publish --base "$(slipway pin --origin)" --state "$(mktemp -dp .)" --id `

// mayHaveBeenUsed is how the refusal of an id that a recovery may have lost ends, with the exit status.
const mayHaveBeenUsed = "end its id with @1000000001\n1"

func TestANewIDMayChangeTheModeOfAFileThatARecoveryTook(t *testing.T) {
	d := newDisaster(t)
	d.sh("mkdir out; echo text >out/tool; " + namedJob + "add out")
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror "+d.droppingIDs())
	d.wantServed("text", "1000000001/tool")
	if out := d.sh("chmod +x out/tool; " + namedJob + "new out || echo $?"); !strings.HasSuffix(out, "1000000002") {
		t.Fatalf("the new job said %q", out)
	}
	if out := d.sh("chmod -x out/tool; " + namedJob + "add out || echo $?"); !strings.HasSuffix(out, mayHaveBeenUsed) {
		t.Errorf("the first job again said %q", out)
	}
}

func TestANewIDThatNamesTheRecoveryRepeatsItsChangeOnce(t *testing.T) {
	d := newDisaster(t)
	d.sh(namedJob + "old --delete file")
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror "+d.droppingIDs())
	d.wantServed("404", "1000000001/file")
	const putBack = "mkdir -p out; echo other >out/file; " + namedJob
	d.sh(putBack + "add out")
	for _, id := range []string{"old", "old@1", "old@1799000000"} {
		if out := d.sh(namedJob+"%s --delete file || echo $?", id); !strings.HasSuffix(out, mayHaveBeenUsed) {
			t.Errorf("%s said %q", id, out)
		}
	}
	for _, after := range []string{"again", "twice"} {
		if out := d.sh(namedJob + "new@1000000001 --delete file"); !strings.HasSuffix(out, "1000000003") {
			t.Fatalf("the new job said %q", out)
		}
		d.sh(putBack+"%s out", after)
	}
}

func TestAnIDThatARecoveryLostHoldsUpOnlyItsOwnPublisher(t *testing.T) {
	for name, c := range map[string]struct {
		mirrorSkips bool
		want        string
	}{
		"its root is kept":   {false, "1000000003"},
		"its root is missed": {true, mayHaveBeenUsed},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisaster(t)
			d.sh("slipway grant publisher alice -o alice.key; slipway grant publisher bob -o bob.key")
			if c.mirrorSkips {
				d.stopMirror()
			}
			d.sh(namedJob + "job --key alice.key --delete file")
			if !c.mirrorSkips {
				d.awaitLatest(d.mirror, 2)
			}
			d.sh("mkdir docs; echo text >docs/README; slipway publish docs")
			if c.mirrorSkips {
				d.startMirror()
			}
			d.awaitLatest(d.mirror, 3)
			d.loseDisk()
			d.recover(true, "content of version 3", "--mirror "+d.droppingIDs())
			d.wantServed("404", "1000000001/file")
			d.sh("rm *.key; slipway grant publisher alice -o alice.key; slipway grant publisher bob -o bob.key")
			d.sh("mkdir out; echo other >out/file; " + namedJob + "add out")
			if out := d.sh(namedJob + "job --key alice.key --delete file || echo $?"); !strings.HasSuffix(out, mayHaveBeenUsed) {
				t.Errorf("its publisher's job said %q", out)
			}
			if out := d.sh(namedJob + "job --key bob.key --delete file || echo $?"); !strings.HasSuffix(out, c.want) {
				t.Errorf("another publisher's job said %q", out)
			}
		})
	}
}

func TestKnownAnIDThatOnlySkippedVersionsShowDoesNotLandAgain(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("mkdir out; echo broken >out/pkg; " + namedJob + "job out; slipway revert 2")
	d.startMirror()
	d.awaitLatest(d.mirror, 3)
	d.loseDisk()
	d.recover(true, "content of version 3", "--mirror "+d.droppingIDs())
	d.wantServed("404", "1000000001/pkg")
	var fault error
	if out, err := d.try(namedJob + "job out"); err == nil && strings.HasSuffix(out, "1000000002") {
		fault = fmt.Errorf("it landed again: %s", out)
	}
	testbug.Known(t, "046-id-lands-twice-after-recover", fault)
}

func TestKnownANewIDMayDeleteAPathThatARecoverySawDeleted(t *testing.T) {
	d := newDisaster(t)
	d.sh(namedJob + "old --delete file")
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror "+d.droppingIDs())
	d.wantServed("404", "1000000001/file")
	d.sh("mkdir out; echo other >out/file; " + namedJob + "add out")
	var fault error
	if out := d.sh(namedJob + "new --delete file || echo $?"); strings.HasSuffix(out, mayHaveBeenUsed) {
		fault = fmt.Errorf("an id that was never used is refused: %s", out)
	} else if !strings.HasSuffix(out, "1000000003") {
		t.Fatalf("the new job said %q", out)
	}
	testbug.Known(t, "new-new-id-refused-for-good-after-recover", fault)
}

func TestARecoveryThatKeepsDamagedFilesStillGuardsLostIDs(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("rm -r mirror; mkdir out; echo broken >out/pkg; " + namedJob + "job out --delete file")
	d.startMirror()
	d.awaitLatest(d.mirror, 2)
	d.sh("sed -i s/sound/rotte/ backup/store/packs/*.pack")
	d.loseDisk()
	d.recover(false, "--without incomplete-versions", "--mirror "+d.droppingIDs())
	d.recover(true, "content of version 2", "--without damaged-files --mirror "+d.droppingIDs())
	d.wantServed("broken", "1000000001/pkg")
	d.sh(namedJob + "undo --delete pkg")
	if out := d.sh(namedJob + "job out || echo $?"); !strings.HasSuffix(out, mayHaveBeenUsed) {
		t.Errorf("the same job again said %q", out)
	}
}
