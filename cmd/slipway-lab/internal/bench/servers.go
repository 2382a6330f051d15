package bench

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
)

// revive times a server that is down from its start to its first file.
func (s *slipway) revive(ctx context.Context, server *cluster.Server) (cost, error) {
	f := popular(s.source.now.Tree(), 1)[0]
	return timed(func() error {
		if err := s.await(ctx, server); err != nil {
			return err
		}
		_, err := fetch(ctx, s.web, s.url(server, f.Path), f.Bytes())
		return err
	})
}

func (s *slipway) restart(ctx context.Context) error {
	for _, server := range []*cluster.Server{s.mirror, s.cluster.Origins[0]} {
		costs, err := repeat(min(s.Repeat, 3), func() (cost, error) {
			server.Kill()
			return s.revive(ctx, server)
		})
		if err != nil {
			return err
		}
		s.report("restart "+server.Name, costs)
	}
	return nil
}

// coldCache evicts the mirror's files, and no others, from the page cache.
func (s *slipway) coldCache(ctx context.Context) error {
	s.mirror.Stop(stopGrace)
	if err := s.mirror.Evict(); err != nil {
		return err
	}
	started, err := s.revive(ctx, s.mirror)
	if err != nil {
		return err
	}
	s.report("cold-cache restart", []cost{started})
	files := s.source.scattered(1000)
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	var reads []cost
	for _, f := range files {
		read, err := fetch(ctx, s.web, s.url(s.mirror, f.Path), f.Bytes())
		if err != nil {
			return err
		}
		reads = append(reads, read)
	}
	s.report("cold-cache read", reads)
	_, updated, _, err := s.step(ctx, s, s.publish)
	if err == nil {
		s.report("cold-cache update", []cost{updated})
	}
	return err
}

// history publishes small changes until the mirror retains 576 versions. The
// distinct bytes are the tree and each change's payload; the index counts once.
func (s *slipway) history(ctx context.Context) error {
	distinct := contentSize(s.source.now.Tree().All())
	for range 575 {
		_, _, c, err := s.step(ctx, s, s.publish)
		if err != nil {
			return err
		}
		distinct += c.payload
	}
	taken, err := spaceTaken(s.mirror.Data)
	if err == nil {
		s.report("history", nil, fmt.Sprintf("%.3f of the distinct bytes", float64(taken)/float64(distinct)))
	}
	return err
}

// replicate grows the origin to three nodes. It removes the mirror to make room.
func (s *slipway) replicate(ctx context.Context) error {
	s.mirror.Kill()
	if err := removeTree(s.mirror.Data); err != nil {
		return err
	}
	joins, err := repeat(2, func() (cost, error) {
		node, err := s.cluster.AddOrigin(ctx, s.originAddr(len(s.cluster.Origins)))
		if err != nil {
			return cost{}, err
		}
		joined, err := s.revive(ctx, node)
		return cost{joined.took, node.Usage().PeakRSS}, err
	})
	if err != nil {
		return err
	}
	s.report("empty node", joins)
	publishes, err := repeat(s.Repeat, func() (cost, error) {
		c, err := s.source.edit(ctx)
		if err != nil {
			return cost{}, err
		}
		published, err := s.publish(ctx, c)
		for _, node := range s.cluster.Origins {
			if err == nil {
				_, err = s.revive(ctx, node)
			}
		}
		return published, err
	})
	if err == nil {
		s.report("publish to three", publishes)
	}
	return err
}
