package fleet

import "github.com/harborline/slipway/internal/transfer/schedule"

// mostHops is more than the largest fleet has. The levels after those say nothing of hops.
const mostHops = 4

// Routes returns the plan as a scheduler takes it.
func (p Plan) Routes() schedule.Routes {
	hops := 0
	for _, feeder := range p.Feeders {
		hops = max(hops, min(int(feeder.Place.Level)-1, mostHops))
	}
	rank := (LastLevel-int(p.Self.Level))<<16 + int(p.Self.Weight)
	return schedule.Routes{Rank: rank, Hops: hops, Relays: p.Route, Holders: urlsIn(p.Holders), Partners: urlsIn(p.Partners), Feeders: urlsIn(p.Feeders), Standby: urlsIn(p.Standby), Direct: p.FromOrigin(), Share: p.Share()}
}

func urlsIn(relays []Relay) []string {
	urls := make([]string, len(relays))
	for i, relay := range relays {
		urls[i] = relay.URL
	}
	return urls
}
