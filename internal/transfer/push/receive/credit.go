package receive

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

// spareCredit is for notes, and for months of frames that only show a lane to be alive.
const spareCredit = 1 << 20

// creditMemory is more bundles than a mirror that has lanes can be behind.
const creditMemory = 1024

var errFlood = errors.New("it has sent far more than its bundles hold")

// A credit bounds what a feeder sends unasked, so that it can't fill the mirror's link.
type credit struct {
	mu       sync.Mutex
	recent   []uint64 // the bundles that have earned any
	earned   int      // by the largest of late
	earnedAt time.Time
	left     int
}

// earn allows for all of a bundle's shreds twice over, once. What is left of the bundles that may still be arriving stays.
func (c *credit) earn(b trust.Bundle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.recent, b.ID()) {
		return
	}
	c.recent = append(c.recent[max(0, len(c.recent)+1-creditMemory):], b.ID())
	earned := 3*int(b.Size) + spareCredit
	c.left = min(c.left, c.earned) + earned
	if earned >= c.earned || time.Since(c.earnedAt) > feed.KeepFor {
		c.earned, c.earnedAt = earned, time.Now()
	}
}

// renew lets a new subscription begin.
func (c *credit) renew() {
	c.mu.Lock()
	defer c.mu.Unlock()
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
