package fleet

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/object"
)

// A Holder is a relay that a plan has mirrors fetch from.
type Holder struct {
	URL   string `json:"url"`
	Place Place  `json:"place"`
}

// A Plan tells one mirror who will have each object before it does. With the zero
// Plan it fetches everything from the origin.
type Plan struct {
	// Self is the mirror's own place.
	Self Place `json:"self,omitzero"`
	// Feeder, if there is one, gives a slow mirror everything. The holders then stand by.
	Feeder Holder `json:"feeder,omitzero"`
	// Holders divide the objects of the mirror's cell between them. It may be one of them.
	Holders []Holder `json:"holders,omitempty"`
	// Parents are the holders of the cell that those fetch from. With none they fetch from the origin.
	Parents []Holder `json:"parents,omitempty"`
}

// DrawnPlan is for a mirror that has no advice, and has drawn some relays from the signed
// list. self is its own URL if it is a relay, and otherwise empty.
func DrawnPlan(self string, relays []string) Plan {
	var plan Plan
	if self != "" {
		plan.Self = Place{LastLevel, 1, hashOf(self)}
	}
	for _, url := range relays {
		plan.Holders = append(plan.Holders, Holder{url, Place{LastLevel - 1, 1, hashOf(url)}})
	}
	return plan
}

// Route returns the relays to ask for an object, each when those before it have been passed
// over. After the last comes the origin. All of them are above the mirror.
func (p Plan) Route(id object.ID) []Holder {
	route := make([]Holder, 0, 1+len(p.Holders)+len(p.Parents))
	if p.Feeder.URL != "" {
		route = append(route, p.Feeder)
	}
	route = appendRanked(route, p.Holders, id)
	route = appendRanked(route, p.Parents, id)
	return slices.DeleteFunc(route, func(h Holder) bool { return !h.Place.Above(p.Self, id) })
}

// Holds reports whether the mirror is the first of its cell's holders for an object.
func (p Plan) Holds(id object.ID) bool {
	return p.Share() > 0 && !slices.ContainsFunc(p.Holders, func(h Holder) bool { return h.Place.Above(p.Self, id) })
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
	return len(p.Parents) == 0 && p.Feeder.URL == "" && (len(p.Holders) == 0 || p.Share() > 0)
}

// Sum tells two plans apart in a few bytes. A plan is about 1 kB, and sending each
// mirror's at every check-in would cost the origin more than the versions do.
func (p Plan) Sum() uint64 { return hashOf(fmt.Sprint(p)) }

func appendRanked(route, holders []Holder, id object.ID) []Holder {
	start := len(route)
	ranks := make([]rank, 0, 16)
	for _, h := range holders {
		own := h.Place.rank(id)
		at, _ := slices.BinarySearchFunc(ranks, own, rank.compare)
		ranks = slices.Insert(ranks, at, own)
		route = slices.Insert(route, start+at, h)
	}
	return route
}
