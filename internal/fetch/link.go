package fetch

import (
	"time"

	"github.com/harborline/slipway/internal/object"
)

const (
	basePatience = 400 * time.Millisecond
	maxPatience  = 5 * time.Second

	// trickleRate, in bytes a second, is too slow for any link: an eighth of 1 Mbit/s.
	trickleRate = 16e3
	// fedRate is enough not to trouble a last resort, however fast the link once was.
	fedRate = 500e3
	// ampleRate is fast enough that nobody looks for better without evidence.
	ampleRate = 2.5e6
	// clearMargin is the ratio at which one rate is plainly worse than another.
	clearMargin = 4
	// lastResortMargin replaces clearMargin when the rival would be a last resort.
	lastResortMargin = 64
	// probeAfter is how many spells of patience pass before an untested link is tested.
	probeAfter = 4
)

// link is what a pool has learnt of its own connection to the world. A slow
// transfer looks the same whether the source or this link is at fault, so the
// pool blames a source only against evidence that the link can do better.
type link struct {
	roundTrip time.Duration // a smoothed low estimate; zero until one is seen
	capacity  float64       // the best total rate since the last drawn race
	peak      float64       // the best since the last drawn race that a last resort ran in
	tested    bool          // a race has been run, so capacity isn't just one source's limit
}

// glance is time enough to connect, ask, and get through the start of TCP's slow start.
func (l *link) glance() time.Duration { return basePatience + 3*l.roundTrip }

// patience is how long a request is watched before it is judged. A link that
// is known to be slow gets an object's time more: it loses packets, so its bytes
// come in gaps and bursts.
func (l *link) patience() time.Duration {
	patience := l.glance()
	if l.tested {
		patience += time.Duration(object.MaxSize / max(l.capacity, 1) * float64(time.Second))
	}
	return min(patience, maxPatience)
}

// sawRoundTrip takes an upper bound on the round trip. It believes a lower one
// at once, and a higher one slowly, since a busy server also delays answers.
func (l *link) sawRoundTrip(sample time.Duration) {
	if l.roundTrip == 0 || sample < l.roundTrip {
		l.roundTrip = sample
	} else {
		l.roundTrip += (min(sample, 2*l.roundTrip+basePatience) - l.roundTrip) / 16
	}
}

func (l *link) sawRate(total float64) {
	l.capacity, l.peak = max(l.capacity, total), max(l.peak, total)
}

// sawDraw notes that two sources together gave only this rate, which is
// therefore all that the link has now. Relays may all be slow at once, so it
// takes a last resort to prove it.
func (l *link) sawDraw(total float64, proven bool) {
	if l.capacity, l.tested = total, true; proven {
		l.peak = total
	}
}

// starved reports whether a total rate is so low that a last resort should help.
func (l *link) starved(total float64) bool {
	floor := trickleRate
	if l.tested {
		floor = min(floor, l.peak/clearMargin)
	}
	return total <= floor || total < min(l.peak/lastResortMargin, fedRate)
}

// worthRacing says whether to add a rival to a request of the given age, while
// all of the pool's requests together move at the rate total.
func (l *link) worthRacing(total float64, age time.Duration, lastResort bool) bool {
	switch {
	case l.starved(total):
		return true
	case lastResort:
		return false
	case total < l.capacity/clearMargin:
		return true
	default:
		return !l.tested && l.capacity < ampleRate && age >= probeAfter*l.patience()
	}
}

// withLink runs use under the pool's lock.
func (p *Pool) withLink(use func(*link)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	use(&p.link)
}

func (p *Pool) patience() (patience time.Duration) {
	p.withLink(func(l *link) { patience = l.patience() })
	return patience
}

// RoundTrip estimates the time from a request to its first byte. It is zero
// until a request has been made over HTTP.
func (p *Pool) RoundTrip() (roundTrip time.Duration) {
	p.withLink(func(l *link) { roundTrip = l.roundTrip })
	return roundTrip
}
