package receive

import (
	"errors"
	"sync"

	"github.com/harborline/slipway/internal/format/trust"
)

// spareCredit is for notes, and for months of frames that only show a lane to be alive.
const spareCredit = 1 << 20

var errFlood = errors.New("it has sent far more than its bundles hold")

// A credit bounds what a feeder sends unasked, so that it can't fill the mirror's link.
type credit struct {
	mu      sync.Mutex
	keySeq  uint64
	version uint64 // the newest that has earned any
	earned  int    // by that
	left    int
}

// earn allows for all of a bundle's shreds twice over, once. What is left of the bundle before it stays.
func (c *credit) earn(b trust.Bundle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.Version > c.version {
		earned := 3*int(b.Size) + spareCredit
		c.version, c.earned, c.left = b.Version, earned, min(c.left, c.earned)+earned
	}
}

// renew lets a new subscription begin. Under a new key list, a version that a stolen key signed no longer counts.
func (c *credit) renew(keySeq uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if keySeq != c.keySeq {
		c.keySeq, c.version = keySeq, 0
	}
	c.left = max(c.left, spareCredit)
}

func (c *credit) spend(bytes int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left -= bytes; c.left < 0 {
		return errFlood
	}
	return nil
}
