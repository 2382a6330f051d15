package e2e

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// publishLargeNews returns a script that says whether the origin gives one of that file's chunks.
func (d *drill) publishLargeNews() (ask string) {
	content := testrepo.Binary(1, 1<<20)
	records, _, err := testcluster.Change{Files: map[string]string{"news": content}}.Build()
	d.write("tree/news", content)
	d.sh("slipway publish tree")
	d.awaitLatest(d.mirrors[0], 4)
	return fmt.Sprintf("curl -fso /dev/null http://%s/objects/%s && echo given || echo withheld", d.origins[0], must(records, err)[0].ID)
}

func TestALateTakedownWithAWarrantWithholdsItsChunksToo(t *testing.T) {
	d := newDrill(t)
	ask := d.publishLargeNews()
	d.recoverWithoutTheLastActs(d.takeDown)
	d.startMirror(1)
	d.awaitStatus("451", d.origins[0]+"/v/1000000001/news")
	d.awaitOutput("withheld", "%s", ask)
}

func TestAnOrderFromBeforeWarrantsGetsOneWhenTheOrdersAreListed(t *testing.T) {
	d := newDrill(t)
	ask := d.publishLargeNews()
	d.recoverWithoutTheLastActs(func(request control.Takedown) {
		d.takeDownWithNoWarrant(request)
		d.sh("slipway takedown")
	})
	d.startMirror(1)
	d.awaitOutput("withheld", "%s", ask)
}
