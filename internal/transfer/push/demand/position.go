package demand

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/origin/fleet"
)

const (
	// FastFrom is the least rate of a link that is pushed to. On a slower one, parity costs more time than it saves.
	FastFrom = units.Rate(2e6)
	// An idle lane carries one shred in its first round trip. There are enough for that to be at
	// relayRate from the relays together, and at originRate from the origin's nodes.
	relayRate = 12.5e6
	// originRate is the pace for one group of holders. Three groups then fit in the origin's link,
	// where all of their lanes at once would overrun its queue.
	originRate = 40e6
	// guessedDistance stands in for a round trip that has not been measured.
	guessedDistance = 30 * time.Millisecond
	// regionWidth is how much further from the origin another relay of the region may be.
	regionWidth = 50 * time.Millisecond
	// A mirror with under enoughFeeders has lanes at its standby relays too.
	enoughFeeders = 3
	// These bound the lanes to one feeder.
	minLanes, maxRelayLanes, maxOriginLanes = 2, 48, 64
)

// A Feeder is a server to take shreds from.
type Feeder struct {
	URL   string
	Slots shred.Slots
	// Lanes is how many connections lead to it. Each may have a few shreds on their way.
	Lanes int
	// Distance is the round trip to it.
	Distance time.Duration
	// Rate, unless zero, is the most that it is to send.
	Rate units.Rate
	// Holder, unless zero, tells it from the other holders of its group. An origin node has that of the mirror.
	Holder uint64
	// Origin says that it is an origin node, which all regions share.
	Origin bool
	// IfLeading says that it sends its slots unasked only while it leads the origin. See spread.go.
	IfLeading bool
	// Standby says that it has no slots, and is given work only if the others leave the link idle.
	Standby bool
	// Absent says that it will send nothing. It owes only the slots that no other has.
	Absent bool
}

// Suits reports whether lanes that were opened to f will do for another. Measures waver, and lanes cost handshakes.
func (f Feeder) Suits(other Feeder) bool {
	near := func(a, b float64) bool { return a <= 1.5*b && b <= 1.5*a }
	return f.URL == other.URL && f.Slots == other.Slots && f.Holder == other.Holder && f.IfLeading == other.IfLeading &&
		near(float64(f.Lanes), float64(other.Lanes)) && near(float64(f.Rate), float64(other.Rate))
}

// A Position is what a mirror knows of its place in the fleet.
type Position struct {
	Plan fleet.Plan
	// Nodes are the URLs of the origin's that answer.
	Nodes []string
	// Members are those of all its nodes. The nearest sets which are remote, so that its loss changes no lanes at the others.
	Members []string
	// Distances has the round trips to servers, where they are known.
	Distances map[string]time.Duration
	// ToOrigin is the least round trip to the origin of many hours, or zero.
	ToOrigin time.Duration
	// Absent has the servers that can't be reached, push nothing or have lied.
	Absent map[string]bool
	// Rate is the best at which the mirror has lately received, or zero if that is unknown.
	Rate units.Rate
}

// Feeders divides the shreds among a plan's holders, or else its feeders. A holder's own part is
// divided among the origin's nodes. A mirror that is known to be slow has none.
func (p Position) Feeders() (feeders []Feeder) {
	if p.Plan.Share() == 0 && ((p.Rate > 0 && p.Rate < FastFrom) || p.Plan.Self.Level == fleet.LastLevel) {
		return nil
	}
	relays := slices.Clone(p.Plan.Holders)
	if len(relays) == 0 {
		relays = slices.Clone(p.Plan.Feeders)
	}
	slices.SortFunc(relays, func(a, b fleet.Relay) int { return cmp.Compare(a.Place.Seed, b.Place.Seed) })
	var parties []party
	present := 0
	for _, relay := range relays {
		party := party{weight: max(int(relay.Place.Weight), 1), absent: p.Absent[relay.URL]}
		if len(p.Plan.Holders) > 0 {
			party.seed = relay.Place.Seed
		}
		if parties = append(parties, party); !party.absent {
			present++
		}
	}
	for i, slots := range divideAmong(shred.AllSlots, parties) {
		relay := relays[i]
		if relay.Place == p.Plan.Self {
			feeders = append(feeders, p.originFeeders(slots)...)
			continue
		}
		rate := relayRate * fraction(slots)
		feeder := p.feeder(relay.URL, slots, rate, p.mostLanesNearby(rate))
		feeder.Holder = parties[i].seed
		feeders = append(feeders, feeder)
	}
	if present > 0 && present < enoughFeeders {
		for _, relay := range p.Plan.Standby {
			feeder := p.feeder(relay.URL, 0, relayRate/float64(len(p.Plan.Standby)), maxRelayLanes)
			feeder.Standby = true
			feeders = append(feeders, feeder)
		}
	}
	return feeders
}

func (p Position) originFeeders(own shred.Slots) (feeders []Feeder) {
	if slices.ContainsFunc(p.Nodes, p.isRemote) {
		return p.spreadFeeders(own)
	}
	var parties []party
	for _, url := range p.Nodes {
		parties = append(parties, party{weight: 1, absent: p.Absent[url]})
	}
	for i, slots := range divideAmong(own, parties) {
		feeders = append(feeders, p.originFeeder(p.Nodes[i], slots, originRate))
	}
	return feeders
}

// originFeeder returns one that sends its slots' part of a group's rate.
func (p Position) originFeeder(url string, slots shred.Slots, groupRate float64) Feeder {
	rate := groupRate * max(fraction(slots), 1.0/64)
	feeder := p.feeder(url, slots, rate, maxOriginLanes)
	feeder.Origin, feeder.Holder, feeder.Rate = true, p.Plan.Self.Seed, units.Rate(rate)
	return feeder
}

// feeder returns one with enough lanes for a rate.
func (p Position) feeder(url string, slots shred.Slots, rate float64, mostLanes int) Feeder {
	distance := cmp.Or(p.Distances[url], guessedDistance)
	lanes := min(lanesFor(rate, distance), mostLanes)
	return Feeder{URL: url, Slots: slots, Lanes: lanes, Distance: distance, Absent: p.Absent[url]}
}

func lanesFor(rate float64, distance time.Duration) int {
	return max(int(rate*distance.Seconds()/shred.MaxSize)+1, minLanes)
}

// mostLanesNearby bounds the lanes to a relay of the mirror's region, which is no further than by way of the origin.
// One that was first asked while short of CPU seems much further, and dozens of lanes would take what it has left.
func (p Position) mostLanesNearby(rate float64) int {
	if p.ToOrigin == 0 {
		return maxRelayLanes
	}
	return min(lanesFor(rate, 2*p.ToOrigin+regionWidth), maxRelayLanes)
}

// Fed reports whether a mirror with those feeders can expect bundles. A holder needs the origin for that,
// since its fellows may be counting on it in turn.
func Fed(feeders []Feeder) bool {
	holder := slices.ContainsFunc(feeders, func(f Feeder) bool { return f.Origin })
	return slices.ContainsFunc(feeders, func(f Feeder) bool { return f.Origin == holder && !f.Absent && !f.Standby })
}
