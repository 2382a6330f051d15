// Package uplink shares a server's link among its responses. On a full link replication goes
// first, then relaying, then readers, then stages, and no host crowds out the others.
package uplink

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/units"
)

// Class says how urgent a response is.
type Class int

// The classes of traffic.
const (
	Reading Class = iota
	Relaying
	Announcing
	// Monitoring has places of its own, so that a full server doesn't look dead.
	Monitoring
	// Unproven is Relaying or Announcing for anyone who isn't known to be one of the fleet's mirrors.
	// It is paced as Relaying is, but all of them together take their turn as one mirror.
	Unproven
	// Staging is content that is no version yet. It gets what all others leave.
	Staging
	// Replicating is what origin nodes send each other. It is counted, never paced.
	Replicating
	Classes
)

// shortResponse is how much of a reader's response needn't wait behind downloads.
const shortResponse = 8 << 10

// chatterRate, in bytes a second, is the most that short responses may add up to and go unreviewed.
const chatterRate = 16 << 10

// Link paces and measures everything that a server sends. While the link has
// room and there is no upload limit, nothing waits.
//
// Otherwise writers queue by class, and only the first of each queue waits for
// the rate limits. So a write is never behind more than one of each other queue,
// however many connections that has. Every tick, [Link.review] sets the rates.
type Link struct {
	Options
	limit atomic.Uint64 // in bytes a second, or 0
	flows flowSet
	sent  [Classes]atomic.Uint64
	// chatter counts the bytes that reviews leave out. See [Link.isChatter].
	chatter      [Classes]atomic.Uint64
	chatterLimit *rate.Limiter

	queues      [Classes]chan struct{} // each a first-come, first-served lock
	shortQueues [Classes]chan struct{}
	usualTurn   [Classes]atomic.Int64 // bytes, of the last turn that no other response was waiting for
	cpu         cpuGate

	all         pacer     // the upload limit
	readerShare pacer     // what other classes leave of the upload limit
	readerPace  hostPacer // the governor's rate
	relayShare  pacer     // what replication leaves of a full link
	relayPace   hostPacer
	stageShare  pacer // what all other classes leave of the limit, or of a full link
	stagePace   hostPacer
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
	flow    *Flow
	host    netip.Addr
	class   Class
	proxied bool   // so its socket tells nothing of the link
	from    uint64 // how many bytes it had taken before
}

// maxSamples is how many connections a review looks at.
const maxSamples = 64

// Options describe a Link.
type Options struct {
	// Unsent is the most memory for what sockets have taken and not yet sent.
	Unsent int
	// Crowded reports whether connections are running out, so that stalled ones must go soon.
	Crowded func() bool
	// Received counts the bytes that replication has brought in. It is nil on a mirror.
	Received func() uint64
}

// New returns a Link with no limit.
func New(o Options) *Link {
	l := &Link{Options: o, chatterLimit: rate.NewLimiter(chatterRate, shortResponse), cpu: newCPUGate()}
	l.flows.open = map[*Flow]struct{}{}
	for class := range l.queues {
		l.queues[class], l.shortQueues[class] = make(chan struct{}, 1), make(chan struct{}, 1)
		l.flows.hosts[class] = map[netip.Addr]*host{}
	}
	l.reviewer.governor.dedicated = o.Received != nil
	l.reviewer.relayGovernor.dedicated = true
	return l
}

// SetLimit caps everything that flows send. Zero lifts the cap.
func (l *Link) SetLimit(limit units.Rate) {
	l.limit.Store(uint64(limit))
	l.all.set(limit)
}

// Limit returns the cap, or zero.
func (l *Link) Limit() units.Rate { return units.Rate(l.limit.Load()) }

// admit waits until some of the wanted bytes may be sent, and says how many. It returns 0
// at once if no limit applies.
func (l *Link) admit(f *Flow, want int) (int, error) {
	pacers := l.pacersFor(f.sending, make([]*pacer, 0, 4))
	if len(pacers) == 0 {
		return 0, nil
	}
	switch {
	case (f.sending.class == Reading || f.sending.class == Unproven) && f.sending.bytes+int64(want) <= shortResponse:
		return f.queueFor(want, pacers, l.shortQueues[f.sending.class])
	case f.sending.host == nil:
		return l.admitInOrder(f, want, pacers)
	}
	return l.admitInTurn(f, want, pacers)
}

// admitInTurn is admit for a response that shares its host's turns. While others wait for those,
// each is worth as much as another host's, so that the host's share doesn't depend on how small its writes are.
func (l *Link) admitInTurn(f *Flow, want int, pacers []*pacer) (int, error) {
	h := f.sending.host
	if !l.flows.awaitTurn(h, f.hangUp.interruption()) {
		return f.hangUp.probe()
	}
	granted, othersWait := l.flows.takeCredit(h, want)
	var err error
	switch usual := &l.usualTurn[h.class]; {
	case granted > 0:
	case othersWait:
		granted, err = l.admitInOrder(f, max(want, int(usual.Load())), pacers)
	default:
		granted, err = l.admitInOrder(f, want, pacers)
		usual.Store(int64(granted))
	}
	l.flows.endTurn(h, max(granted-want, 0))
	return min(granted, want), err
}

// admitInOrder is admit behind the others of a response's class.
func (l *Link) admitInOrder(f *Flow, want int, pacers []*pacer) (int, error) {
	if f.sending.class == Unproven {
		return f.queueFor(want, pacers, l.queues[Unproven], l.queues[Relaying])
	}
	return f.queueFor(want, pacers, l.queues[f.sending.class])
}

// queueFor waits in each queue, and then for the pacers to allow some of the wanted bytes. It says how many.
func (f *Flow) queueFor(want int, pacers []*pacer, queues ...chan struct{}) (int, error) {
	select {
	case queues[0] <- struct{}{}:
		defer func() { <-queues[0] }()
	case <-f.closed:
		return 0, net.ErrClosed
	}
	if len(queues) > 1 {
		return f.queueFor(want, pacers, queues[1:]...)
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
func (l *Link) pacersFor(s sending, pacers []*pacer) []*pacer {
	add := func(p *pacer) {
		if p.step.Load() > 0 {
			pacers = append(pacers, p)
		}
	}
	switch s.class {
	case Reading:
		if l.readerPace.slows(s.host) {
			add(&l.readerPace.pacer)
		}
		add(&l.readerShare)
	case Relaying, Unproven:
		if l.relayPace.slows(s.host) {
			add(&l.relayPace.pacer)
		}
		add(&l.relayShare)
	case Staging:
		if l.stagePace.slows(s.host) {
			add(&l.stagePace.pacer)
		}
		add(&l.stageShare)
	}
	add(&l.all)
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
func (l *Link) noteWrite(f *Flow, n int) {
	if l.isChatter(f.sending, n) {
		l.chatter[f.sending.class].Add(uint64(n))
		return
	}
	l.Count(f.sending.class, n)
	// A short response's lone packet may be acknowledged late, which says nothing of the link.
	if f.sending.host == nil || f.sending.bytes <= shortResponse || f.noted.Load() {
		return
	}
	l.recentMu.Lock()
	defer l.recentMu.Unlock()
	if len(l.recent) < maxSamples {
		f.noted.Store(true)
		l.recent = append(l.recent, sample{f, f.sending.host.address, f.sending.class, f.sending.proxied, f.written.Load() - uint64(n)})
	}
}

// isChatter reports whether n bytes are of a short response on a quiet link, where nothing could be
// slowed for them. Pings and polls would otherwise wake an idle server at every tick.
func (l *Link) isChatter(s sending, n int) bool {
	if s.bytes > shortResponse || l.Rate() > chatterRate || l.Limit() > 0 || l.Full() {
		return false
	}
	crowd := l.flows.busy[Reading].Load()+l.flows.busy[Staging].Load() >= minCrowd
	return !crowd && l.chatterLimit.AllowN(time.Now(), n)
}

// Count notes bytes that have been sent. A [Flow] counts its own.
func (l *Link) Count(class Class, n int) {
	l.sent[class].Add(uint64(n))
	if !l.reviewing.Load() && l.reviewing.CompareAndSwap(false, true) {
		l.reviewMu.Lock()
		defer l.reviewMu.Unlock()
		l.scheduleReview()
	}
}

// SentAs returns the bytes sent in one class.
func (l *Link) SentAs(class Class) uint64 { return l.sent[class].Load() + l.chatter[class].Load() }

// Sent returns the bytes sent from the public port, headers included.
func (l *Link) Sent() (total uint64) {
	for class := range Replicating {
		total += l.SentAs(class)
	}
	return total
}

// Rate returns how fast the public port has lately sent.
func (l *Link) Rate() units.Rate { return units.Rate(l.lastRate.Load()) }

// Full reports whether readers or mirrors are being slowed because they fill the link.
func (l *Link) Full() bool { return l.fullAt.Load() > 0 }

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
