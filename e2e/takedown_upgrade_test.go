package e2e

import (
	"path/filepath"
	"testing"
)

// Release 0.5.0 wrote the archive. Its origin has "large", and the first chunk of that as "small",
// which was taken down by an order that names no object.
func TestAStoredOrderThatErasesNothingIsReplaced(t *testing.T) {
	need(t, "tar", "curl")
	a := newArchive(t)
	a.sh("tar --no-same-owner -xzf %s", must(filepath.Abs("testdata/contained-0.5.0.tar.gz")))
	a.pointAtOrigin()
	stop := a.startOrigin()
	a.sh("slipway member vouch %s --key admin.key", a.originAddr) // it has no mark
	a.awaitLatest(a.originAddr, 1)
	a.sh(`timeout 60 sh -c 'until slipway takedown --key admin.key | grep "takedown 2 .* not erased"; do sleep 0.1; done'`)
	a.want("exit 9", "slipway cat small")
	a.sh("slipway takedown small --reason again --key admin.key") // which waits for the erasure
	a.want("300", "slipway cat large | tail -n 1")

	// The folder, the file's three objects, and the two of the audit log, which is written at the first tick.
	a.awaitOutput("slipway_store_objects 6;", "curl -fs %s/metrics | tr '\\n' ';'", a.originAddr)
	a.sh("slipway takedown large --reason leak --key admin.key")
	stop()
	a.want("3 objects", "slipway verify --data origin | grep -o '[0-9]* objects'")
}
