package fleet

import (
	"testing"
	"time"
)

func TestMirrorsThatAreAsNearToDifferentNodesAreInDifferentRegions(t *testing.T) {
	w := newWorld(t, 250)
	for _, m := range w.mirrors {
		m.Site, m.rtt = m.region, 30*time.Millisecond
	}
	w.run(time.Minute)
	w.wantOneGroupInEachRegion()
	w.wantWellFed()
}
