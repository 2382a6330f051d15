package replication

import (
	"sync"
	"time"

	"github.com/harborline/slipway/internal/origin/priority"
)

// stallTime is how long a follower may get none of the stages' batches that it is sent, before nobody waits for it.
const stallTime = 2 * time.Second

// progress tells whether the stages' batches are reaching one follower.
type progress struct {
	priority *priority.Gate // whose pauses are no fault of the follower

	mu      sync.Mutex
	sending int
	since   time.Time // the last arrival, or the end of a time with nothing to send
	stalled bool      // a batch failed after stallTime, and none has arrived since
}

// track runs the sending of one batch.
func (p *progress) track(send func() error) error {
	p.mu.Lock()
	if p.sending == 0 {
		p.since = time.Now()
	}
	p.sending++
	p.mu.Unlock()

	err := send()

	p.mu.Lock()
	defer p.mu.Unlock()
	p.sending--
	if err == nil {
		p.since = time.Now()
		p.stalled = false
	} else if time.Since(p.since) >= stallTime {
		p.stalled = true
	}
	return err
}

// timeLeft returns how soon the follower counts as stalled, if nothing arrives.
func (p *progress) timeLeft() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.stalled:
		return 0
	case p.sending == 0:
		return stallTime
	}
	return stallTime - min(time.Since(p.since), time.Since(p.priority.OpensAt()))
}

// await returns once done is closed or the follower has stalled.
func (p *progress) await(done <-chan struct{}) {
	for left := p.timeLeft(); left > 0; left = p.timeLeft() {
		select {
		case <-done:
			return
		case <-time.After(left):
		}
	}
}
