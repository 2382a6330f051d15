package serve

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

// trafficClass is a group of responses that share a turn at the upload limit.
type trafficClass int32

const (
	clients trafficClass = iota
	relaying
	announcements
	trafficClasses
)

// uplink paces and measures everything that a server sends.
//
// Only one writer of each class waits at the limiter at a time, so busy classes
// get equal shares however many connections each has, and a lone class gets it
// all. That keeps relaying from starving the server's own clients.
type uplink struct {
	limiter *rate.Limiter                 // nil if there is no limit
	turns   [trafficClasses]chan struct{} // each a first-come, first-served lock
	step    int                           // bytes a turn
	meter   meter
}

func newUplink(limit units.Rate) *uplink {
	u := &uplink{meter: meter{start: time.Now()}}
	if limit > 0 {
		for class := range u.turns {
			u.turns[class] = make(chan struct{}, 1)
		}
		u.step = int(min(max(limit/100, 512), 64<<10))
		// The burst makes up for a sleep that overran.
		u.limiter = rate.NewLimiter(rate.Limit(limit), max(u.step, int(min(limit/50, 1<<30))))
	}
	return u
}

// admit waits until some of the wanted bytes may be sent, and says how many.
func (u *uplink) admit(class trafficClass, want int) int {
	if u.limiter == nil {
		return want
	}
	n := min(want, u.step)
	u.turns[class] <- struct{}{}
	defer func() { <-u.turns[class] }()
	time.Sleep(u.limiter.ReserveN(time.Now(), n).Delay())
	return n
}

// probe answers POST /probe, by which a mirror measures its link.
func (s *Server) probe(w *reply, r *http.Request, _ string) error {
	size, err := wire.ParseNumber(r.URL.Query(), "reply")
	if err != nil || size > wire.MaxProbe {
		return badRequest(fmt.Errorf("reply must be a number up to %d", wire.MaxProbe))
	}
	if err := checkLength(r, wire.MaxProbe); err != nil {
		return err
	}
	if c, ok := r.Context().Value(connKey{}).(*conn); ok {
		wire.WidenWindow(c.Conn)
	}
	if err := copyBody(io.Discard, w, r); err != nil {
		return err
	}
	defer sendAs(r, relaying)()
	w.speakProtocol()
	w.Header().Set("Content-Length", strconv.FormatUint(size, 10))
	_, err = io.CopyN(w, wire.Noise(), int64(size))
	return err
}

// meter counts bytes by the second.
type meter struct {
	mu         sync.Mutex
	start      time.Time
	total      uint64
	second     int        // since start
	this, last units.Rate // that second's bytes, and those of the one before
}

func (m *meter) add(now time.Time, n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(now)
	m.total += uint64(n)
	m.this += units.Rate(n)
}

// read returns all the bytes, and the rate of the last whole second.
func (m *meter) read(now time.Time) (total uint64, last units.Rate) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(now)
	return m.total, m.last
}

func (m *meter) advance(now time.Time) {
	second := int(now.Sub(m.start) / time.Second)
	for m.second = max(m.second, second-2); m.second < second; m.second++ {
		m.this, m.last = 0, m.this
	}
}
