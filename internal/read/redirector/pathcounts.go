package redirector

import (
	"hash/maphash"
	"maps"
)

// pathCounts counts downloads by path, for up to maxPathBytes of paths. Unlike a map of strings, it gives the garbage collector nothing to follow.
type pathCounts struct {
	seed   maphash.Seed
	byHash map[uint64]pathCount
	names  []byte // only grows
	others uint64
}

type pathCount struct {
	from, to uint32 // in names
	count    uint64
}

func newPathCounts() pathCounts {
	return pathCounts{seed: maphash.MakeSeed(), byHash: map[uint64]pathCount{}}
}

func (p *pathCounts) add(path string) {
	hash := maphash.String(p.seed, path)
	c, known := p.byHash[hash]
	if !known {
		if len(p.names)+len(path) > maxPathBytes {
			p.others++
			return
		}
		c.from, c.to = uint32(len(p.names)), uint32(len(p.names)+len(path))
		p.names = append(p.names, path...)
	}
	c.count++
	p.byHash[hash] = c
}

// snapshot returns counts that later ones leave alone.
func (p pathCounts) snapshot() pathCounts {
	p.byHash = maps.Clone(p.byHash)
	return p
}

func (p pathCounts) addTo(d *day) {
	for _, c := range p.byHash {
		d.addFile(string(p.names[c.from:c.to]), c.count)
	}
	if p.others > 0 {
		d.addFile(otherFiles, p.others)
	}
}
