package session

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
)

// wantedHolders is how many mirrors a stock tool's list should name.
const wantedHolders = 4

// Holders returns the URLs of some mirrors that hold the session's version,
// best first, followed by the origin's nodes. If the caller named the servers,
// it returns those of them that hold it. It returns none if no server does.
func (s *Session) Holders(ctx context.Context) (urls []string) {
	var servers []*wire.Client
	if s.servers.Named() {
		servers = s.namedHolders(ctx)
	} else {
		servers = s.listedHolders(ctx)
	}
	for _, c := range servers {
		if s.reader.chooser.Allows(c.String()) {
			urls = append(urls, c.String())
		}
	}
	return urls
}

func (s *Session) namedHolders(ctx context.Context) []*wire.Client {
	named := s.reader.known().Mirrors // in the caller's order
	replies := hedge.Ask(ctx, [][]*wire.Client{named}, s.reader.askRoot(s.root.Version), hedge.AnyAnswer, lingerNamed)
	return succeeded(named, replies)
}

// Answering returns, in order, those of the caller's servers that show that they have a version,
// within [hedge.Delay] of the first that does.
func (r *Reader) Answering(ctx context.Context, version uint64, urls []string) (answering []string) {
	servers := r.trustedServers(urls)
	replies := hedge.Ask(r.timed(ctx), [][]*wire.Client{servers}, r.askRoot(version), hedge.AnyAnswer, hedge.Delay)
	for _, c := range succeeded(servers, replies) {
		answering = append(answering, urls[slices.Index(servers, c)])
	}
	return answering
}

func (r *Reader) trustedServers(urls []string) (servers []*wire.Client) {
	for _, url := range urls {
		servers = append(servers, wire.NewClient(url, r.trusting(url)))
	}
	return servers
}

// listedHolders needs no request when enough mirrors offered the version to begin with,
// and none had a later list.
//
// A stock tool may check nothing, so it is sent to a mirror that the signed list
// doesn't name only if neither the origin nor any listed mirror gave the version.
func (s *Session) listedHolders(ctx context.Context) []*wire.Client {
	r := s.reader
	set := s.servers
	sources := r.listSources(s.lists, set)
	if len(s.lists) == 0 { // nobody has said how old the cached list is
		sources = set.Waves()
	}
	if sources != nil {
		refreshing, cancel := context.WithTimeout(ctx, 2*s.patience)
		_ = r.refreshList(refreshing, sources, s.lists...)
		cancel()
		set = r.known()
	}
	listed := func(c *wire.Client) bool {
		return slices.ContainsFunc(set.Listed, func(m trust.Mirror) bool { return m.URL == c.String() })
	}
	var holders, unlisted []*wire.Client
	for _, c := range s.holders {
		if listed(c) {
			holders = append(holders, c)
		} else if slices.Contains(s.servers.Spares, c) {
			unlisted = append(unlisted, c)
		}
	}

	holders = s.addHolders(ctx, holders, slices.DeleteFunc(serverset.Without(set.Mirrors, holders), func(c *wire.Client) bool { return !listed(c) }))
	if len(holders) == 0 && len(unlisted) > 0 {
		holders = unlisted
	} else if len(holders) < wantedHolders {
		// The cached list, and the mirrors' copies of it, may be out of date.
		refreshing, cancel := context.WithTimeout(ctx, s.patience)
		_ = r.refreshList(refreshing, [][]*wire.Client{set.Origins[:1]})
		cancel()
		asked := slices.Concat(set.Mirrors, holders)
		set = r.known()
		holders = slices.DeleteFunc(holders, func(c *wire.Client) bool { return !listed(c) })
		holders = s.addHolders(ctx, holders, serverset.Without(set.Mirrors, asked))
	}
	if len(holders) == 0 && len(s.holders) == 0 {
		return nil
	}
	return slices.Concat(holders[:min(len(holders), wantedHolders)], set.Origins)
}

// addHolders appends, in order, the candidates that soon say they hold the version.
func (s *Session) addHolders(ctx context.Context, holders, candidates []*wire.Client) []*wire.Client {
	missing := wantedHolders - len(holders)
	if missing <= 0 {
		return holders
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience-hedge.Delay+lingerNamed)
	defer cancel()
	enough := func(trust.SignedRoot) bool {
		missing--
		return missing == 0
	}
	replies := hedge.Ask(ctx, [][]*wire.Client{candidates}, s.reader.askRoot(s.root.Version), enough, serverset.Linger)
	return append(holders, succeeded(candidates, replies)...)
}

// succeeded returns, in order, the servers that gave a good reply.
func succeeded[T any](servers []*wire.Client, replies []hedge.Reply[T]) []*wire.Client {
	return slices.DeleteFunc(slices.Clone(servers), func(c *wire.Client) bool {
		return !slices.ContainsFunc(replies, func(r hedge.Reply[T]) bool { return r.From == c && r.Err == nil })
	})
}

// ErrStale says that the client has seen a higher version than a session's.
var ErrStale = fail.As(fail.ErrConflict, "this client has since seen a higher version")

// CheckHighest returns ErrStale if the floor has risen above the session's version.
func (s *Session) CheckHighest() error {
	floor, err := s.reader.Floor()
	if err != nil {
		return err
	}
	if floor.Version > s.root.Version {
		return ErrStale
	}
	return nil
}
