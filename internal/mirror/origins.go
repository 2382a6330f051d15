package mirror

import (
	"math/rand/v2"
	"slices"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// setOrigins takes the origin's nodes from the signed list. Those in repo.toml
// follow them, since after a recovery the file may be the newer of the two. The list has
// only plain addresses, which a repository with public URLs doesn't want used.
func (s *sources) setOrigins(listed []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.members = len(listed); len(s.repo.PublicURLs) > 0 {
		listed = nil
	}
	if s.fixed != nil || (s.originNodes != nil && slices.Equal(listed, s.listed)) {
		return
	}
	s.listed = listed
	s.originNodes = nil
	unlisted := slices.DeleteFunc(s.repo.OriginURLs(), func(url string) bool { return slices.Contains(listed, url) })
	for _, urls := range [][]string{listed, unlisted} {
		for _, i := range rand.Perm(len(urls)) { // spreads the fleet over the nodes
			s.originNodes = append(s.originNodes, wire.NewMirrorClient(urls[i], s.originHTTP))
		}
	}
	s.arrange()
}

// origins returns the origin's nodes, or the fixed sources that stand in for them, in the order in which to ask them.
func (s *sources) origins() []*wire.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.originNodes
}

// nearNodes returns the origin's nodes, without those that are much further away than another. The caller holds mu.
func (s *sources) nearNodes() []*wire.Client {
	near := slices.Clone(s.originNodes)
	for _, stat := range s.pool.Stats() {
		if stat.Remote {
			near = slices.DeleteFunc(near, named(stat.Source.String()))
		}
	}
	return near
}

func (s *sources) isOrigin(url string) bool {
	return s.fixed == nil && slices.ContainsFunc(s.origins(), func(node *wire.Client) bool { return node.String() == url })
}

// followOrigins has fetches and check-ins go to the origin's present members.
func (m *Mirror) followOrigins(listed []string) {
	m.sources.setOrigins(listed)
	if m.fleet != nil {
		m.fleet.origin.FollowList(listed, m.sources.repo.Origins)
	}
}
