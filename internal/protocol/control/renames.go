package control

import (
	"path"
	"regexp"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/manifest"
)

// hashInName matches a digest of MD5's length or more.
var hashInName = regexp.MustCompile(`[0-9a-f]{32}`)

// NamedByHash reports whether a file's name has a hash in it.
func NamedByHash(file string) bool { return hashInName.MatchString(path.Base(file)) }

// HashRenames counts the deletions that the mass-delete guard excuses. An index
// that is named by its hash, as in createrepo's repodata and apt's by-hash, gets
// a new name whenever it is regenerated, and nothing is lost with the old one.
// Its methods may be called from any goroutine.
type HashRenames struct{ added, deleted atomic.Uint64 }

// Note takes one of a publish's changes.
func (h *HashRenames) Note(c manifest.Change) {
	var count *atomic.Uint64
	switch {
	case c.Old.Kind == manifest.Absent && c.New.Kind == manifest.File:
		count = &h.added
	case c.Old.Kind == manifest.File && c.New.Kind == manifest.Absent:
		count = &h.deleted
	default:
		return
	}
	if NamedByHash(c.Path) {
		count.Add(1)
	}
}

// Count returns how many deleted files with a hash in their name were replaced by new ones.
func (h *HashRenames) Count() uint64 { return min(h.added.Load(), h.deleted.Load()) }
