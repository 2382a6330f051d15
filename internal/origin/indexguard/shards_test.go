package indexguard

import (
	"fmt"
	"maps"
	"path"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// with overwrites files in the folder c/noarch, and deletes those with no content.
func (m *memory) with(t *testing.T, root object.ID, groups ...map[string]string) object.ID {
	entries := map[string]manifest.Entry{}
	for _, files := range groups {
		for name, content := range files {
			if name = path.Join("c/noarch", name); content == "" {
				entries[name] = manifest.Entry{}
			} else {
				entries[name] = m.file(content)
			}
		}
	}
	return m.setAll(t, root, entries)
}

func TestCondasShardsKeepWhatTheyName(t *testing.T) {
	t.Parallel()
	type files = map[string]string
	for _, layout := range []struct{ packages, shards string }{{"", ""}, {"../pool/", "./shards/"}} {
		m, guard := newMemory(), New("")
		index := func(names ...string) files { return testindex.Shards(layout.packages, layout.shards, names...) }
		pkg := func(name, content string) files { return files{layout.packages + name: content} }
		head := m.with(t, object.ID{}, index("a.conda", "b.conda"), pkg("a.conda", "a.conda"), pkg("b.conda", "b.conda"))
		withoutShards := files{testindex.ShardList: index("a.conda", "c.conda")[testindex.ShardList]}
		lostShard := index("a.conda")
		delete(lostShard, testindex.ShardList)
		for name := range maps.Keys(lostShard) {
			lostShard[name] = ""
		}
		for name, c := range map[string]struct {
			after object.ID
			want  string
		}{
			"a new package":           {m.with(t, head, index("a.conda", "c.conda"), pkg("c.conda", "c.conda")), "<nil>"},
			"ahead of it":             {m.with(t, head, index("a.conda", "c.conda")), `c.conda", which would be missing`},
			"with other bytes":        {m.with(t, head, index("a.conda", "c.conda"), pkg("c.conda", "C.conda")), `c.conda", which would have another`},
			"ahead of its shard":      {m.with(t, head, withoutShards, pkg("c.conda", "c.conda")), `.msgpack.zst", which would be missing`},
			"a shard is deleted":      {m.with(t, head, lostShard), `.msgpack.zst", which would be missing`},
			"a package is deleted":    {m.with(t, head, pkg("b.conda", "")), `b.conda", which would be missing`},
			"or replaced":             {m.with(t, head, pkg("b.conda", "B.conda")), `b.conda", which would have another`},
			"and another is unlisted": {m.with(t, head, index("b.conda"), pkg("b.conda", "")), `b.conda", which would be missing`},
			"its old shard stays":     {m.with(t, head, index("a.conda"), pkg("b.conda", "")), "<nil>"},
			"the packages move":       {m.with(t, head, testindex.Shards("new/", layout.shards, "a.conda")), `new/a.conda", which would be missing`},
			"to another server":       {m.with(t, head, testindex.Shards("https://example.org/", layout.shards, "d.conda")), "<nil>"},
		} {
			for _, g := range []*Guard{guard, New("")} {
				if err := m.check(t, g, head, c.after); !strings.Contains(fmt.Sprint(err), c.want) {
					t.Errorf("%v, %s: got %v", layout, name, err)
				}
			}
		}

		head = m.with(t, head, pkg("c.conda", "c.conda"))
		listing, cleaning := index("a.conda", "c.conda"), pkg("c.conda", "")
		for _, order := range [][2]files{{listing, cleaning}, {cleaning, listing}} {
			step := testrepo.Must(guard.Compare(t.Context(), m.source(), head, m.with(t, head, order[0])))
			testrepo.Must(step, step.CheckNames(t.Context()))
			if _, err := step.Carry(t.Context(), m.with(t, head, order[1]), m.with(t, head, order[:]...), true); !isFault(t, err) {
				t.Errorf("%v: a clean-up and a new shard passed each other", layout)
			}
		}
	}
}

func TestANewPackageReadsOnlyItsOwnShard(t *testing.T) {
	t.Parallel()
	m, packages, names := newMemory(), map[string]string{}, []string{}
	for i := range 100 {
		names = append(names, fmt.Sprint(i, ".conda"))
		packages[names[i]] = names[i]
	}
	head := m.with(t, object.ID{}, packages, testindex.Shards("", "", names[1:]...))
	m.wantCheap(t, New(""), "a new package", head, m.with(t, head, testindex.Shards("", "", names...)), 10, 1000)
}

func TestADeletionReadsNoShardThatHasBeenSeenToLackIt(t *testing.T) {
	t.Parallel()
	m, guard, packages, names := newMemory(), New(""), map[string]string{}, []string{}
	guard.summaries = newCache[content](1<<14, (*summary).bytes) // as at the size of a real channel
	for i := range 100 {
		names = append(names, fmt.Sprint(i, ".conda"))
		packages[names[i]] = names[i]
	}
	head := m.with(t, object.ID{}, packages, testindex.Shards("", "", names[2:]...))
	testrepo.Must(head, m.check(t, guard, head, m.with(t, head, map[string]string{names[0]: ""})))
	m.wantCheap(t, guard, "a second deletion", head, m.with(t, head, map[string]string{names[1]: ""}), 10, 1000)
}
