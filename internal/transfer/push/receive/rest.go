package receive

import (
	"sync"
	"time"
)

const (
	// One push may be slow by chance. stallsBeforeRest in a row mean that the link has
	// become slow, or the whole fleet, and each wastes time and bytes.
	stallsBeforeRest = 2
	// A rest doubles with each further stall, up to 32 times the first.
	firstRest, mostDoublings = time.Minute, 5
)

// A rest is a time without lanes, after pushes that came to nothing.
type rest struct {
	mu     sync.Mutex
	stalls int
	until  time.Time
}

func (r *rest) stalled(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stalls++; r.stalls >= stallsBeforeRest {
		r.until = now.Add(firstRest << min(r.stalls-stallsBeforeRest, mostDoublings))
	}
}

func (r *rest) succeeded() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stalls = 0
}

func (r *rest) lasts(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now.Before(r.until)
}
