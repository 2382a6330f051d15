package mirror

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fleet"
)

func TestALinkIsDoubtedWhenTransfersAreFarOffEitherWay(t *testing.T) {
	for bytes, want := range map[uint64]int{2e6: 2, 10e6: 0, 30e6: 2} {
		p := pace{planned: 10e6, downlink: 12e6}
		p.note(bytes, time.Second)
		if p.note(bytes, time.Second); p.surprises != want {
			t.Errorf("%d bytes a second made %d surprises, want %d", bytes, p.surprises, want)
		}
	}
}

func TestOneBadProbeDoesNotDemoteALink(t *testing.T) {
	good := fleet.Link{Down: 100e6, Up: 50e6}
	var p placement
	if p.record(good, false); p.wantsMeasuring(false) {
		t.Fatal("a leaf wants a second probe of a new link")
	}
	if p.record(fleet.Link{Down: 1e6, Up: 1e6}, false); !p.wantsMeasuring(false) {
		t.Fatal("a sudden drop was believed at once")
	}
	if p.record(good, false); p.Link != good || p.wantsMeasuring(false) {
		t.Fatalf("the link stands at %+v", p.Link)
	}
}
