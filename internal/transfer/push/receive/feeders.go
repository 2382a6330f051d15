package receive

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/push/demand"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

const (
	// FastFrom is the least rate of a link that is pushed to. On a slower one, parity costs more time than it saves.
	FastFrom = units.Rate(3e6)
	// An idle lane carries one shred in its first round trip. There are enough for that to be at
	// relayRate from the relays together, and at the origin's own pace from its nodes.
	relayRate = 12.5e6
	// guessedDistance stands in for a round trip that has not been measured.
	guessedDistance = 30 * time.Millisecond
	// These bound the lanes to one feeder.
	minLanes, maxRelayLanes, maxOriginLanes = 2, 48, 64
)

// A Feeder is a server to take shreds from.
type Feeder struct {
	demand.Feeder
	Client *wire.Client
	// Rate, unless zero, is the most that it is to send.
	Rate units.Rate
}

// suits reports whether a link that was opened to f will do for another. Measures waver, and lanes cost handshakes.
func (f Feeder) suits(other Feeder) bool {
	near := func(a, b float64) bool { return a <= 1.5*b && b <= 1.5*a }
	return f.Client == other.Client && f.Slots == other.Slots && near(float64(f.Lanes), float64(other.Lanes)) && near(float64(f.Rate), float64(other.Rate))
}

// A Position is what a mirror knows of its place in the fleet.
type Position struct {
	Plan fleet.Plan
	// Nodes are those of the origin that a holder should use.
	Nodes []*wire.Client
	// Relay returns the client for one in the plan.
	Relay func(url string) *wire.Client
	// Distance returns the round trip to a server, or 0 if that is unknown.
	Distance func(*wire.Client) time.Duration
	// Absent is [Receiver.Absent].
	Absent func(*wire.Client) bool
	// Rate is the best at which the mirror has lately received.
	Rate units.Rate
}

// Feeders divides the shreds among a plan's holders, or else its feeders. A holder's own part is
// divided among the origin's nodes. A slow mirror has none.
func (p Position) Feeders() (feeders []Feeder) {
	if p.Plan.Share() == 0 && (p.Rate < FastFrom || p.Plan.Self.Level == fleet.LastLevel) {
		return nil
	}
	relays := slices.Clone(p.Plan.Holders)
	if len(relays) == 0 {
		relays = slices.Clone(p.Plan.Feeders)
	}
	slices.SortFunc(relays, func(a, b fleet.Relay) int { return cmp.Compare(a.Place.Seed, b.Place.Seed) })
	var weights []int
	var absent []bool
	for _, relay := range relays {
		weights = append(weights, max(int(relay.Place.Weight), 1))
		client := p.Relay(relay.URL)
		absent = append(absent, relay.Place != p.Plan.Self && (client == nil || p.Absent(client)))
	}
	for i, slots := range demand.DivideWithout(shred.AllSlots, weights, absent) {
		if relays[i].Place == p.Plan.Self {
			feeders = append(feeders, p.originFeeders(slots)...)
		} else if client := p.Relay(relays[i].URL); client != nil {
			lanes := p.lanes(client, relayRate*demand.Fraction(slots), maxRelayLanes)
			feeders = append(feeders, Feeder{Feeder: demand.Feeder{Slots: slots, Lanes: lanes}, Client: client})
		}
	}
	return feeders
}

func (p Position) originFeeders(own shred.Slots) (feeders []Feeder) {
	var absent []bool
	for _, node := range p.Nodes {
		absent = append(absent, p.Absent(node))
	}
	for i, slots := range demand.DivideWithout(own, slices.Repeat([]int{1}, len(p.Nodes)), absent) {
		rate := schedule.PushRate * max(demand.Fraction(slots), 1.0/64)
		lanes := p.lanes(p.Nodes[i], rate, maxOriginLanes)
		feeders = append(feeders, Feeder{demand.Feeder{Slots: slots, Lanes: lanes, Origin: true}, p.Nodes[i], units.Rate(rate)})
	}
	return feeders
}

func (p Position) lanes(to *wire.Client, rate float64, most int) int {
	distance := cmp.Or(p.Distance(to), guessedDistance)
	return min(max(int(rate*distance.Seconds()/shred.MaxSize)+1, minLanes), most)
}
