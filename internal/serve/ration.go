package serve

import (
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// enoughRelays is how many working relays a fleet must have to be left to feed itself. With fewer,
// mirrors that turn to the origin more likely do so because those relays can't carry them.
const enoughRelays = 8

// The rationer keeps a fleet that can feed itself from taking many copies from the origin.
type rationer struct {
	board       *bulletin.Board
	fleet       *fleetCache // or nil
	ration      fleet.Ration
	knownRelays atomic.Int64 // see [rationer.workingRelays]
}

// rationed reports whether an origin node must refuse a mirror some objects, or that part of one.
func (r *rationer) rationed(query url.Values, ids []object.ID, part float64) bool {
	ping := len(ids) == 1 && ids[0] == object.ID{}
	if r.fleet == nil || !query.Has(wire.QueryRelay) || ping {
		return false
	}
	nodes := max(len(r.board.State().Mirrors.Origins), 1)
	claim := fleet.Claim(wire.ParseClaim(query))
	return !r.ration.Admit(claim, ids, part, nodes, time.Now()) && r.workingRelays() >= enoughRelays
}

// workingRelays asks the leader. Its last answer and the signed list stand in while none can tell, but may count dead relays.
// A relay that is making its first copy isn't listed, and counts if it is in other mirrors' plans.
func (r *rationer) workingRelays() int {
	view, err := r.fleet.get()
	var working, listed int
	for _, m := range view.Mirrors {
		if m.Relay && !m.Stopped && (m.Listed || (m.Alive && m.Level > 0)) {
			working++
		}
	}
	if err == nil && view.Settled {
		r.knownRelays.Store(int64(working))
		return working
	}
	working = max(working, int(r.knownRelays.Load()))
	r.knownRelays.Store(int64(working))
	for _, m := range r.board.State().Mirrors.Mirrors {
		if m.Relay {
			listed++
		}
	}
	return max(working, listed)
}

// refuseCopy answers a request that is rationed.
func refuseCopy(w *reply) error {
	w.Header().Set(wire.HeaderRationed, "1")
	w.Header().Set("Retry-After", "1")
	w.WriteHeader(http.StatusTooManyRequests)
	return w.send(plainText, []byte(wire.ErrRationed.Error()+"\n"))
}
