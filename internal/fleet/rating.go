package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// topRate caps a rating, so that all gigabit relays are alike. trialRate caps what rests on a relay's word alone.
	topRate   units.Rate = 40e6
	trialRate            = topRate / 2
	// paceBytes is how much a mirror must have received for its sources' rates to mean anything.
	paceBytes = 2 << 20
	// A relay lags if it gives under laggingPace of what the best source beside it does.
	laggingPace = 0.5
	// samplesLast is how long a follower's word counts.
	samplesLast = 3 * checkInEvery / 2
	// A relay that lags can't regain its rating for firstPenalty. That grows
	// by penaltyFactor each time that it lags, and shrinks as it keeps pace.
	firstPenalty   = 15 * time.Second
	penaltyFactor  = 4
	longestPenalty = 12 * time.Hour
)

// A rating is the rate at which a relay is trusted to send. It runs up to a factor of two ahead
// of what the relay has been seen to do, or the relay could never show that it can do more.
type rating struct {
	savedRating
	limit    units.Rate    // on its uploads, or zero
	readings [3]units.Rate // of its downlink, the latest first
	penalty  time.Duration
	until    time.Time // when the penalty ends, or last shrank
	samples  map[*node]sample
}

// savedRating is the part of a rating that outlasts a leader.
type savedRating struct {
	// Proven rests on what its followers have seen.
	Proven units.Rate `json:"proven,omitempty"`
	// Claimed rests on its own word.
	Claimed units.Rate `json:"claimed,omitempty"`
	// Former is what it had proven before it lagged. Its word is good for that much, once.
	Former units.Rate `json:"former,omitempty"`
}

// A sample is what one follower last saw of a relay.
type sample struct {
	rate units.Rate
	pace float64 // as a share of its best source's
	at   time.Time
}

// rate is zero if nothing is known.
func (r *rating) rate() units.Rate {
	rate := min(max(r.Proven, r.Claimed), r.ceiling())
	if r.limit > 0 {
		return min(cmp.Or(rate, trialRate), r.limit)
	}
	return rate
}

// ceiling follows from what the relay has lately received at. It shows a link that has
// slowed even when all the relays beside it have too.
func (r *rating) ceiling() units.Rate {
	return min(cmp.Or(slices.Max(r.readings[:])*3/2, topRate), topRate)
}

// claim takes the relay's word for its link. One that receives fast may well send fast, and deserves a trial.
func (r *rating) claim(link Link, now time.Time) {
	r.limit = link.Up
	if link.Down != r.readings[0] {
		copy(r.readings[1:], r.readings[:])
		r.readings[0] = link.Down
	}
	if !now.Before(r.until) {
		r.Claimed = max(r.Claimed, min(link.Down, max(trialRate, r.Former)))
	}
}

// testify passes on what a report says of n's sources, and reports whether one was found to lag.
func (n *node) testify(report Report, now time.Time) (lagged bool) {
	var total, weights float64
	for _, bytes := range report.Received {
		total += float64(bytes)
	}
	if total == 0 || len(n.sources) == 0 {
		return false
	}
	for _, source := range n.sources {
		weights += float64(source.weight)
	}
	waited := func(source *node) float64 { return max(report.Waited[source.url], time.Millisecond).Seconds() }
	rate := func(source *node) float64 { return float64(report.Received[source.url]) / waited(source) }
	pace := func(source *node) float64 { return rate(source) / float64(source.weight) }
	best := slices.MaxFunc(n.sources, func(a, b *node) int { return cmp.Compare(rate(a), rate(b)) })

	for _, source := range n.sources {
		s := sample{rate: units.Rate(min(rate(source), float64(topRate))), at: now}
		switch {
		case slices.Contains(report.PassedOver, source.url):
			s.pace = float64(report.Received[source.url]) / total * weights / float64(source.weight)
		case total < paceBytes || report.Waited[source.url] <= 0 || rate(best) == 0:
			continue
		case waited(source) < 0.9*waited(best): // it was asked for little, and was soon done
			s.pace = 1
		default:
			s.pace = max(pace(source)/pace(best), rate(source)/rate(best))
		}
		lagged = source.rating.hear(n, s, source.followers) || lagged
	}
	return lagged
}

// hear takes one follower's sample. The rating moves only on the word of most of the relay's followers.
func (r *rating) hear(follower *node, latest sample, followers int) (lagged bool) {
	now := latest.at
	if now.Before(r.until) {
		return false
	}
	if r.samples == nil {
		r.samples = map[*node]sample{}
	}
	r.samples[follower] = latest
	maps.DeleteFunc(r.samples, func(_ *node, s sample) bool { return now.Sub(s.at) > samplesLast })
	var rates []units.Rate
	var lags []float64
	for _, s := range r.samples {
		rates = append(rates, s.rate)
		if s.pace < laggingPace {
			lags = append(lags, s.pace)
		}
	}
	seen := median(rates) * units.Rate(min(len(rates), followers))
	switch {
	case 2*len(lags) > followers:
		r.lag(min(units.Rate(float64(cmp.Or(r.rate(), trialRate))*median(lags)), 2*seen), now)
		return true
	case 2*(len(rates)-len(lags)) > followers:
		r.keepPace(seen, now)
	}
	return false
}

func (r *rating) lag(rate units.Rate, now time.Time) {
	former := r.Proven
	if r.penalty >= firstPenalty {
		former = 0
	}
	r.savedRating = savedRating{Proven: max(rate, 1), Former: former}
	r.penalty = min(max(firstPenalty, r.penalty*penaltyFactor), longestPenalty)
	r.until = now.Add(r.penalty)
	clear(r.samples)
}

// keepPace raises the rating. Followers that took turns would add up to more than the
// relay can send at once, so the ceiling holds here too.
func (r *rating) keepPace(seen units.Rate, now time.Time) {
	r.Proven = max(r.Proven, min(2*seen, r.ceiling()))
	if now.Sub(r.until) > samplesLast {
		r.penalty /= penaltyFactor
		r.until = now
	}
}
