package uplink

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

// peakMeter finds the highest rate at which bytes have reached other hosts, over two
// reviews. It errs low: unlike the rate of writes, it never exceeds what the link carries.
type peakMeter struct {
	counted map[*Flow]uint64 // bytes, of each connection that has more on their way
	bytes   uint64           // in the last review's span
	span    time.Duration
	peak    atomic.Uint64 // since it was last taken
	best    units.Rate    // ever
}

// watch counts what is delivered of a connection's bytes from that offset on.
func (p *peakMeter) watch(f *Flow, from uint64) {
	if p.counted == nil {
		p.counted = map[*Flow]uint64{}
	}
	if _, watched := p.counted[f]; !watched {
		p.counted[f] = from
	}
}

// review counts what has been delivered in the span since the last call. If that is
// the last for now, it forgets the connections, whose later bytes it couldn't time.
func (p *peakMeter) review(span time.Duration, last bool, delivered func(*Flow) (uint64, bool)) {
	var bytes uint64
	for f, before := range p.counted {
		after, ok := delivered(f)
		after = max(after, before)
		bytes += after - before
		p.counted[f] = after
		if last || !ok || after >= f.written.Load() {
			delete(p.counted, f)
		}
	}
	rate := uint64(float64(p.bytes+bytes) / (max(p.span, tick) + span).Seconds())
	if rate > p.peak.Load() {
		p.peak.Store(rate)
	}
	p.best = max(p.best, units.Rate(rate))
	p.bytes, p.span = bytes, span
}

func deliveredOf(f *Flow) (uint64, bool) {
	state, ok := readTCPState(f.Conn)
	return state.acknowledged + state.outOfOrder, ok
}

// TakePeak returns the highest rate at which bytes have reached other hosts since the
// last call. It is zero behind a proxy, which hides that.
func (l *Link) TakePeak() units.Rate { return units.Rate(l.reviewer.peak.peak.Swap(0)) }

// local reports whether both ends of the connection are on this host.
func (f *Flow) local() bool {
	near, isTCP := f.LocalAddr().(*net.TCPAddr)
	far, _ := f.RemoteAddr().(*net.TCPAddr)
	return !isTCP || far == nil || far.IP.IsLoopback() || far.IP.Equal(near.IP)
}
