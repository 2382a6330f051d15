package admin

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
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

// surveyTimeout is how long one server has to say what it holds.
const surveyTimeout = 5 * time.Second

// A Recovery starts the origin again from one stopped node's disk.
type Recovery struct {
	ConfigFile, DataDir, RootKeyFile string
	// Mirrors are asked what they have seen, besides those that the disk lists.
	Mirrors []string
	Logger  *slog.Logger
}

// Recovered says what a recovery kept and lost.
type Recovered struct {
	Version uint64 `json:"version"` // the new head
	From    uint64 `json:"from"`    // the version whose content it has
	// Seen is the newest version that any server knew. Those above From are lost.
	Seen     uint64 `json:"seen"`
	Answered int    `json:"answered"` // how many servers were heard
}

// Run retires every online key, moves to a fresh range of numbers, and rewrites
// the node's config as that of a cluster of one.
func (r Recovery) Run(ctx context.Context) (Recovered, error) {
	node, err := origin.LoadConfig(r.ConfigFile)
	if err != nil {
		return Recovered{}, err
	}
	root, err := loadRootKey(r.RootKeyFile, node.Repo)
	if err != nil {
		return Recovered{}, err
	}
	var found survey
	recovered, err := origin.Recover(ctx, node, r.DataDir, func(disk origin.Survivor) (*trust.Chain, string, error) {
		if found.chain, err = root.recall(disk.Chain); err != nil {
			return nil, "", err
		}
		mirrors := r.Mirrors
		for _, m := range disk.Mirrors.Mirrors {
			mirrors = append(mirrors, m.URL)
		}
		if err := found.ask(ctx, slices.Concat(node.Repo.OriginURLs(), disk.Mirrors.Origins), mirrors); err != nil {
			return nil, "", err
		}
		// The old key stays good for what mirrors are serving.
		current, last := found.chain.Latest(), max(disk.Head, found.newest)
		chain, secret, err := root.succeed(found.chain, func(key string) trust.KeyList { return current.Recover(key, last) })
		if err == nil {
			err = root.remember(chain)
		}
		return chain, secret, err
	}, r.Logger)
	if err != nil {
		return Recovered{}, err
	}
	if err := recovered.Config.Save(r.ConfigFile); err != nil {
		return Recovered{}, fmt.Errorf("%w; run the recovery again once the config can be written", err)
	}
	return Recovered{Version: recovered.Head, From: recovered.From, Seen: found.newest, Answered: found.answered}, nil
}

// A survey learns the key lists and versions that other servers have seen.
type survey struct {
	mu       sync.Mutex
	chain    *trust.Chain
	newest   uint64
	answered int
}

func (s *survey) ask(ctx context.Context, origins, mirrors []string) error {
	var group errgroup.Group
	group.SetLimit(128)
	for _, url := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(origins, mirrors)))) {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			server := wire.NewClient(url, http.DefaultClient)
			s.hear(ctx, server)
			if slices.Contains(origins, url) {
				if _, err := server.Head(ctx, true); err == nil {
					return fail.As(fail.ErrUsage, "%s still has a quorum, so nothing needs recovering; to go on anyway, stop every origin node", url)
				}
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// hear takes whatever a server has that verifies.
func (s *survey) hear(ctx context.Context, server *wire.Client) {
	news, err := server.Watch(ctx, wire.Watch{})
	if err != nil {
		return
	}
	s.mu.Lock()
	chain := s.chain
	s.mu.Unlock()
	for chain.Seq() < news.KeySeq {
		list, err := server.KeyList(ctx, chain.Seq()+1)
		if err != nil {
			break
		}
		longer, err := chain.Extend(list)
		if err != nil {
			break
		}
		chain = longer
	}
	root, _ := chain.OpenRoot(news.Root) // zero unless it verifies

	s.mu.Lock()
	defer s.mu.Unlock()
	if chain.Seq() > s.chain.Seq() {
		s.chain = chain
	}
	s.newest = max(s.newest, root.Version)
	s.answered++
}
