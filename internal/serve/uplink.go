package serve

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/units"
)

// trafficClass says how urgent a response is. Later classes go first.
type trafficClass int

const (
	reading trafficClass = iota
	relaying
	announcing
	// monitoring has places of its own, so that a full server doesn't look dead.
	monitoring
	// replicating is what origin nodes send each other. It is counted, never paced.
	replicating
	trafficClasses
)

// shortResponse is how much of a reader's response needn't wait behind downloads.
const shortResponse = 8 << 10

// uplink paces and measures everything that a server sends. While the link has
// room and there is no upload limit, nothing waits.
//
// Otherwise writers queue by class, and only the first of each queue waits for
// the rate limits. So a write is never behind more than one of each other queue,
// however many connections that has. Every tick, [uplink.review] sets the rates.
type uplink struct {
	conns *connTable
	limit units.Rate
	sent  [trafficClasses]atomic.Uint64
	// received counts the bytes that replication has brought in. It is nil on a mirror.
	received func() uint64

	queues     [trafficClasses]chan struct{} // each a first-come, first-served lock
	shortQueue chan struct{}

	all         pacer     // the upload limit
	readerShare pacer     // what other classes leave of the upload limit
	readerPace  hostPacer // the governor's rate
	proxiedPace pacer     // the same for readers behind a proxy
	relayShare  pacer     // what replication leaves of a full link
	relayPace   hostPacer
	lastRate    atomic.Uint64 // of the public port, in the last tick
	fullAt      atomic.Uint64 // the link's rate while it is full, or 0

	reviewing atomic.Bool // a review is due
	recentMu  sync.Mutex
	recent    []sample // connections written to since the last review

	reviewMu sync.Mutex
	reviewer reviewer
}

// sample is a connection, and the host that it was sending to.
type sample struct {
	conn *conn
	host netip.Addr
}

// maxSamples is how many connections a review looks at.
const maxSamples = 64

func newUplink(conns *connTable, limit units.Rate, received func() uint64) *uplink {
	u := &uplink{conns: conns, limit: limit, received: received, shortQueue: make(chan struct{}, 1)}
	for class := range u.queues {
		u.queues[class] = make(chan struct{}, 1)
	}
	u.all.set(limit)
	u.reviewer.governor.dedicated = received != nil
	u.reviewer.relayGovernor.dedicated = true
	return u
}

// admit waits until some of the wanted bytes may be sent, and says how many.
func (u *uplink) admit(c *conn, want int) (int, error) {
	pacers := u.pacersFor(c.sending, make([]*pacer, 0, 4))
	if len(pacers) == 0 {
		return want, nil
	}
	queues := []chan struct{}{u.queues[c.sending.class]}
	if c.sending.class == reading && c.sending.bytes+want <= shortResponse {
		queues[0] = u.shortQueue
	} else if c.sending.host != nil {
		queues = []chan struct{}{c.sending.host.turns[c.sending.class], queues[0]}
	}
	for _, queue := range queues {
		select {
		case queue <- struct{}{}:
			defer func() { <-queue }()
		case <-c.closed:
			return 0, net.ErrClosed
		}
	}
	for _, p := range pacers {
		want = p.cut(want)
	}
	for _, p := range pacers {
		p.wait(want)
	}
	return want, nil
}

// pacersFor appends the limits that now apply to a response.
func (u *uplink) pacersFor(s sending, pacers []*pacer) []*pacer {
	add := func(p *pacer) {
		if p.step.Load() > 0 {
			pacers = append(pacers, p)
		}
	}
	switch s.class {
	case reading:
		if u.readerPace.slows(s.host) {
			add(&u.readerPace.pacer)
		}
		if s.proxied {
			add(&u.proxiedPace)
		}
		add(&u.readerShare)
	case relaying:
		if u.relayPace.slows(s.host) {
			add(&u.relayPace.pacer)
		}
		add(&u.relayShare)
	}
	add(&u.all)
	return pacers
}

// hostPacer is a rate limit for the hosts that a [governor] names.
type hostPacer struct {
	pacer
	hosts atomic.Pointer[map[netip.Addr]bool]
}

func (p *hostPacer) set(limit units.Rate, hosts map[netip.Addr]bool) {
	p.pacer.set(limit)
	p.hosts.Store(&hosts)
}

func (p *hostPacer) slows(h *host) bool {
	slowed := p.hosts.Load()
	if slowed == nil || h == nil {
		return false
	}
	return len(*slowed) >= manyHosts || (*slowed)[h.address]
}

// noteWrite counts bytes that a connection has taken.
func (u *uplink) noteWrite(c *conn, n int) {
	u.count(c.sending.class, n)
	// A short response's lone packet may be acknowledged late, which says nothing of the link.
	if c.sending.host == nil || c.sending.bytes <= shortResponse || c.noted.Load() {
		return
	}
	u.recentMu.Lock()
	defer u.recentMu.Unlock()
	if len(u.recent) < maxSamples {
		c.noted.Store(true)
		u.recent = append(u.recent, sample{c, c.sending.host.address})
	}
}

func (u *uplink) count(class trafficClass, n int) {
	u.sent[class].Add(uint64(n))
	if !u.reviewing.Load() && u.reviewing.CompareAndSwap(false, true) {
		u.reviewMu.Lock()
		defer u.reviewMu.Unlock()
		u.scheduleReview()
	}
}

// public returns the bytes sent from the public port, headers included.
func (u *uplink) public() (total uint64) {
	for class := range replicating {
		total += u.sent[class].Load()
	}
	return total
}

// pacer is a rate limit that can be changed or lifted. The zero value has none.
type pacer struct {
	step    atomic.Int64 // the most bytes in one write, or 0 if there is no limit
	limiter rate.Limiter
}

// maxStep is the largest paced write.
const maxStep = 64 << 10

// set changes the limit. Zero lifts it.
func (p *pacer) set(limit units.Rate) {
	if limit == 0 {
		p.step.Store(0)
		return
	}
	step := min(max(limit/100, 512), maxStep)
	p.limiter.SetLimit(rate.Limit(limit))
	p.limiter.SetBurst(int(max(step, min(limit/50, 1<<30)))) // makes up for a sleep that overran
	p.step.Store(int64(step))
}

// cut returns how much of a write may go at once.
func (p *pacer) cut(want int) int {
	if step := int(p.step.Load()); step > 0 {
		return min(want, step)
	}
	return want
}

// wait returns when n bytes may be sent.
func (p *pacer) wait(n int) {
	now := time.Now()
	// If the limit has just fallen below this write, the write goes unpaced.
	if reservation := p.limiter.ReserveN(now, n); reservation.OK() {
		time.Sleep(reservation.DelayFrom(now))
	}
}
