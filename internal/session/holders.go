package session

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/trust"
)

// wantedHolders is how many mirrors a stock tool's list should name.
const wantedHolders = 4

// Holders returns the URLs of some mirrors that hold the session's version,
// best first, followed by the origin's nodes. If the caller named the servers,
// it returns those of them that hold it.
func (s *Session) Holders(ctx context.Context) (urls []string) {
	l := s.servers
	if l.named() {
		l = s.reader.known() // in the caller's order
	}
	holders := s.holding(ctx, l.mirrors)
	if !l.named() && len(holders) < wantedHolders {
		// The cached list, and the mirrors' copies of it, may be out of date.
		s.reader.refreshList(ctx, [][]server{l.origins[:1]})
		untried := slices.DeleteFunc(s.reader.known().mirrors, func(c server) bool {
			return slices.ContainsFunc(l.mirrors, func(tried server) bool { return tried.String() == c.String() })
		})
		holders = append(holders, s.holding(ctx, untried)...)
	}
	if !l.named() {
		holders = append(holders[:min(len(holders), wantedHolders)], l.origins...)
	}
	for _, c := range holders {
		urls = append(urls, c.String())
	}
	return urls
}

// holding returns, in order, the servers that soon say they hold the version.
func (s *Session) holding(ctx context.Context, servers []server) []server {
	replies := hedge(ctx, [][]server{servers}, s.reader.askRoot(s.root.Version), func(trust.SignedRoot) bool { return true }, lingerNamed)
	return slices.DeleteFunc(slices.Clone(servers), func(c server) bool {
		return !slices.ContainsFunc(replies, func(r reply[trust.SignedRoot]) bool { return r.from == c && r.err == nil })
	})
}

// ErrOvertaken says that the client has seen a higher version than a session's.
var ErrOvertaken = fail.As(fail.ErrConflict, "this client has since seen a higher version")

// WhileHighest runs do while no process can raise the floor above the session's
// version, or returns ErrOvertaken if one has.
func (s *Session) WhileHighest(do func() error) error {
	return s.reader.state.withFloor(func(floor trust.SignedRoot) error {
		if floor.Version > s.root.Version {
			return ErrOvertaken
		}
		return do()
	})
}
