package fleet

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// A Relay is a mirror that a plan has others fetch from.
type Relay struct {
	URL   string `json:"url"`
	Place Place  `json:"place"`
}

// A Plan tells one mirror who will have each object before it does. With the zero
// Plan it fetches everything from the origin.
type Plan struct {
	// Self is the mirror's own place.
	Self Place `json:"self,omitzero"`
	// Holders fetch from the origin, and divide the objects between them by rank. Only they
	// and the relays of the next level have them. The mirror may be one of them.
	Holders []Relay `json:"holders,omitempty"`
	// Feeders are what any other mirror has. Each gets every object, so any will do for any object.
	Feeders []Relay `json:"feeders,omitempty"`
	// Standby are asked only when all of those have been passed over.
	Standby []Relay `json:"standby,omitempty"`
	// Partners are weak relays of the mirror's own level, which add their uplinks to a long transfer.
	Partners []Relay `json:"partners,omitempty"`
}

// DrawnPlan is for a mirror that has no advice, and has drawn some relays from the signed
// list. self is its own URL if it is a relay, and otherwise empty.
func DrawnPlan(self string, relays []string) Plan {
	var plan Plan
	if self != "" {
		plan.Self = Place{LastLevel, 1, hashOf(self)}
	}
	for _, url := range relays {
		plan.Feeders = append(plan.Feeders, Relay{url, Place{LastLevel - 1, 1, hashOf(url)}})
	}
	return plan
}

// Route returns the URLs of the relays to ask for an object, each when those before it have been passed
// over. After the last comes the origin. All of them are above the mirror.
// A first copy routes millions of objects, so this ranks each relay once and allocates only the result.
func (p Plan) Route(id object.ID) []string {
	route := make([]string, 0, len(p.Holders)+len(p.Feeders)+len(p.Standby)+len(p.Partners))
	self := p.Self.rank(id)
	for _, tier := range [...][]Relay{p.Holders, p.Feeders, p.Standby, p.Partners} {
		start, ranks := len(route), make([]rank, 0, groupHolders)
		for i := range tier {
			own := tier[i].Place.rank(id)
			if !own.above(self) {
				continue
			}
			own.level = 0 // feeders of all levels share the work
			at, _ := slices.BinarySearchFunc(ranks, own, rank.compare)
			ranks = slices.Insert(ranks, at, own)
			route = slices.Insert(route, start+at, tier[i].URL)
		}
	}
	return route
}

// Holds reports whether the mirror is the first of the holders for an object.
func (p Plan) Holds(id object.ID) bool {
	return p.Share() > 0 && !slices.ContainsFunc(p.Holders, func(h Relay) bool { return h.Place.Above(p.Self, id) })
}

// Share is the fraction of all objects that the mirror [Plan.Holds].
func (p Plan) Share() float64 {
	var own, all float64
	for _, h := range p.Holders {
		all += float64(h.Place.Weight)
		if h.Place == p.Self {
			own = float64(h.Place.Weight)
		}
	}
	return own / max(all, 1)
}

// FromOrigin reports whether the mirror fetches anything from the origin while all its relays work.
func (p Plan) FromOrigin() bool {
	return len(p.Holders)+len(p.Feeders) == 0 || p.Share() > 0
}

// Sources returns the URLs of the other holders, or of the feeders.
func (p Plan) Sources() (urls []string) {
	for _, relay := range slices.Concat(p.Holders, p.Feeders) {
		if relay.Place != p.Self {
			urls = append(urls, relay.URL)
		}
	}
	return urls
}

// Sum tells two plans apart in a few bytes. A plan is about 1 kB, and sending each
// mirror's at every check-in would cost the origin more than the versions do.
func (p Plan) Sum() uint64 { return hashOf(fmt.Sprint(p)) }
