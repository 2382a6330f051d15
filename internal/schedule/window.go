package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// slack is the queueing that a request is allowed on top of its round trips.
	slack = 30 * time.Millisecond
	// A reply that starts later than its round trip by over queueTarget has met a queue.
	queueTarget = slack / 2
	// maxGain bounds the window, as a multiple of its least.
	maxGain = 4.0
	// minRequests may be in flight whatever the window, so that the link doesn't
	// idle between one and the next.
	minRequests = 2

	// Until a rate has been measured, the link is assumed to carry firstWindow in
	// the time of a request. If it is in fact 1 Mbit/s, that takes under 3 s.
	firstWindow = 8 * coldRequest
	// A sample of the rate spans at least shortSample. With fewer than sampleBytes
	// it spans longSample, since a slow link's bytes come in bursts.
	shortSample = 100 * time.Millisecond
	longSample  = 500 * time.Millisecond
	sampleBytes = 128 << 10
	// rateSamples is how many samples the rate is the best of.
	rateSamples = 8
)

// window bounds the bytes that are asked for and not late.
//
// TCP can't do this: each connection carries one short burst after another and
// never learns its share, so together they would overrun the link's queue. The
// least window is what the link carries in the time that a request should take.
// Cold or lossy connections need more, so the window grows while replies start
// promptly, and shrinks back when they queue.
type window struct {
	backlog  int  // bytes that are wanted
	asked    int  // bytes still to come, of requests that aren't late
	requests int  // and the number of those
	limited  bool // more would have been asked for, had the window had room
	// saturated says that more was to be had than the window or the sources' limits
	// allowed, so that what arrives shows what the link can do.
	saturated bool

	limit   units.Rate    // zero for none
	rates   []float64     // the latest samples, in bytes a second
	nominal time.Duration // of the sources that have been answering, smoothed
	grown   int           // the size that the replies' delays have led to

	// The sample that is being taken. It begins with a byte's arrival.
	sampleStart     time.Time
	sampleBytes     int
	sampleSaturated bool // throughout
}

func newWindow(limit units.Rate) window {
	return window{limit: limit, nominal: 4 * slack}
}

func (w *window) measured() float64 {
	if len(w.rates) == 0 {
		return 0
	}
	return slices.Max(w.rates)
}

// rate is what the link is taken to carry, in bytes a second.
func (w *window) rate() float64 {
	rate := cmp.Or(w.measured(), firstWindow/w.nominal.Seconds())
	if w.limit > 0 {
		return min(rate, float64(w.limit))
	}
	return rate
}

func (w *window) least() int { return int(w.rate() * w.nominal.Seconds()) }

func (w *window) size() int {
	least := w.least()
	return max(min(w.grown, maxGain*least), least, coldRequest)
}

func (w *window) full() bool { return w.requests >= minRequests && w.asked >= w.size() }

// sawReply adjusts the window for a reply of that many bytes, which began after
// a queue of that length.
func (w *window) sawReply(bytes int, queue, nominal time.Duration) {
	size := w.size()
	w.nominal += (nominal - w.nominal) / 8
	if queue > queueTarget {
		w.grown = size - bytes/2
	} else if w.limited {
		w.grown = size + bytes/2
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
}

// sample ends the sample if it is long enough. One that wasn't saturated
// throughout shows only what the link can carry at least, so it can't lower the rate.
func (w *window) sample(now time.Time) {
	if w.sampleStart.IsZero() {
		return
	}
	w.sampleSaturated = w.sampleSaturated && w.saturated
	span := now.Sub(w.sampleStart)
	if span < max(shortSample, w.nominal) || (span < longSample && w.sampleBytes < sampleBytes) {
		return
	}
	rate := float64(w.sampleBytes) / span.Seconds()
	if (w.sampleSaturated && rate > 0) || rate > w.rate() {
		w.rates = append(w.rates[max(0, len(w.rates)+1-rateSamples):], rate)
	}
	w.beginSample(now)
}

// pause drops the sample, since nothing is wanted.
func (w *window) pause() {
	w.sampleStart = time.Time{}
	w.limited = false
	w.saturated = false
}
