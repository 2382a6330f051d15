package e2e

import (
	"strings"
	"testing"
)

// unheard ends a publish that is saved, but can't say so.
const unheard = " >/dev/full || test $? = 8"

func TestAnInterruptedPublishDoesNotLandAgainAfterARecoveryWithNoLog(t *testing.T) {
	d := newDisaster(t)
	d.sh("mkdir out; echo bad >out/pkg; slipway publish out --state job" + unheard)
	d.sh("slipway revert 2; slipway mv file moved" + unheard)
	d.awaitLatest(d.mirror, 4)
	d.loseDisk()
	d.recover(true, "content of version 4", "--mirror http://"+d.mirror)
	d.wantServed("404", "1000000001/pkg")
	d.sh("status=0; slipway publish out --state job --exclude /file --exclude /moved || status=$?; test $status = 3")
	if out := d.sh("slipway mv file moved 2>&1 || true"); !strings.Contains(out, "an interrupted run may have published") {
		t.Errorf("the move said %q", out)
	}
}

func TestAnInterruptedJobLandsAgainIfARecoveryLostItsVersion(t *testing.T) {
	d := newDisaster(t)
	const job = "slipway publish --tar zlib.tar --id zlib --state builder"
	d.sh("echo z | tee zlib curl; tar -cf zlib.tar zlib; tar -cf curl.tar curl; " + job + unheard)
	d.sh("slipway publish --tar curl.tar --state builder")
	d.origin.Nodes[0].Stop()
	d.recover(true, "content of version 1", "--up-to 1")
	d.wantServed("404", "1000000001/zlib")
	d.sh(job)
	d.want("z", "slipway cat --version 1000000002 zlib")
}

func TestARecoveredIDKnowsWhatItAskedFor(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("mkdir out; echo 1 >out/pkg; slipway publish out --stage farm; " + namedJob + "land --from-stage farm")
	d.sh(namedJob + "amd64 out --prefix amd64; slipway revert 3")
	d.startMirror()
	d.awaitLatest(d.mirror, 4)
	d.loseDisk()
	d.recover(true, "content of version 4", "--mirror http://"+d.mirror)
	d.wantServed("1", "1000000001/pkg")
	d.sh(namedJob + "land --from-stage farm")
	d.wantJob("3", "amd64 out --prefix amd64")
	d.wantJob("give it a new id\n1", "amd64 out --prefix arm64")
}
