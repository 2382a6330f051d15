package simulate

import (
	"cmp"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/units"
)

const (
	payload = 10_000_000
	// batchBytes is what a mirror asks for on one connection.
	batchBytes = 4 << 20

	// These three are as the lab measures them on one machine: the time until a
	// publish is acknowledged, that to check and store an object, and that from
	// the last object until an outside reader has seen the version.
	commitTime = 110 * time.Millisecond
	storeTime  = time.Millisecond
	switchTime = 30 * time.Millisecond

	// A connection has been idle since the last publish, so it starts slowly.
	firstWindow = 10 * 1448
	maxWindow   = 4 << 20

	// watchBytes allows for what each of the origin's own children costs it in a
	// publish's interval: two announcements, and its ration of mirror lists.
	watchBytes = 2*5000 + 6000
)

// change is one routine publish.
type change struct {
	due     time.Duration
	batches [][]int // the objects' sizes
	lags    []sample.Seconds
}

// receiver is a host's progress through the versions.
type receiver struct {
	heard, target, whole int
	hearing              time.Duration // when the announcement on its way will arrive, or 0
	received             float64       // bytes in all
	switched             time.Duration
	lanes                []*lane // the target's, one for each batch; none once it is whole
	sending              []*lane // in this tick
}

// lane is a connection that carries one batch in order.
type lane struct {
	to        *host
	sizes     []int
	arrived   []time.Duration // when each object sent so far is in the receiver's store
	part      float64         // bytes sent of the next
	opens     time.Duration   // when the request reaches the source
	roundTrip time.Duration
	window    float64
	grant     float64 // bytes that it may send in this tick
}

// publish makes a change of random bytes, cut into objects as the product cuts them.
func (w *world) publish() {
	c, filled := &change{due: w.now}, batchBytes
	noise := rand.NewChaCha8([32]byte{byte(w.random.Uint32()), byte(len(w.changes))})
	_ = object.Split(io.LimitReader(noise, payload), func(chunk []byte) error { // neither end can fail
		if filled >= batchBytes {
			c.batches, filled = append(c.batches, nil), 0
		}
		last := &c.batches[len(c.batches)-1]
		*last, filled = append(*last, len(chunk)), filled+len(chunk)
		return nil
	})
	w.changes = append(w.changes, c)
}

// flow moves announcements and content for one tick.
func (w *world) flow() {
	if len(w.changes) == 0 {
		return
	}
	if o := w.origin; o.whole < len(w.changes) && w.now >= w.changes[o.whole].due+commitTime {
		o.whole++
		o.heard = o.whole
		w.timed(func() { w.register.Published(version(o.whole), w.clock()) })
	}
	for _, h := range w.mirrors {
		w.listen(h)
		w.request(h)
	}
	w.cost.ContentBytes += units.Bytes(w.send(w.origin))
	for _, h := range w.mirrors {
		w.send(h)
		w.finish(h)
	}
}

// listen passes on the parent's announcement, and starts on it if h is idle.
func (w *world) listen(h *host) {
	if h.hearing == 0 && h.parent.heard > h.heard {
		if h.hearing = w.now + w.roundTrip(h, h.parent)/2; h.parent == w.origin {
			w.cost.WatchBytes += watchBytes
		}
	}
	if h.hearing != 0 && w.now >= h.hearing {
		h.heard, h.hearing = max(h.heard, h.parent.heard), 0
	}
	if h.lanes == nil && h.heard > h.whole {
		h.target = h.heard
		roundTrip := w.roundTrip(h, h.parent)
		for _, sizes := range w.changes[h.target-1].batches {
			h.lanes = append(h.lanes, &lane{to: h, sizes: sizes, opens: w.now + roundTrip/2, roundTrip: roundTrip, window: firstWindow})
		}
	}
}

// request works out what h's lanes could take, as far as its parent has the
// objects and its windows and downlink have room.
func (w *world) request(h *host) {
	for i, l := range h.lanes {
		if l.grant = 0; w.now >= l.opens {
			l.grant = l.ready(h.parent.holds(h.target, i, w.now))
		}
		if l.roundTrip > 0 {
			l.grant = min(l.grant, l.window*tick.Seconds()/l.roundTrip.Seconds())
		}
		if l.grant > 0 {
			h.parent.sending = append(h.parent.sending, l)
		}
	}
	share(slices.Clone(h.lanes), h.down*tick.Seconds())
}

// holds counts the objects of a version's batch that h can pass on.
func (h *host) holds(version, batch int, now time.Duration) int {
	switch {
	case h.whole >= version:
		return math.MaxInt
	case h.target == version:
		count, _ := slices.BinarySearch(h.lanes[batch].arrived, now+1)
		return count
	}
	return 0
}

// ready is the bytes not yet sent of the lane's first objects.
func (l *lane) ready(objects int) float64 {
	bytes := -l.part
	for i := len(l.arrived); i < min(objects, len(l.sizes)); i++ {
		bytes += float64(l.sizes[i])
	}
	return max(0, bytes)
}

// share cuts the lanes' grants to fit a link. Each gets an equal part, and what
// one can't use goes to the others.
func share(lanes []*lane, bytes float64) {
	slices.SortFunc(lanes, func(a, b *lane) int { return cmp.Compare(a.grant, b.grant) })
	for i, l := range lanes {
		l.grant = min(l.grant, bytes/float64(len(lanes)-i))
		bytes -= l.grant
	}
}

// send shares h's uplink among the lanes that it feeds, and returns the bytes sent.
func (w *world) send(h *host) (sent float64) {
	share(h.sending, h.up*tick.Seconds())
	for _, l := range h.sending {
		sent += l.grant
		l.to.received += l.grant
		l.window = min(l.window+math.Ln2*l.grant, maxWindow) // doubles each round trip
		const rounding = 0.01
		for l.part += l.grant; len(l.arrived) < len(l.sizes) && l.part+rounding >= float64(l.sizes[len(l.arrived)]); {
			l.part -= float64(l.sizes[len(l.arrived)])
			l.arrived = append(l.arrived, w.now+l.roundTrip/2+storeTime)
		}
	}
	h.sending = h.sending[:0]
	return sent
}

// finish switches h to its target once every object has arrived.
func (w *world) finish(h *host) {
	waiting := func(l *lane) bool { return len(l.arrived) < len(l.sizes) || l.arrived[len(l.arrived)-1] > w.now }
	if h.lanes == nil || slices.ContainsFunc(h.lanes, waiting) {
		return
	}
	for _, c := range w.changes[h.whole:h.target] {
		if h.Fast() {
			c.lags = append(c.lags, sample.Of(w.now+switchTime-c.due))
		}
	}
	h.whole, h.lanes, h.switched = h.target, nil, w.now
	h.checkInAt = min(h.checkInAt, w.now+w.jitter(afterSwitch))
}
