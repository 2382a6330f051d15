package receive

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/trust"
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

func TestASyncThatIsBehindGivesUpAnEarlierBundleWhoseKeyIsLate(t *testing.T) {
	simulate(t, func(w *world) {
		feeder, mirror := w.start(), w.start()
		newest := trust.Root{Repository: "test", Version: 3, Parent: object.ID{1}, Stamp: 1, Retention: time.Hour, Publisher: "ci"}
		testrepo.Must(mirror.board.PostRoot(testrepo.Must(w.online.SignRoot(newest)).Note))
		time.Sleep(2 * behindAfter)
		w.run(mirror, func(map[string]bool) []demand.Feeder {
			return []demand.Feeder{{URL: feeder.client.String(), Slots: shred.AllSlots, Lanes: 2}}
		})
		time.Sleep(tick)
		feeder.tamper.Store(new(func(context.Context, []byte) { time.Sleep(20 * time.Millisecond) }))
		_, b, shreds := code(2, 0, w.online)
		feeder.hub.Open(testrepo.Must(w.online.SignBundle(b.Sealed())), shreds)
		time.Sleep(tick)
		mirror.Unpack(w.Context(), 1, 3, new(atomic.Uint64))
		before := mirror.shredded.Load()
		time.Sleep(4 * tick)
		if later := mirror.shredded.Load() - before; before == 0 || later > 8 {
			w.Errorf("%d shreds came before the sync began to ask, and %d after", before, later)
		}
	})
}
