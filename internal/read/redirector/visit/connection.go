package visit

import "slices"

// A Connection is one of apt's, pacman's, pip's, uv's or rclone's, with no proxy between. It belongs to one command, so it keeps to that command's version
// when the visit moves on a guess, or for another machine at the address. The zero value has been given nothing.
type Connection struct {
	version  uint64
	entries  []string
	overlaps bool
	used     bool
}

// Use notes a request of any kind, and reports whether it is the first.
func (c *Connection) Use() (first bool) {
	first, c.used = !c.used, true
	return first
}

// Choose returns the version for a request, given the visit's.
func (c *Connection) Choose(r Request, visit Offer) uint64 {
	if r.Role == Entry && slices.Contains(c.entries, r.Path) { // no command asks twice, so something is passing on those of many
		*c = Connection{}
	}
	if visit.Version > c.version && !slices.ContainsFunc(c.entries, func(path string) bool { return visit.isNewer(path, c.version) }) {
		c.version = visit.Version
	}
	return c.version
}

// Place returns a request with what its connection shows. Each answer to a client that asks in turn then names the same version.
func (c *Connection) Place(r Request) Request {
	r.Continues = r.Continues || !r.Overlaps && len(c.entries) > 0 && !slices.Contains(c.entries, r.Path) && !c.overlaps
	return r
}

// Gave notes that a request has been answered.
func (c *Connection) Gave(r Request) {
	if r.Role == Entry && !r.Looks && len(c.entries) < maxReads && len(r.Path) <= maxPath {
		c.entries, c.overlaps = append(c.entries, r.Path), r.Overlaps
	}
}
