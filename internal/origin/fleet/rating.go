package fleet

import (
	"cmp"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// topRate caps a rating, so that all gigabit relays are alike. trialRate is that of a relay of which nothing is known.
	topRate   = units.Rate(40e6)
	trialRate = topRate / 2
	// ampleRate is the most that a mirror is taken to need: what a link of 100 Mbit/s carries.
	ampleRate = units.Rate(12.5e6)
	// A relay that lags stays rated so for at least firstPenalty. That grows
	// by penaltyFactor each time that it lags, and shrinks as it keeps pace.
	firstPenalty   = 15 * time.Second
	penaltyFactor  = 4
	longestPenalty = 12 * time.Hour
	// A relay that has missed a check-in is excused what it lagged meanwhile, once in excuseEvery.
	excuseEvery = 10 * time.Minute
)

// A rating is the rate at which a relay is trusted to send. It is twice what the relay has
// been seen to do, or the relay could never show that it can do more. See journal/relay-ratings.md.
type rating struct {
	standing
	uploadLimit units.Rate
	measures    bool      // it can tell how fast it sends, which one behind a proxy can't
	lately      Link      // the most that it has claimed since it last lagged
	failedAt    time.Time // when it first fell short, since it last kept pace
	evidence    evidence
	// promisedDown, unless zero, is the downlink that alone makes it promising.
	promisedDown units.Rate

	atCheckIn *standing // at its last with this leader, or nil
	excusedAt time.Time
}

// standing is the part of a rating that a lag changes.
type standing struct {
	savedRating
	penalty  time.Duration
	judgedAt time.Time // when the penalty last grew or shrank
}

// savedRating is the part of a rating that outlasts a leader.
type savedRating struct {
	// Proven comes from the most that its followers have seen it send. It never falls.
	Proven units.Rate `json:"proven,omitempty"`
	// Limit, unless zero, comes from what it sent when it last lagged. It holds until the relay is tried again.
	Limit units.Rate `json:"limit,omitempty"`
	// Failed says that it then sent next to nothing, which tells nothing of its link.
	Failed bool `json:"failed,omitempty"`
	// Tried says that it has had followers who were fed at a fair pace, and so a chance to show its strength.
	Tried bool `json:"tried,omitempty"`
	// LaggedDown, unless zero, is the downlink that it had when its own measure showed its uplink to be weak.
	LaggedDown units.Rate `json:"lagged_down,omitempty"`
	// Promising says that it claims to have sent or received unusually fast since then.
	Promising bool `json:"promising,omitempty"`
}

func (r *rating) rate() units.Rate {
	rate := max(r.Proven, trialRate)
	if r.penalty > firstPenalty {
		rate = trialRate // it has lagged more than once
	}
	return min(cmp.Or(r.Limit, rate), cmp.Or(r.uploadLimit, topRate))
}

// proven reports whether the rating rests on what followers have seen.
func (r *rating) proven() bool { return r.Proven > trialRate && r.rate() > trialRate }

// claim takes the relay's word for its link, which can earn it a trial and no more. random, from
// 0 to 1, spreads out the trials of relays that lagged together and show no sign of a better link.
func (r *rating) claim(link Link, promising Link, random float64, now time.Time) {
	r.uploadLimit = link.Up
	r.measures = r.measures || link.Sent > 0
	r.lately = Link{Down: max(r.lately.Down, link.Down), Sent: max(r.lately.Sent, link.Sent)}
	if r.LaggedDown > 0 { // only a better link is news
		promising = Link{Down: max(promising.Down, 2*r.LaggedDown), Sent: max(promising.Sent, ampleRate)}
	}
	r.judgePromise(link, promising)
	wait := max(r.penalty, firstPenalty)
	switch {
	case r.Promising, r.Failed:
	case r.Proven > trialRate:
		wait += time.Duration(random * float64(min(100*wait, longestPenalty)))
	default:
		wait += time.Duration(random * float64(longestPenalty))
	}
	if now.Sub(r.judgedAt) >= wait {
		r.Limit, r.Failed = 0, false
	}
	r.atCheckIn = new(r.standing)
}

// excuse is for a relay that is back from a pause, which tells nothing of its link. It reports whether that undoes a lag.
func (r *rating) excuse(now time.Time) (undone bool) {
	if r.atCheckIn == nil || now.Sub(r.excusedAt) < excuseEvery {
		return false
	}
	r.excusedAt, r.failedAt, r.evidence = now, time.Time{}, nil
	if undone = r.penalty > r.atCheckIn.penalty; undone {
		r.standing = *r.atCheckIn
	}
	return undone
}

// judgePromise holds a claim against the region's bar. The first relays to be measured meet a low
// one, so a promise that rests only on a downlink lapses if the bar rises above that.
func (r *rating) judgePromise(link, bar Link) {
	down := max(link.Down, r.promisedDown)
	switch {
	case link.Sent >= cmp.Or(bar.Sent, trialRate):
		r.Promising, r.promisedDown = true, 0
	case r.Promising && r.promisedDown == 0:
	case down >= cmp.Or(bar.Down, trialRate):
		r.Promising, r.promisedDown = true, down
	default:
		r.Promising, r.promisedDown = false, 0
	}
}

// hear takes one follower's sample, and reports whether the relay is now found to lag.
func (r *rating) hear(follower *node, latest sample, followers int, holder bool, round time.Duration) (lags bool) {
	if latest.passedOver && latest.at.Sub(r.excusedAt) < round { // the follower may still be speaking of the pause
		return false
	}
	seen, ok := r.evidence.add(follower, latest, followers, round)
	r.Tried = r.Tried || (ok && seen.fair())
	switch {
	case !ok:
	case seen.failed && !holder && !r.failedBefore(latest.at): // a feeder may only have been kept waiting itself
	case !seen.failed && seen.saturated() && r.disputes(seen) && !r.failedBefore(latest.at):
	case seen.failed || seen.saturated():
		r.lag(seen, latest.at)
		return true
	case seen.telling():
		r.failedAt = time.Time{}
		r.keepPace(min(2*seen.overall, topRate), latest.at)
		if !r.measures && r.penalty == 0 && seen.whileSending() >= trialRate {
			r.Promising, r.promisedDown = true, 0
		}
	}
	return false
}

// disputes reports whether the relay's own measure speaks against a finding that nobody acted on.
// Followers can't tell a weak uplink from a lost packet, or from a holder's small share.
func (r *rating) disputes(seen finding) bool { return r.lately.Sent >= ampleRate && !seen.passedOver }

// failedBefore notes that the relay has fallen short, and reports whether that was so in an earlier transfer too.
func (r *rating) failedBefore(now time.Time) bool {
	if r.failedAt.IsZero() {
		r.failedAt = now
		r.evidence = nil
	}
	return now.Sub(r.failedAt) > sameTransfer
}

func (r *rating) lag(seen finding, now time.Time) {
	if r.Limit == 0 {
		r.penalty = min(max(firstPenalty, r.penalty*penaltyFactor), longestPenalty)
	}
	r.Limit, r.Failed, r.Promising, r.judgedAt = max(seen.whileSending(), 1), seen.failed, false, now
	hadItsChance := seen.fair() || r.penalty > firstPenalty // in a cold fleet it may have had little to send
	if hadItsChance && r.measures && r.lately.Sent < ampleRate && !seen.failed && r.Proven <= trialRate {
		r.LaggedDown = max(r.LaggedDown, r.lately.Down)
	}
	r.promisedDown, r.lately = 0, Link{}
	r.evidence = nil
}

func (r *rating) keepPace(rate units.Rate, now time.Time) {
	r.Proven = max(r.Proven, rate)
	if r.Limit > 0 {
		r.Limit = max(r.Limit, rate/2)
	} else if rate > trialRate && now.Sub(r.judgedAt) > firstPenalty {
		r.penalty /= penaltyFactor
		r.judgedAt = now
	}
}
