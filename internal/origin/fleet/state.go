package fleet

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// A State says in one word how a mirror or a cache is doing.
type State string

// The states.
const (
	// Never has a key, and has never checked in.
	Never  State = "never"
	Silent State = "silent"
	// Stopped can't sync, as with a full disk.
	Stopped State = "stopped"
	// Unlisted is kept off the list, by the admin or by a check from outside.
	Unlisted State = "unlisted"
	// Resting is keeping to its own quota or hours.
	Resting State = "resting"
	Behind  State = "behind"
	Current State = "current"
)

// States has them all, those that most need an operator first.
var States = []State{Silent, Stopped, Unlisted, Behind, Resting, Never, Current}

// StateOf says how a server is doing.
func StateOf(m MirrorView) State {
	behind := m.Lag > 0 || m.Left > 0 || m.Version == 0 || m.Withheld
	switch {
	case m.State == Never:
		return Never
	case !m.Alive:
		return Silent
	case m.Stopped:
		return Stopped
	case m.Unlisted != "":
		return Unlisted
	case m.Spent, m.Paused && behind:
		return Resting
	case behind:
		return Behind
	}
	return Current
}

// WithAbsent returns the view with the granted servers that it lacks: those that never came, and those that have long been silent.
// granted says of each name whether it is a cache's.
func (r *Register) WithAbsent(view View, granted map[string]bool, now time.Time) View {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(granted)) {
		if _, awaited := r.unheard[name]; awaited || r.find(name) != nil {
			continue
		}
		_, came := r.records[name]
		switch v := r.withRecord(MirrorView{Name: name, Cache: granted[name]}, now); {
		case !came:
			v.State = Never
			view.Absent = append(view.Absent, v)
		case view.Settled: // until then it may be running
			view.Absent = append(view.Absent, v)
		}
	}
	return view
}

// withRecord completes a server's view. It needs mu.
func (r *Register) withRecord(v MirrorView, now time.Time) MirrorView {
	if rec, known := r.records[v.Name]; known {
		v.URL, v.Release, v.Sponsor, v.Country = rec.URL, rec.Release, rec.Sponsor, rec.Country
		v.Seen = max(now.Sub(rec.LastSeen), 0)
		v.Uptime, v.Sent = rec.totals(now, v.Alive)
	}
	if r.unlisted[v.Name] {
		v.Unlisted = unlistedByAdmin
	}
	v.State = StateOf(v)
	return v
}

// Everyone returns the mirrors, the caches and the absent, by name.
func (v View) Everyone() []MirrorView {
	all := slices.Concat(v.Mirrors, v.Caches, v.Absent)
	slices.SortFunc(all, func(a, b MirrorView) int { return strings.Compare(a.Name, b.Name) })
	return all
}
