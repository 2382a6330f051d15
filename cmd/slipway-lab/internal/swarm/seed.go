package swarm

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// Seed is the swarm's [lag.Publisher].
type Seed struct {
	session *session
	peers   []netip.AddrPort
}

// StartSeed runs a seed until ctx ends.
func StartSeed(ctx context.Context, n Node, firstHops []roster.Mirror) (*Seed, error) {
	if len(firstHops) == 0 {
		return nil, errors.New("the swarm needs a gigabit mirror")
	}
	peers, err := addresses(ctx, firstHops)
	if err != nil {
		return nil, err
	}
	session, err := n.start(ctx)
	return &Seed{session: session, peers: peers}, err
}

// Prepare writes and hashes the payload, so that neither is timed.
func (s *Seed) Prepare(ctx context.Context, p lag.Publish) error {
	if err := standin.WriteDir(ctx, filepath.Join(s.session.Dir, nameOf(p)), slices.Values(p.Payload)); err != nil {
		return err
	}
	if err := s.session.add("seed", p, Torrent(p)); err != nil {
		return err
	}
	_, err := s.session.read("done " + nameOf(p))
	return err
}

// Publish connects to the first mirrors.
func (s *Seed) Publish(_ context.Context, p lag.Publish) (uint64, error) {
	return versionOf(p), errors.Join(s.session.connect(p, s.peers), s.session.removeOld(p))
}
