package network

import (
	"context"
	"net/netip"
	"sync"
	"time"
)

// SiteCount is how many sites an origin is spread over.
const SiteCount = 3

var siteRoundTrips = [SiteCount][SiteCount]time.Duration{
	{0, 80 * time.Millisecond, 150 * time.Millisecond},
	{80 * time.Millisecond, 0, 120 * time.Millisecond},
	{150 * time.Millisecond, 120 * time.Millisecond, 0},
}

// Sites puts hosts in three places that are 80 to 150 ms apart, with no loss at first. Site 1 is
// the nearer to site 0. A host that is in no site is beside all.
type Sites struct {
	mu   sync.RWMutex
	of   map[netip.Addr]int
	loss float64
}

// NewSites returns sites that last until ctx ends, and that these hosts can be moved to.
func NewSites(ctx context.Context, hosts ...*Host) (*Sites, error) {
	s := &Sites{of: map[netip.Addr]int{}}
	internet, err := NewInternet(ctx, s.path)
	if err != nil {
		return nil, err
	}
	for _, h := range hosts {
		if err := internet.Join(ctx, h); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// Move puts a host in a site.
func (s *Sites) Move(h *Host, site int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.of[h.Addr] = site
}

// SetLoss sets the chance that a packet between two sites is lost.
func (s *Sites) SetLoss(chance float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loss = chance
}

func (s *Sites) path(from, to netip.Addr) (delay time.Duration, loss float64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	a, fromSite := s.of[from]
	b, toSite := s.of[to]
	if !fromSite || !toSite || a == b {
		return 0, 0
	}
	return siteRoundTrips[a][b] / 2, s.loss
}
