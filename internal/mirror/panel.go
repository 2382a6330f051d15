package mirror

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// A jury is some witnesses, with two quorums that intersect: of any that are enough to vouch
// for a disk, one is among any that are enough to be told of a version.
type jury struct {
	urls            []string
	toTell, toVouch int
}

// majorityOf returns a jury in which most of size witnesses must vouch.
func majorityOf(urls []string, size int) jury {
	return jury{urls: urls, toTell: (size + 1) / 2, toVouch: size/2 + 1}
}

// told returns the highest version that enough of the jury know of.
func (j jury) told(knows map[string]uint64) uint64 {
	if j.toTell == 0 || len(j.urls) < j.toTell {
		return 0
	}
	versions := make([]uint64, len(j.urls))
	for i, url := range j.urls {
		versions[i] = knows[url]
	}
	slices.Sort(versions)
	return versions[len(versions)-j.toTell]
}

// hasQuorum reports whether enough of the jury count to vouch for a disk.
func (j jury) hasQuorum(counts func(url string) bool) bool {
	count := 0
	for _, url := range j.urls {
		if counts(url) {
			count++
		}
	}
	return count >= j.toVouch
}

// A panel is all of a mirror's witnesses. To tell either the origin or the peers is enough, so that neither
// can hold /latest back. So both must vouch.
type panel struct {
	// origin has a jury for each set of names by which the mirror knows the nodes, or one of its fixed sources.
	origin  []jury
	peers   jury
	clients map[string]*wire.Client // by URL
}

// panelWith returns the witnesses of a mirror that has chosen those peers.
func (s *sources) panelWith(peers []string) panel {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := panel{clients: map[string]*wire.Client{}}
	var listed, configured []string
	for _, node := range s.originNodes {
		url := node.String()
		p.clients[url] = node
		if slices.Contains(s.listed, url) {
			listed = append(listed, url)
		} else {
			configured = append(configured, url)
		}
	}
	switch {
	case s.fixed != nil: // any one may be all that is left to give it versions
		p.origin = []jury{{urls: configured, toTell: 1, toVouch: len(configured)}}
		return p
	case len(listed) == 0: // origin_urls may still have the fronts of nodes that have left
		p.origin = []jury{majorityOf(configured, min(len(configured), cmp.Or(s.members, len(configured))))}
	default: // repo.toml has other names for the same nodes, or nodes that have left
		p.origin = []jury{majorityOf(listed, len(listed)), majorityOf(configured, len(listed))}
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(url string) bool { return p.clients[url] != nil })
	for _, url := range peers {
		p.clients[url] = wire.NewClient(url, s.relayHTTP)
	}
	p.peers = majorityOf(peers, len(peers))
	return p
}

func (p panel) urls() []string { return slices.Sorted(maps.Keys(p.clients)) }

// told returns the highest version that /latest may name, given the highest that each witness has been told of.
func (p panel) told(knows map[string]uint64) uint64 {
	return max(p.peersTold(knows), p.originTold(knows))
}

func (p panel) peersTold(knows map[string]uint64) uint64 { return p.peers.told(knows) }

func (p panel) originTold(knows map[string]uint64) (version uint64) {
	for _, nodes := range p.origin {
		version = max(version, nodes.told(knows))
	}
	return version
}

func (p panel) originHasQuorum(counts func(url string) bool) bool {
	return slices.ContainsFunc(p.origin, func(nodes jury) bool { return nodes.hasQuorum(counts) })
}

// bound returns the most that a mirror can have offered, if its witnesses' answers show that and its disk is sound.
// The watermark is one above the disk's version if the power failed during a commit. A witness that remembers
// nothing has restarted, and may have known more.
func (p panel) bound(answers map[string]wire.Watermark, held uint64) (_ uint64, ok bool) {
	remembers := func(url string) bool { return answers[url].Version > 0 }
	if !p.originHasQuorum(remembers) || (len(p.peers.urls) > 0 && !p.peers.hasQuorum(remembers)) {
		return 0, false
	}
	for _, answer := range answers {
		if answer.Rising { // so the mirror may have gone on, though others have heard of later versions than this one has
			return 0, false
		}
	}
	last := highestOf(answers)
	return last.Version, last.IsFinal() && (last.Version == held || last.Version == held+1)
}

func highestOf(answers map[string]wire.Watermark) (highest wire.Watermark) {
	for _, answer := range answers {
		highest = highest.Later(answer)
	}
	return highest
}
