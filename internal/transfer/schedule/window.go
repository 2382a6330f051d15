package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// slack is the queueing that a request is allowed on top of its round trips.
	slack = 30 * time.Millisecond
	// A reply that starts later than its round trip by over queueTarget has met a queue.
	queueTarget  = slack / 2
	queueSamples = 8
	// The bounds on the window's gain.
	minGain = 1.0
	maxGain = 4.0
	// leastRate, in bytes a second, keeps the window open after a time of tiny replies.
	leastRate = 16e3
	// A rate under dripRate is more likely that of a source than of the link.
	dripRate = 4e3
	// minRequests may be in flight whatever the window, so that the link doesn't
	// idle between one and the next.
	minRequests = 2

	// Until a rate has been measured, the link is assumed to carry firstWindow in
	// the time of a request. If it is in fact 1 Mbit/s, that takes under 3 s.
	firstWindow    = 8 * coldRequest
	eagerWindow    = 48 * coldRequest
	guessedNominal = 2*guessedRoundTrip + slack
	// A sample of the rate spans at least shortSample. With fewer than sampleBytes
	// it spans longSample, since a slow link's bytes come in bursts.
	shortSample = 100 * time.Millisecond
	longSample  = 500 * time.Millisecond
	sampleBytes = 128 << 10
	// burstySample is long enough that an object on each lane makes little difference.
	burstySample = time.Second
	// rateSamples is how many samples the rate is the best of.
	rateSamples = 8
)

// window bounds the requests that aren't late. Each reserves the rate at which it
// would have to arrive to be in time, so far and near ones weigh alike on the link.
//
// TCP can't do this: each connection carries one short burst after another and
// never learns its share, so together they would overrun the link's queue. The
// reservations may add up to the link's rate times a gain. Cold or lossy connections
// need more than a gain of 1, so it rises while replies start promptly, and falls
// when they queue.
type window struct {
	backlog  int     // bytes that are wanted
	reserved float64 // bytes a second, by the requests that aren't late
	requests int     // the number of those
	gain     float64
	limited  bool // more would have been asked for, had the window had room
	// saturated says that more was to be had than the window or the sources' limits
	// allowed, so that what arrives shows what the link can do.
	saturated bool

	limit   units.Rate      // zero for none
	first   int             // bytes, until the rate has been measured
	rates   []float64       // the latest samples, in bytes a second
	queues  []time.Duration // that the latest replies met
	nominal time.Duration   // of the sources that have been answering, smoothed

	// The sample that is being taken. It begins with a byte's arrival.
	sampleStart     time.Time
	sampleBytes     int
	sampleSaturated bool // throughout
	// bursty says that it began while lanes had bytes that had arrived unseen.
	bursty bool
}

func newWindow(limit units.Rate) window {
	return window{limit: limit, first: firstWindow, gain: minGain, nominal: guessedNominal}
}

func (w *window) measured() float64 {
	if len(w.rates) == 0 {
		return 0
	}
	return slices.Max(w.rates)
}

// rate is what the link is taken to carry, in bytes a second.
func (w *window) rate() float64 {
	rate := cmp.Or(w.measured(), float64(w.first)/w.nominal.Seconds())
	if w.limit > 0 {
		return min(rate, float64(w.limit))
	}
	return rate
}

// trickling reports whether the rate is too low to be believed, and not of the receiver's own choosing.
func (w *window) trickling() bool {
	return w.rate() < dripRate && (w.limit == 0 || w.limit >= leastRate)
}

// believedRate is rate for judging whether a request is late. A source that drips
// would otherwise set its own deadline.
func (w *window) believedRate() float64 {
	if w.trickling() {
		return leastRate
	}
	return w.rate()
}

// size is about how many bytes are in flight when the window is full.
func (w *window) size() int { return int(w.gain * w.rate() * w.nominal.Seconds()) }

func (w *window) full() bool {
	return w.requests >= minRequests && w.reserved >= w.gain*max(w.rate(), leastRate)
}

// sawReply adjusts the gain for a reply that began after a queue of that length.
// A window's worth of replies changes it by half. A busy source delays its own
// replies, and a full link all of them, so the shortest recent queue is the link's.
func (w *window) sawReply(r *Request, queue time.Duration) {
	w.nominal += (r.nominal - w.nominal) / 8
	step := float64(r.bytes) / r.nominal.Seconds() / w.rate() / 2
	w.queues = append(w.queues[max(0, len(w.queues)+1-queueSamples):], queue)
	if slices.Min(w.queues) > queueTarget {
		w.gain = max(w.gain-step, minGain)
	} else if w.limited {
		w.gain = min(w.gain+step, maxGain)
	}
}

// received counts bytes towards the rate.
func (w *window) received(bytes int, now time.Time) {
	if w.sampleStart.IsZero() {
		w.beginSample(now)
	} else {
		w.sampleBytes += bytes
	}
}

func (w *window) beginSample(now time.Time) {
	w.sampleStart = now
	w.sampleBytes = 0
	w.sampleSaturated = true
	w.bursty = false
}

// sample ends the sample if it is long enough. One that wasn't saturated
// throughout shows only what the link can carry at least, so it can't lower the rate.
func (w *window) sample(now time.Time, lanes bool) {
	if w.sampleStart.IsZero() {
		return
	}
	w.sampleSaturated = w.sampleSaturated && w.saturated
	span := now.Sub(w.sampleStart)
	if span < max(shortSample, w.nominal) || (span < longSample && w.sampleBytes < sampleBytes) || (w.bursty && span < burstySample) {
		return
	}
	rate := float64(w.sampleBytes) / span.Seconds()
	if lanes && span < burstySample { // the first sample runs on, since a routine change is over before a second could end
		if rate > w.rate() {
			w.addRate(rate)
		}
		return
	}
	if (w.sampleSaturated && rate > 0) || rate > w.rate() {
		w.addRate(rate)
	}
	w.beginSample(now)
	w.bursty = lanes
}

func (w *window) addRate(rate float64) {
	w.rates = append(w.rates[max(0, len(w.rates)+1-rateSamples):], rate)
}

// pause drops the sample, since nothing is wanted.
func (w *window) pause() {
	w.sampleStart = time.Time{}
	w.limited = false
	w.saturated = false
}
