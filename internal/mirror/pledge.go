package mirror

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// An outagePledge lets the peers alone vouch for a disk. They can't otherwise, since the mirror moves on without them
// once the origin has been told. A mirror makes one when it loses the origin, and /latest then goes
// no further until enough of them have its retraction. If they can't be reached when the origin is back, they are told later.
type outagePledge struct {
	ID      string   `json:"id"`
	Version uint64   `json:"version"`
	Peers   []string `json:"peers"`
}

func (p outagePledge) jury() jury { return majorityOf(p.Peers, len(p.Peers)) }

// keepPledging has a pledge stand during each outage, until ctx ends.
func (w *witnesses) keepPledging(ctx context.Context) {
	for ctx.Err() == nil {
		_, raised := w.watermark()
		if w.reviewPledge(ctx) {
			awaitOrTimeout(ctx, raised, burstEnds)
		} else {
			delay.Beat(ctx, time.Second)
		}
	}
}

// reviewPledge makes, renews or ends the pledge, and reports whether there is one.
func (w *witnesses) reviewPledge(ctx context.Context) (stands bool) {
	w.mu.Lock()
	pledge, version, peers := w.saved.Pledge, w.version, w.panel.peers
	outage := w.panel.clients != nil && !w.panel.originHasQuorum(w.answers)
	over := w.panel.originHasQuorum(func(url string) bool { return w.knows[url] > 0 && w.answers(url) })
	over = over || pledge != nil && w.panel.originTold(w.knows) > pledge.Version
	possible := len(peers.urls) > 0 && peers.hasQuorum(w.answers) && w.floor.told.Load() == version
	w.mu.Unlock()

	switch {
	case pledge != nil && (over || version > pledge.Version):
		return !w.endPledge(ctx, *pledge, over)
	case pledge == nil && outage && possible:
		pledge = &outagePledge{rand.Text(), version, peers.urls}
		// Nobody hears of it unless a restart would remember it, and no later version has been offered meanwhile.
		if w.save(func(saved *savedWitnesses) { saved.Pledge = pledge }) != nil || w.floor.told.Load() > version {
			w.dropPledge()
			return false
		}
	case pledge == nil:
		return false
	}
	report(ctx, w.sources.clientsOf(pledge.Peers, pledge.Peers), []string{pledge.ID}, wire.Watermark{Version: pledge.Version})
	return true
}

// endPledge reports whether enough peers have its retraction, or the origin is back.
func (w *witnesses) endPledge(ctx context.Context, pledge outagePledge, originIsBack bool) bool {
	ctx, enough := context.WithTimeout(ctx, askTimeout)
	defer enough()
	told := make(chan bool, len(pledge.Peers))
	for _, peer := range w.sources.clientsOf(pledge.Peers, pledge.Peers) {
		go func() {
			_, err := peer.ReportWatermark(ctx, []string{pledge.ID}, retraction)
			told <- err == nil || isNoWitness(err)
		}()
	}
	lacking := pledge.jury().toTell
	for range pledge.Peers {
		if lacking > 0 && <-told {
			lacking--
		}
	}
	if lacking > 0 && !originIsBack {
		return false
	}
	if lacking > 0 {
		_ = w.save(func(saved *savedWitnesses) { saved.leave(pledge.ID, pledge.Peers, pledge.Peers) }) // dropPledge saves it too
	}
	w.dropPledge()
	return true
}

func (w *witnesses) dropPledge() {
	_ = w.save(func(saved *savedWitnesses) { saved.Pledge = nil }) // or the next run ends it again
	w.mu.Lock()
	defer w.mu.Unlock()
	w.release()
}

// upholds reports whether the peers still have a pledge.
func (w *witnesses) upholds(ctx context.Context, pledge outagePledge) bool {
	answers := report(ctx, w.sources.clientsOf(pledge.Peers, pledge.Peers), []string{pledge.ID}, wire.Watermark{})
	remembers := func(url string) bool { return answers[url].Version > 0 }
	return pledge.jury().hasQuorum(remembers) && highestOf(answers) == wire.Watermark{Version: pledge.Version}
}
