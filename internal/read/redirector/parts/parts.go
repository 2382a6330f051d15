// Package parts decides which downloads go to which cache. It has no socket, disk or clock.
//
// Each cache has a part of the popular files, and is sent readers of those alone. A part grows only while it is too
// small to bring the cache its share of the traffic, and only as fast as what the cache sends pays for the fetching.
// So a cache sends far more than it fetches, whatever the traffic. See journal/listed-caches.md.
package parts

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"math"
	"math/bits"
	"sync"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// A file is popular once it has been asked for so often, for each cache that is to have it.
	popularAfter = 4
	// The counts take 8 MiB. They are halved after so many downloads that a quarter of them at most are in use.
	countSlots = 1 << 22
	halveEvery = countSlots / 4

	// A cache earns a byte of fetching for each sentPerFetched that it sends. So that it can start,
	// and start again when its files go out of use, it also earns one for each duePerFetched of its share.
	sentPerFetched = 16
	duePerFetched  = 200

	// These count downloads of the mean size. A cache takes on files when it is owed hungryAt, and is never owed more than mostOwed.
	hungryAt = 4
	mostOwed = 64

	// blockSize is about what a cache's disk takes for a file, beyond its size.
	blockSize = 4 << 10
	// maxFiles bounds the files in all parts together, at about 200 bytes each.
	maxFiles = 1 << 18
	// victims is how many files of a full part are looked at to find an idle one.
	victims = 8
)

// A Cache is what the table needs to know of one.
type Cache struct {
	URL    string
	Weight float64
	Size   uint64
	// Regions are those in which it takes readers.
	Regions []string
}

// A File is what a download is of.
type File struct {
	Path  string
	Sum   object.ID
	Size  uint64
	Stamp int64
}

// A Table has every cache's part. It is safe for concurrent use.
type Table struct {
	// aheadAfter is after how many reads of a file a cache fetches its next version unasked.
	aheadAfter int

	mu      sync.Mutex
	parts   map[string]*part // by URL
	regions map[string]*region
	files   int // in all parts

	counts []uint16 // of downloads, by the start of their SHA-256
	// counted is how many downloads the counts stand for, and now how many there have been.
	counted, now uint64
	meanSize     float64
}

type region struct {
	parts  []*part
	weight float64 // of the caches
	// due is how many bytes a server of weight 1 has been due here.
	due float64
}

// A part is one cache's files, and its accounts in bytes.
type part struct {
	Cache
	seed    uint64
	regions []*region
	due     float64 // the sum of its regions', when its accounts were last settled
	// owed is how far it is behind its share of the traffic, and budget what it may fetch. A large file overdraws either.
	owed, budget float64

	files    map[uint64]*held // by key
	families map[uint64]*held // the newest of each
	bytes    uint64
}

// held is a file of a part.
type held struct {
	key, family uint64
	cost        uint64
	stamp       int64
	reads       int
	lastRead    uint64 // by [Table.now]
}

// New returns a table with no caches. aheadAfter is as the caches have it.
func New(aheadAfter int) *Table { return &Table{aheadAfter: aheadAfter} }

// SetCaches replaces the caches. One that was there before keeps its part.
func (t *Table) SetCaches(caches []Cache) {
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.parts
	t.parts, t.regions, t.files = map[string]*part{}, map[string]*region{}, 0
	for _, c := range caches {
		p := old[c.URL]
		if p == nil {
			p = &part{seed: hashOf(c.URL), files: map[uint64]*held{}, families: map[uint64]*held{}}
		}
		t.settle(p)
		p.Cache, p.regions, p.due = c, nil, 0
		for _, name := range c.Regions {
			g := cmp.Or(t.regions[name], &region{})
			g.parts, g.weight = append(g.parts, p), g.weight+c.Weight
			t.regions[name], p.regions = g, append(p.regions, g)
		}
		t.parts[c.URL] = p
		t.files += len(p.files)
	}
	if t.counts == nil && len(caches) > 0 {
		t.counts = make([]uint16, countSlots)
	}
}

// Choose counts a download in a region whose mirrors have that weight in all, and returns the URL of the
// cache that it should go to, or nothing. usable says whether a cache can take it, and must not block.
func (t *Table) Choose(f File, in string, mirrorsWeight float64, usable func(url string) bool) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	g := t.regions[in]
	if g == nil {
		return ""
	}
	key := binary.LittleEndian.Uint64(f.Sum[:])
	count := t.count(key, f.Size)
	g.due += float64(f.Size) / (mirrorsWeight + g.weight)

	var best *part
	holders := 0
	for _, p := range g.parts {
		if p.files[key] == nil {
			continue
		}
		holders++
		if t.settle(p); p.owed > 0 && (best == nil || p.owed > best.owed) && usable(p.URL) {
			best = p
		}
	}
	if best == nil && (holders == 0 || count >= popularAfter*(holders+1)) {
		best = t.place(f, key, count, g, usable)
	}
	if best == nil {
		return ""
	}
	h := best.files[key]
	h.reads, h.lastRead = h.reads+1, t.now
	best.owed -= float64(f.Size)
	best.budget += float64(f.Size) / sentPerFetched
	return best.URL
}

// count adds a download, and returns how many its file has lately had.
func (t *Table) count(key, size uint64) int {
	t.now++
	if t.counted++; t.counted == halveEvery {
		t.counted /= 2
		for i := range t.counts {
			t.counts[i] /= 2
		}
	}
	t.meanSize += (float64(size) - t.meanSize) / float64(min(t.now, 1000))
	count := &t.counts[key%countSlots]
	*count = min(*count, math.MaxUint16-1) + 1
	return int(*count)
}

// settle credits a part with its share of the downloads since it was last settled.
func (t *Table) settle(p *part) {
	var due float64
	for _, g := range p.regions {
		due += g.due
	}
	share := (due - p.due) * p.Weight
	p.due = due
	p.owed = min(p.owed+share, mostOwed*t.meanSize)
	p.budget = min(p.budget+share/duePerFetched, float64(p.room()))
}

// room leaves a quarter of the disk for manifests, and for the files that only other redirectors choose.
func (p *part) room() uint64 { return p.Size / 4 * 3 }

// place adds a file to the part that should take it on, if any should.
func (t *Table) place(f File, key uint64, count int, g *region, usable func(string) bool) *part {
	next := &held{key: key, family: hashOf(filename.Family(f.Path)), cost: f.Size + blockSize, stamp: f.Stamp}
	var best *part
	for _, p := range g.parts {
		if p.files[key] != nil || next.cost > p.room()/2 {
			continue
		}
		last := p.families[next.family]
		succeeds := last != nil && last.stamp < next.stamp && last.reads >= t.aheadAfter // so the cache has fetched it already
		if !succeeds && count < popularAfter {
			continue
		}
		t.settle(p)
		switch {
		case succeeds && p.owed > 0 && usable(p.URL):
			t.counts[key%countSlots] = max(t.counts[key%countSlots], t.counts[last.key%countSlots])
			t.counts[last.key%countSlots] = 0
			t.remove(p, last)
			t.makeRoom(p, next.cost, math.MaxUint16)
			t.add(p, next)
			return p
		case count < popularAfter, p.owed < hungryAt*t.meanSize, p.budget < 0:
		case (best == nil || rank(p, next) > rank(best, next)) && usable(p.URL):
			best = p
		}
	}
	if best == nil || !t.makeRoom(best, next.cost, count) {
		return nil
	}
	t.add(best, next)
	return best
}

// rank orders the caches for a file in the same way at every redirector, and after a restart.
func rank(p *part, h *held) uint64 {
	high, low := bits.Mul64(p.seed^h.family, 0x9e3779b97f4a7c15)
	return (high ^ low) * 0x9e3779b97f4a7c15
}

// makeRoom drops files that have been idle for far longer than one with that count usually is, and reports whether that was enough.
func (t *Table) makeRoom(p *part, cost uint64, count int) bool {
	for p.bytes+cost > p.room() || t.files >= maxFiles {
		var idlest *held
		looked := 0
		for _, h := range p.files {
			if idlest == nil || h.lastRead < idlest.lastRead {
				idlest = h
			}
			if looked++; looked == victims {
				break
			}
		}
		if idlest == nil || (t.now-idlest.lastRead)*uint64(count) < 4*t.counted {
			return false
		}
		t.remove(p, idlest)
	}
	return true
}

func (t *Table) add(p *part, h *held) {
	p.files[h.key] = h
	if last := p.families[h.family]; last == nil || last.stamp <= h.stamp {
		p.families[h.family] = h
	}
	p.bytes += h.cost
	p.budget -= float64(h.cost - blockSize)
	t.files++
}

func (t *Table) remove(p *part, h *held) {
	delete(p.files, h.key)
	if p.families[h.family] == h {
		delete(p.families, h.family)
	}
	p.bytes -= h.cost
	t.files--
}

func hashOf(text string) uint64 {
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(text)) // it never fails
	return sum.Sum64()
}
