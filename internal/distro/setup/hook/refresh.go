package hook

import (
	"maps"
	"slices"
	"time"
)

// longestRefresh is how long the service waits for a refresh to ask for the rest of a repository's databases.
const longestRefresh = 10 * time.Minute

// refreshes follows the programs that are fetching one repository's databases through the service. Nothing in a request
// says which program made it, but each refresh asks once for each source. So none is under way when the counts are level.
type refreshes struct {
	counts      map[string]int // by source, since the version was chosen
	chosen, met time.Time      // when that was, and the latest request
}

// ask counts a request for one source's database, and reports whether it may be of a newer version than the last.
func (r *refreshes) ask(source string, all []string, now time.Time) (moves bool) {
	most := slices.Max(append(slices.Collect(maps.Values(r.counts)), 0))
	level := !slices.ContainsFunc(all, func(name string) bool { return r.counts[name] < most })
	begins := r.counts[source] == most
	// A program that uses only some of the sources never levels the counts.
	moves = level || now.Sub(r.met) > longestRefresh || begins && now.Sub(r.chosen) > longestRefresh
	if moves {
		r.counts, r.chosen = map[string]int{}, now
	}
	r.counts[source]++
	r.met = now
	return moves
}
