package fleet

import (
	"maps"
	"slices"
)

// unlistedByAdmin is the reason that a server is given.
const unlistedByAdmin = `the repository's admin has unlisted it; "slipway relist" undoes that`

// SetUnlisted takes the names that the admin has unlisted. Those get no readers and no followers.
func (r *Register) SetUnlisted(names map[string]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if maps.Equal(names, r.unlisted) {
		return
	}
	r.unlisted = names
	for _, m := range slices.Concat(r.sorted, r.sortedCaches()) {
		if m.barred != names[m.name] {
			m.barred = names[m.name]
			r.noteUsable(m)
		}
	}
}
