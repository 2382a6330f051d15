package receive

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

func TestNothingMoreOfABundleIsStoredAfterATakedown(t *testing.T) {
	simulate(t, func(w *world) {
		feeder := w.start()
		mirror := w.start(feeder)
		var writes atomic.Int32
		feeder.tamper.Store(new(func(context.Context, []byte) {
			if writes.Add(1) == 10 { // the order reaches the mirror before its feeder
				time.Sleep(time.Millisecond)
				mirror.board.ShowTakedowns(trust.SignedTakedowns{Takedowns: trust.Takedowns{Serial: 1}})
			}
			time.Sleep(2 * time.Millisecond)
		}))
		ids := w.push(2, w.online, feeder)
		w.unpack(mirror, 2, ids)
		if !mirror.store.Holds(ids[0]) {
			w.Error("the order came before any object was stored")
		}
		if slices.ContainsFunc(ids[len(ids)/2:], mirror.store.Holds) {
			w.Error("it stored objects that came after the order")
		}
	})
}
