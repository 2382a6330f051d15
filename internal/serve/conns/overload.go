package conns

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/serve/uplink"
)

// overloadPeriod is how long a refusal stays among the problems, and the time between log lines.
const overloadPeriod = time.Minute

// overload remembers that requests were turned away for want of connections.
type overload struct {
	count atomic.Uint64

	mu           sync.Mutex
	last, logged time.Time
}

// note records a refusal, and reports whether it is time for a log line.
func (o *overload) note(now time.Time) bool {
	o.count.Add(1)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.last = now
	if now.Sub(o.logged) < overloadPeriod {
		return false
	}
	o.logged = now
	return true
}

func (o *overload) recent(now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return now.Sub(o.last) < overloadPeriod
}

func (p *Port) noteTurnedAway(now time.Time) {
	if p.overload.note(now) {
		p.log.Warn(p.Problem())
	}
}

// TurnedAway counts the requests that were refused or cut off for want of connections.
func (p *Port) TurnedAway() uint64 { return p.overload.count.Load() }

// Problem says that requests have lately been turned away, or is empty.
func (p *Port) Problem() string {
	if !p.overload.recent(time.Now()) {
		return ""
	}
	return fmt.Sprintf("readers are being turned away, since all %d places for them are taken; more memory and a higher limit on open files give more", p.table.room(uplink.Reading))
}
