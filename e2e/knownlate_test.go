package e2e

import (
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownALateTakedownWithholdsItsChunksToo(t *testing.T) {
	d := newDrill(t)
	content := testrepo.Binary(1, 1<<20)
	records, _, err := testcluster.Change{Files: map[string]string{"news": content}}.Build()
	chunk := must(records, err)[0].ID
	d.write("tree/news", content)
	d.sh("slipway publish tree")
	d.awaitLatest(d.mirrors[0], 4)
	d.recoverWithoutTheLastActs(d.takeDownWithNoWarrant)
	d.startMirror(1)
	d.awaitStatus("451", d.origins[0]+"/v/1000000001/news")
	const ask = "curl -fso /dev/null http://%s/objects/%s && echo given || echo withheld"
	got := d.sh(ask, d.origins[0], chunk)
	d.sh("slipway takedown news --reason confirmed")
	d.awaitOutput("withheld", ask, d.origins[0], chunk)
	testbug.Known(t, "lost-disks-key-erases-a-file-after-recover", unless(got, "withheld"))
}
