package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// A relay's rate means something once its followers have had tellingTotal from it, or it has been sending to each for
	// longTime, or for tellingTime if they passed it over. A small change is bound by round trips, and says nothing.
	tellingTotal = 3e6
	tellingTime  = 400 * time.Millisecond
	longTime     = time.Second
	// A relay was asked for all that it can send if it was sending for busyShare of the time
	// that its followers waited, and gave under saturatedShare of what they need. With
	// manyFollowers it was whenever it had something to send.
	busyShare      = 0.6
	saturatedShare = 0.6
	manyFollowers  = 12
	// With under fewFollowers, a lost packet or two look the same as anything but a trickle.
	fewFollowers = 3
	// Samples from one follower that are under sameTransfer apart are added up.
	sameTransfer = 4 * time.Second
)

// A sample is what one follower has seen of one relay.
type sample struct {
	by              *node
	at              time.Time
	bytes           float64
	waited, sending time.Duration
	need            units.Rate // from this relay, to fill a fast link
	passedOver      bool
	pace            units.Rate // at which the follower received from all its sources
	// The relay had between fewest and most witnesses meanwhile. They all fetch a version at the same time, so their rates add up.
	fewest, most int
}

// samples returns what a report says of n's sources.
func (n *node) samples(report Report, now time.Time) map[*node]sample {
	if !n.testifies() {
		return nil
	}
	var total float64
	var longest time.Duration
	for _, source := range n.sources {
		total += float64(report.Received[source.url])
		longest = max(longest, report.Waited[source.url])
	}
	samples := map[*node]sample{}
	for i, source := range n.sources {
		s := sample{at: now, bytes: float64(report.Received[source.url]), need: ampleRate / units.Rate(len(n.sources))}
		s.waited = min(max(report.Waited[source.url], 0), longestInterval)
		s.sending = min(max(report.Sending[source.url], 0), s.waited)
		s.fewest, s.most = min(n.crowds[i], source.witnesses()), max(n.crowds[i], source.witnesses())
		s.pace = rateOf(total, max(longest, tellingTime))
		// If nobody has given it anything, the fault may be the origin's or its own.
		s.passedOver = slices.Contains(report.PassedOver, source.url) && len(report.Received) > 0
		if s.failed() || s.waited > 0 {
			samples[source] = s
		}
	}
	return samples
}

// starves reports whether a mirror has waited long for its relays, and got little.
func starves(report Report) bool {
	var total float64
	var longest time.Duration
	for url, waited := range report.Waited {
		total += float64(report.Received[url])
		longest = max(longest, waited)
	}
	return longest > 4*tellingTime && rateOf(total, longest) < slowRate/4
}

// testifies reports whether n's own link is likely to be fast enough for it to judge a relay's.
func (n *node) testifies() bool { return !n.slow && (n.peak.Down > slowRate || n.ready(firstFedLevel)) }

func (n *node) witnesses() (count int) {
	for _, follower := range n.followers {
		if follower.testifies() {
			count++
		}
	}
	return count
}

func (s sample) failed() bool { return s.passedOver && s.bytes == 0 && s.sending < tellingTime }

// evidence is what each of a relay's followers has lately seen of it.
type evidence []sample

// add takes a sample, which counts for a round. Once most followers have spoken it returns what the typical one saw.
func (e *evidence) add(follower *node, s sample, followers int, round time.Duration) (_ finding, ok bool) {
	s.by = follower
	all := (*e)[:0]
	for _, last := range *e {
		age := s.at.Sub(last.at)
		switch {
		case last.by != follower && age <= round:
			all = append(all, last)
		case last.by == follower && age < sameTransfer && last.waited < sameTransfer:
			s.bytes += last.bytes
			s.waited += last.waited
			s.sending += last.sending
			s.passedOver = s.passedOver || last.passedOver
		}
	}
	all = append(all, s)
	*e = all
	if 2*len(all) <= followers {
		return finding{}, false
	}
	return finding{
		followers:  typical(all, func(s *sample) int { return s.most }),
		overall:    typical(all, func(s *sample) units.Rate { return rateOf(s.bytes*float64(s.fewest), s.waited) }),
		pace:       typical(all, func(s *sample) units.Rate { return s.pace }),
		failed:     2*all.count(sample.failed) > max(followers, len(all)),
		passedOver: 2*all.count(func(s sample) bool { return s.passedOver }) > len(all),
		bytes:      typical(all, func(s *sample) float64 { return s.bytes }),
		waited:     typical(all, func(s *sample) time.Duration { return s.waited }),
		sending:    typical(all, func(s *sample) time.Duration { return s.sending }),
		need:       typical(all, func(s *sample) units.Rate { return s.need }),
	}, true
}

func (e evidence) count(is func(sample) bool) (count int) {
	for _, s := range e {
		if is(s) {
			count++
		}
	}
	return count
}

// typical returns the median of one measure.
func typical[T cmp.Ordered](e evidence, measure func(*sample) T) T {
	values := make([]T, 0, 64) // on the stack
	for i := range e {
		values = append(values, measure(&e[i]))
	}
	return median(values)
}

// A finding is the median of a relay's samples, so that a few followers can't move it.
type finding struct {
	followers       int
	failed          bool
	passedOver      bool       // by most followers
	overall         units.Rate // which the relay can surely send at
	bytes           float64
	waited, sending time.Duration
	need, pace      units.Rate
}

func rateOf(bytes float64, took time.Duration) units.Rate {
	return units.Rate(min(bytes/max(took, time.Millisecond).Seconds(), float64(topRate)))
}

// whileSending leaves out the time in which it had nothing to send. It errs high.
func (f finding) whileSending() units.Rate { return rateOf(f.bytes*float64(f.followers), f.sending) }

func (f finding) telling() bool {
	return f.bytes*float64(f.followers) >= tellingTotal || f.sending >= longTime || (f.passedOver && f.sending >= tellingTime)
}

// fair reports whether the relay had enough followers, and the version soon enough, to show what it can send.
func (f finding) fair() bool { return f.followers >= fewFollowers && f.pace >= ampleRate/2 }

// saturated reports whether the relay's own uplink held its followers up, at a rate too low for a strong relay.
func (f finding) saturated() bool {
	busy := f.sending.Seconds() > busyShare*f.waited.Seconds() || f.followers >= manyFollowers
	short := float64(f.whileSending()) < saturatedShare*float64(f.need)*float64(f.followers)
	if f.followers < fewFollowers && f.whileSending() > slowRate/2 {
		return false
	}
	return f.telling() && busy && short && f.whileSending() < ampleRate
}
