package parts

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/format/object"
)

const aheadAfter = 16

// A model is a tree with Zipf traffic, and caches that keep what was last read.
type model struct {
	Files, Downloads int
	Skew             float64
	Mirrors, Caches  int
	// ChangeEvery is how many downloads pass between two changes of a file. One in ten is of a popular one.
	ChangeEvery int
	Redirectors int
}

type modelCache struct {
	kept          *simplelru.LRU[object.ID, uint64]
	reads         map[string]int
	used, size    uint64
	sent, fetched uint64
}

func (c *modelCache) fetch(f File) {
	if _, hit := c.kept.Get(f.Sum); hit {
		return
	}
	c.kept.Add(f.Sum, f.Size)
	c.fetched += f.Size
	for c.used += f.Size; c.used > c.size; {
		_, size, _ := c.kept.RemoveOldest()
		c.used -= size
	}
}

// run returns the bytes that the caches send for each that they fetch, from cold, and the part of their share that they carry.
func (m model) run() (ratio, carried float64) {
	random := rand.New(rand.NewPCG(1, 2))
	files, upTo := make([]File, m.Files), make([]float64, m.Files)
	var treeSize uint64
	var weight float64
	for i := range files {
		path := fmt.Sprintf("pool/p%d_1_amd64.deb", i)
		files[i] = File{Path: path, Sum: object.Sum([]byte(path)), Size: uint64(40e3 * math.Exp(1.5*random.NormFloat64()))}
		treeSize += files[i].Size
		weight += math.Pow(float64(i+1), -m.Skew)
		upTo[i] = weight
	}
	popular := func() int { i, _ := slices.BinarySearch(upTo, random.Float64()*weight); return i }

	caches := map[string]*modelCache{}
	var listed []Cache
	for i := range m.Caches {
		kept, _ := simplelru.NewLRU[object.ID, uint64](math.MaxInt, nil)
		listed = append(listed, Cache{URL: fmt.Sprint("cache", i), Weight: 1, Size: treeSize / 10, Regions: []string{""}})
		caches[listed[i].URL] = &modelCache{kept: kept, size: treeSize / 10, reads: map[string]int{}}
	}
	tables := make([]*Table, max(m.Redirectors, 1))
	for i := range tables {
		tables[i] = New(aheadAfter)
		tables[i].SetCaches(listed)
	}
	var total, sent, fetched uint64
	for n := range m.Downloads {
		if m.ChangeEvery > 0 && n%m.ChangeEvery == 0 {
			f := &files[random.IntN(m.Files)]
			if random.IntN(10) == 0 {
				f = &files[popular()]
			}
			f.Sum, f.Stamp = object.Sum(f.Sum[:]), int64(n)
			for _, c := range caches {
				if c.reads[f.Path] >= aheadAfter {
					c.reads[f.Path] = 0
					c.fetch(*f)
				}
			}
		}
		f := files[popular()]
		total += f.Size
		if c := caches[tables[random.IntN(len(tables))].Choose(f, "", float64(m.Mirrors), always)]; c != nil {
			c.fetch(f)
			c.reads[f.Path]++
			c.sent += f.Size
		}
	}
	for _, c := range caches {
		sent, fetched = sent+c.sent, fetched+c.fetched
	}
	return float64(sent) / float64(fetched), float64(sent) / float64(total) * float64(m.Mirrors+m.Caches) / float64(m.Caches)
}

func always(string) bool { return true }

func TestACacheSendsTenBytesForEachThatItFetches(t *testing.T) {
	for _, m := range []model{
		{Files: 2000, Downloads: 5000, Skew: 1, Mirrors: 2, Caches: 1},
		{Files: 10_000, Downloads: 50_000, Skew: 1, Mirrors: 2, Caches: 1},
		{Files: 10_000, Downloads: 50_000, Skew: 1, Mirrors: 1, Caches: 1},
		{Files: 10_000, Downloads: 100_000, Skew: 1, Mirrors: 6, Caches: 2, ChangeEvery: 20, Redirectors: 3},
		{Files: 50_000, Downloads: 200_000, Skew: 1, Mirrors: 45, Caches: 15, ChangeEvery: 100},
	} {
		ratio, carried := m.run()
		t.Logf("%+v: sends %.1f for each fetched, and carries %.2f of its share", m, ratio, carried)
		if ratio < 10 || carried < 0.6 || carried > 1.05 {
			t.Errorf("%+v: sends %.1f for each fetched, and carries %.2f of its share", m, ratio, carried)
		}
	}
}

func TestEvenTrafficCostsACacheLittle(t *testing.T) {
	ratio, carried := model{Files: 10_000, Downloads: 100_000, Mirrors: 2, Caches: 1}.run()
	if fetched := carried / ratio; fetched > 0.02 {
		t.Errorf("it fetched %.3f of its share of the traffic", fetched)
	}
}

func TestAPartOutlastsANewListAndPassesToAFilesNextVersion(t *testing.T) {
	table, cache := New(aheadAfter), Cache{URL: "cache", Weight: 1, Size: 1 << 30, Regions: []string{"NO", ""}}
	table.SetCaches([]Cache{cache})
	file := func(version int) File {
		path := fmt.Sprintf("app_%d_amd64.deb", version)
		return File{Path: path, Sum: object.Sum([]byte(path)), Size: 1000, Stamp: int64(version)}
	}
	goes := func(f File, region string, usable func(string) bool) bool {
		return table.Choose(f, region, 0, usable) != ""
	}
	if goes(file(2), "NO", always) {
		t.Error("a file's first reader was sent to a cache")
	}
	for range 2 * aheadAfter {
		goes(file(2), "NO", always)
	}
	table.SetCaches([]Cache{cache, {URL: "other", Weight: 1, Size: 1 << 30, Regions: []string{"BR"}}})
	switch {
	case !goes(file(2), "NO", always):
		t.Error("the part was lost with the list")
	case goes(file(2), "SE", always), goes(file(2), "NO", func(string) bool { return false }):
		t.Error("a cache was chosen that can't take the reader")
	case goes(file(1), "NO", always):
		t.Error("an older version took the file's place")
	case !goes(file(3), "NO", always):
		t.Error("the next version, which the cache has fetched ahead, went elsewhere")
	}
}

func TestAFullPartGivesWayToNewFiles(t *testing.T) {
	table := New(aheadAfter)
	table.SetCaches([]Cache{{URL: "cache", Weight: 1, Size: 2_000_000, Regions: []string{""}}})
	for era := range 3 {
		sent := 0
		for n := range 20_000 {
			path := fmt.Sprint(era, "/", n%20)
			if table.Choose(File{Path: path, Sum: object.Sum([]byte(path)), Size: 100_000}, "", 0, always) != "" {
				sent++
			}
		}
		if p := table.parts["cache"]; sent < 10_000 || p.bytes > p.room() {
			t.Errorf("in era %d it got %d downloads, with a part of %d bytes", era, sent, p.bytes)
		}
	}
}

// BenchmarkModels gives the figures in journal/listed-caches.md.
func BenchmarkModels(b *testing.B) {
	for _, m := range []model{
		{Files: 200_000, Downloads: 2_000_000, Skew: 1, Mirrors: 2, Caches: 1},
		{Files: 200_000, Downloads: 2_000_000, Skew: 0.8, Mirrors: 2, Caches: 1},
		{Files: 200_000, Downloads: 2_000_000, Skew: 1, Mirrors: 1, Caches: 9},
		{Files: 2_000_000, Downloads: 5_000_000, Skew: 1, Mirrors: 599, Caches: 1, ChangeEvery: 500},
		{Files: 2_000_000, Downloads: 5_000_000, Skew: 1, Mirrors: 450, Caches: 150, ChangeEvery: 500, Redirectors: 3},
	} {
		b.Run(fmt.Sprint(m), func(b *testing.B) {
			for b.Loop() {
				ratio, carried := m.run()
				b.ReportMetric(ratio, "sent/fetched")
				b.ReportMetric(carried, "carried")
			}
		})
	}
}
