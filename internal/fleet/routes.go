package fleet

import (
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/schedule"
)

// Routes returns the plan as a scheduler takes it.
func (p Plan) Routes() schedule.Routes {
	relays := func(id object.ID) []string { return urlsIn(p.Route(id)) }
	return schedule.Routes{Relays: relays, Feeders: urlsIn(p.Feeders), Standby: urlsIn(p.Standby), Direct: p.FromOrigin(), Share: p.Share()}
}

func urlsIn(relays []Relay) []string {
	urls := make([]string, len(relays))
	for i, relay := range relays {
		urls[i] = relay.URL
	}
	return urls
}
