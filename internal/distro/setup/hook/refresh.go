package hook

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
)

// longestRefresh is how long the service waits for a refresh to ask for the rest of a repository's databases.
const longestRefresh = 10 * time.Minute

// refreshes follows the programs that are fetching one repository's databases through the service. Nothing in a request
// says which program made it, but each refresh asks once for each source, in the order of pacman's config or all at once.
type refreshes struct {
	Version     uint64     // the one that they are given
	Open        [][]string // the sources that each has yet to ask for, oldest first
	latest      []string   // those that the newest has asked for
	Chosen, Met time.Time  // when the version was chosen, and the last request came
}

// supersede lets the next refresh move, whatever is under way.
func (r *refreshes) supersede() { r.Chosen = time.Time{} }

// ask notes a request for one source's database, and reports whether it may be of a newer version than the last.
// A refresh that begins with this source goes on to those in later. beside says that another request is being answered, and that one for this repository came at about the same time.
func (r *refreshes) ask(source string, later []string, beside bool, now time.Time) (moves bool) {
	if now.Sub(r.Met) > longestRefresh {
		r.Open = nil
	}
	r.Met = now
	at := slices.IndexFunc(r.Open, func(owed []string) bool { return slices.Contains(owed, source) })
	if at >= 0 {
		if r.Open[at] = slices.DeleteFunc(r.Open[at], func(name string) bool { return name == source }); len(r.Open[at]) == 0 {
			r.Open = slices.Delete(r.Open, at, at+1)
		}
	}
	if at >= 0 || beside && len(r.latest) > 0 && !slices.Contains(r.latest, source) {
		r.latest = append(r.latest, source)
		return false
	}
	// A program that leaves out a later source never ends its refresh.
	// The request beside this one may be of the same refresh, and have been taken for the rest of such a one.
	moves = !beside && (len(r.Open) == 0 || now.Sub(r.Chosen) > longestRefresh) || r.Chosen.IsZero()
	if moves {
		r.Open, r.Chosen = nil, now
	}
	if r.latest = []string{source}; len(later) > 0 {
		r.Open = append(r.Open, later)
	}
	return moves
}

func refreshesFile(repo string) string {
	return fmt.Sprintf(".slipway-refreshes-%.8x", sha256.Sum256([]byte(repo)))
}

// loadRefreshes returns what an earlier process of the service left open. A file that can't be read has none.
func loadRefreshes(file string) *refreshes {
	var r refreshes
	if durable.ReadJSON(file, &r) != nil {
		return &refreshes{}
	}
	if now := time.Now(); r.Chosen.After(now) { // the clock has been set back
		r.Chosen, r.Met = now, now
	}
	return &r
}

// save keeps a file only while a refresh is open.
func (r *refreshes) save(file string) error {
	if len(r.Open) == 0 {
		return os.RemoveAll(file)
	}
	return durable.WriteJSON(file, r)
}
