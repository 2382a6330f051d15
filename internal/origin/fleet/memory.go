package fleet

import (
	"fmt"
	"time"
)

// Memory is what a register knows of each relay, by name. With it the next leader
// carries on with the same plans, and no relay has to prove itself again.
type Memory map[string]remembered

type remembered struct {
	savedRating
	URL       string        `json:"url,omitempty"` // empty if it isn't in use
	RoundTrip time.Duration `json:"round_trip"`
	Place     Place         `json:"place"`
	Group     int           `json:"group,omitempty"`
}

// Memory returns a copy of what the register knows, which includes what it inherited.
func (r *Register) Memory() Memory {
	r.mu.Lock()
	defer r.mu.Unlock()
	memory := Memory{}
	for _, n := range r.planner.sorted {
		saved := remembered{savedRating: n.rating.savedRating, RoundTrip: n.roundTrip, Place: n.told, Group: n.group}
		if r.planner.byURL[n.url] == n {
			saved.URL = n.url
		}
		if saved.URL != "" || saved.Proven > 0 {
			memory[n.name] = saved
		}
	}
	return memory
}

// Sum tells two memories apart in a few bytes. It leaves out the round trips, which are never the same twice.
func (m Memory) Sum() (sum uint64) {
	for name, saved := range m {
		saved.RoundTrip = 0
		sum += hashOf(fmt.Sprint(name, saved))
	}
	return sum
}

func (saved remembered) restore(n *node) {
	n.rating.savedRating = saved.savedRating
	n.url, n.relay = saved.URL, saved.URL != ""
	n.plans = saved.Place != Place{}
	n.roundTrip = min(max(saved.RoundTrip, 0), lastPosition)
	n.told, n.group = saved.Place, max(saved.Group, 0)
	if n.told != (Place{}) {
		n.level, n.weight, n.slow = n.told.Level, n.told.Weight, n.told.Level == LastLevel
	}
}
