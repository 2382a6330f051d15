package fleet

import (
	"math"
	"slices"
)

// pickBackups chooses strong relays that a failure above s would not reach.
func (p *plan) pickBackups(s *seat) {
	candidates := p.candidates(s)
	for range backups {
		r := cheapest(s, candidates, func(r *seat) cost {
			if r == s.parent || r.under(s) || slices.Contains(s.backups, r) {
				return cost{math.Inf(1)}
			}
			weak := !p.keepsUp(r, s) || r.budget < p.demand(s)
			related := r.branch == s.branch || len(s.backups) > 0 && r.branch == s.backups[0].branch
			// A relay far below gets its bytes too late, and perhaps by way of s.
			late := max(0, r.depth-s.depth-1)
			if s.behind {
				late = rank(r.behind)
			}
			return cost{float64(2*rank(weak) + rank(related)), float64(late), (r.load + p.stream*float64(r.standby+1)) / r.budget}
		})
		if r == nil {
			return
		}
		r.standby++
		s.backups = append(s.backups, r)
	}
}

// candidates returns a shortlist of relays, spread evenly over those placed
// before s or not much after it. Each mirror's is different.
func (p *plan) candidates(s *seat) []*seat {
	near := p.relays[:min(len(p.relays), shortlist+originFanOut*s.order)]
	stride := 1 + (len(near)-1)/shortlist
	list := make([]*seat, 0, shortlist)
	for i := s.order % stride; i < len(near); i += stride {
		list = append(list, near[i])
	}
	return list
}

// sources lists where s should fetch from. The first origin node leads, and so has a change first.
func (p *plan) sources(s *seat, origins []string) []string {
	var urls []string
	if s.parent != nil {
		urls = append(urls, s.parent.url)
	} else if len(origins) > 0 {
		urls = originsFrom(origins, 0, max(0, slices.Index(p.top, s)))
	}
	for _, r := range s.backups {
		urls = append(urls, r.url)
	}
	return urls
}

// originsFrom returns one origin node and, if there are others, the one of them whose turn it is.
func originsFrom(origins []string, first, turn int) []string {
	urls := []string{origins[first%len(origins)]}
	if others := len(origins) - 1; others > 0 {
		urls = append(urls, origins[(first+1+turn%others)%len(origins)])
	}
	return urls
}

// sourceNames lists the mirrors among the sources of s.
func (s *seat) sourceNames() (names []string) {
	for _, r := range append([]*seat{s.parent}, s.backups...) {
		if r != nil {
			names = append(names, r.name)
		}
	}
	return names
}
