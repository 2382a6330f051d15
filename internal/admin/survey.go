package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// surveyTimeout is how long one server has for one answer.
	surveyTimeout = 5 * time.Second
	// listingTimeout is how long it has to give the roots of all its versions.
	listingTimeout = 2 * time.Minute

	serversAtOnce = 128
	rootsAtOnce   = 16 // from each server
)

// A survey learns the key lists and the versions that other servers have. It
// believes nothing that doesn't verify.
type survey struct {
	mu      sync.Mutex
	chain   *trust.Chain
	roots   map[uint64][]trust.SignedRoot // by version; several only after a fork
	servers []*surveyedServer             // those that answered
	named   []string                      // the URLs in their mirror lists
}

// surveyedServer is one server, and the newest version that it claims to hold whole.
type surveyedServer struct {
	*wire.Client
	whole uint64
}

func newSurvey(chain *trust.Chain) *survey {
	return &survey{chain: chain, roots: map[uint64][]trust.SignedRoot{}}
}

// run asks the servers, and any that their mirror lists name, for the versions
// above after.
func (s *survey) run(ctx context.Context, urls []string, after uint64) (origin.Found, error) {
	asked := map[string]bool{}
	for len(urls) > 0 {
		var group errgroup.Group
		group.SetLimit(serversAtOnce)
		for _, url := range urls {
			if !asked[url] {
				asked[url] = true
				group.Go(func() error { s.query(ctx, wire.NewClient(url, http.DefaultClient)); return nil })
			}
		}
		_ = group.Wait() // none fails
		urls = s.named
		s.named = nil
	}

	// No server can hold a version above the newest that verifies.
	var newest uint64
	for version := range s.roots {
		newest = max(newest, version)
	}
	var group errgroup.Group
	group.SetLimit(serversAtOnce)
	for _, server := range s.servers {
		group.Go(func() error { s.list(ctx, server, after, min(server.whole, newest)); return nil })
	}
	_ = group.Wait() // none fails

	found := origin.Found{Roots: slices.Concat(slices.Collect(maps.Values(s.roots))...)}
	// A server that was asked later may have shown that a root's key is retired.
	found.Roots = slices.DeleteFunc(found.Roots, func(root trust.SignedRoot) bool {
		_, err := s.chain.OpenRoot(root.Note)
		return err != nil
	})
	slices.SortStableFunc(s.servers, func(a, b *surveyedServer) int { return cmp.Compare(b.whole, a.whole) })
	for _, server := range s.servers {
		found.Sources = append(found.Sources, server.Client)
	}
	return found, ctx.Err()
}

// query takes a server's key lists, its newest root and its mirror list.
func (s *survey) query(ctx context.Context, server *wire.Client) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	news, err := server.Watch(ctx, wire.Watch{Wait: time.Millisecond})
	if err != nil {
		return
	}
	s.mu.Lock()
	chain := s.chain
	s.mu.Unlock()
	for chain.Seq() < news.KeySeq {
		note, err := server.KeyList(ctx, chain.Seq()+1)
		if err != nil {
			break
		}
		longer, err := chain.Extend(note)
		if err != nil {
			break
		}
		chain = longer
	}
	s.addRoot(chain, news.Root)
	note, _ := server.Mirrors(ctx)
	list, _ := chain.OpenMirrors(note) // empty unless it verifies

	s.mu.Lock()
	defer s.mu.Unlock()
	if chain.Seq() > s.chain.Seq() {
		s.chain = chain
	}
	s.servers = append(s.servers, &surveyedServer{server, news.Whole})
	s.named = append(s.named, urlsIn(list)...)
}

func urlsIn(list trust.MirrorList) []string {
	urls := slices.Clone(list.Origins)
	for _, m := range list.Mirrors {
		urls = append(urls, m.URL)
	}
	return urls
}

// list takes the roots of a server's versions, from newest down to just above
// after. It skips those that another server has given, and stops at a failure.
func (s *survey) list(ctx context.Context, server *surveyedServer, after, newest uint64) {
	if newest <= after {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	status, err := server.Status(ctx)
	if err != nil {
		return
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rootsAtOnce)
	keys := s.chain.Latest()
	for version := newest; version > after && version >= status.Oldest && ctx.Err() == nil; version = keys.Before(version) {
		group.Go(func() error {
			if s.hasRoot(version) {
				return nil
			}
			note, err := server.Root(ctx, version)
			if errors.Is(err, wire.ErrNotHeld) || errors.Is(err, fail.ErrExpired) {
				return nil // a mirror skips versions
			}
			s.addRoot(s.chain, note)
			return err
		})
	}
	_ = group.Wait() // what it didn't give, another server may
}

func (s *survey) hasRoot(version uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.roots[version]) > 0
}

func (s *survey) addRoot(chain *trust.Chain, note []byte) {
	root, err := chain.OpenRoot(note)
	if err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc(s.roots[root.Version], func(known trust.SignedRoot) bool { return known.Root == root.Root }) {
		s.roots[root.Version] = append(s.roots[root.Version], root)
	}
}
