package receive

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/transfer/push/demand"
)

func TestALateKeyIsAwaitedWhileItsShredsArrive(t *testing.T) {
	simulate(t, func(w *world) {
		origin := w.start()
		leaf := w.start(origin)
		leaf.pool.SawRate(12.5e6)
		origin.tamper.Store(new(func(context.Context, []byte) { time.Sleep(20 * time.Millisecond) }))
		ids, b, shreds := code(2, 0, w.online)
		time.AfterFunc(headStart-tick, func() { origin.hub.Open(testrepo.Must(w.online.SignBundle(b.Sealed())), shreds) })
		time.AfterFunc(headStart+2*tick, func() { origin.hub.Unseal(testrepo.Must(w.online.SignBundle(b))) })
		w.wantPushed(leaf, 2, ids, headStart+time.Second)
	})
}

func TestAMirrorThatHasJustStartedWaitsForNoBundle(t *testing.T) {
	simulate(t, func(w *world) {
		feeder, mirror := w.start(), w.start()
		w.run(mirror, func(map[string]bool) []demand.Feeder { return []demand.Feeder{{URL: feeder.client.String(), Lanes: 2}} })
		time.Sleep(tick)
		if _, took := w.unpack(mirror, 2, nil); took > 0 {
			w.Errorf("it waited %v", took)
		}
	})
}

func TestAKeyIsAwaitedOnNewLanesOnceItsBundleHasBegun(t *testing.T) {
	simulate(t, func(w *world) {
		feeder, mirror := w.start(), w.start()
		w.run(mirror, func(map[string]bool) []demand.Feeder {
			return []demand.Feeder{{URL: feeder.client.String(), Slots: shred.AllSlots, Lanes: 2}}
		})
		ids, b, shreds := code(2, 0, w.online)
		time.Sleep(tick)
		feeder.hub.Open(testrepo.Must(w.online.SignBundle(b.Sealed())), shreds)
		time.Sleep(tick)
		time.AfterFunc(tick, func() { feeder.hub.Unseal(testrepo.Must(w.online.SignBundle(b))) })
		w.wantPushed(mirror, 2, ids, headStart)
	})
}
