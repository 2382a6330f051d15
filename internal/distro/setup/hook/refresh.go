package hook

import (
	"slices"
	"time"
)

// longestRefresh is how long the service waits for a refresh to ask for the rest of a repository's databases.
const longestRefresh = 10 * time.Minute

// refreshes follows the programs that are fetching one repository's databases through the service. Nothing in a request
// says which program made it, but each refresh asks once for each source, in the order of pacman's config or all at once.
type refreshes struct {
	open        [][]string // the sources that each has yet to ask for, oldest first
	latest      []string   // those that the newest has asked for
	chosen, met time.Time  // when the version was chosen, and the last request came
}

// supersede lets the next refresh move, whatever is under way.
func (r *refreshes) supersede() { r.chosen = time.Time{} }

// resume notes a refresh that chose its version at some time, and has yet to ask for some sources.
func (r *refreshes) resume(owed []string, at time.Time) {
	r.open, r.chosen, r.met = [][]string{owed}, at, at
}

// ask notes a request for one source's database, and reports whether it may be of a newer version than the last.
// A refresh that begins with this source goes on to those in later. beside says that another request is being answered.
func (r *refreshes) ask(source string, later []string, beside bool, now time.Time) (moves bool) {
	if now.Sub(r.met) > longestRefresh {
		r.open = nil
	}
	r.met = now
	at := slices.IndexFunc(r.open, func(owed []string) bool { return slices.Contains(owed, source) })
	if at >= 0 {
		if r.open[at] = slices.DeleteFunc(r.open[at], func(name string) bool { return name == source }); len(r.open[at]) == 0 {
			r.open = slices.Delete(r.open, at, at+1)
		}
	}
	if at >= 0 || beside && len(r.latest) > 0 && !slices.Contains(r.latest, source) {
		r.latest = append(r.latest, source)
		return false
	}
	// A program that leaves out a later source never ends its refresh.
	moves = len(r.open) == 0 || now.Sub(r.chosen) > longestRefresh
	if moves {
		r.open, r.chosen = nil, now
	}
	if r.latest = []string{source}; len(later) > 0 {
		r.open = append(r.open, later)
	}
	return moves
}
