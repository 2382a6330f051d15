package serve

import (
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// rationed reports whether an origin node must refuse a mirror some objects, or that part of
// one. In a fleet with no relay every mirror needs its own copy.
func (s *Server) rationed(query url.Values, ids []object.ID, part float64) bool {
	if s.Fleet == nil || !query.Has(wire.QueryRelay) {
		return false
	}
	list := s.Board.State().Mirrors
	hasRelay := slices.ContainsFunc(list.Mirrors, func(m trust.Mirror) bool { return m.Relay })
	ping := len(ids) == 1 && ids[0] == object.ID{}
	claim := fleet.Claim(wire.ParseClaim(query))
	claim.Alone = claim.Alone || ping || !hasRelay
	return !s.ration.Admit(claim, ids, part, max(len(list.Origins), 1), time.Now())
}

// refuseCopy answers a request that is rationed.
func refuseCopy(w *reply) error {
	w.Header().Set(wire.HeaderRationed, "1")
	w.Header().Set("Retry-After", "1")
	w.WriteHeader(http.StatusTooManyRequests)
	return w.send(plainText, []byte(wire.ErrRationed.Error()+"\n"))
}

// refuseParts answers a request for parts that is rationed. The next copy must go to one mirror
// whole, since nobody can pass parts on. Release 0.4.0 asks for whole objects only after a 404.
func refuseParts(w *reply, query url.Values) error {
	if wire.ParseClaim(query).Mirror == 0 {
		return refusal{http.StatusNotFound, "ask for the whole object"}
	}
	return refuseCopy(w)
}
