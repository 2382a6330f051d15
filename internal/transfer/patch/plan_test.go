package patch

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

type files = map[string][]byte

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newStore(t *testing.T) *store.Store {
	s := must(store.Open(t.TempDir(), store.Options{}))
	t.Cleanup(func() { s.Close() })
	return s
}

// edit returns a tree with the files written.
func edit(t *testing.T, s *store.Store, tree object.ID, stamp int64, written files) object.ID {
	var compressor object.Compressor
	put := func(o object.Object) error { return s.Put(compressor.Compress(o)) }
	changes := func(yield func(manifest.Change, error) bool) {
		for _, path := range slices.SortedFunc(maps.Keys(written), manifest.ComparePaths) {
			if !yield(manifest.Change{Path: path, New: must(manifest.BuildFile(bytes.NewReader(written[path]), put))}, nil) {
				return
			}
		}
	}
	options := manifest.ApplyOptions{Stamp: stamp, Overwrite: true, Put: put}
	return must(manifest.Tree{Nodes: s.Nodes(), Root: tree}.Apply(t.Context(), changes, options)).Root.Tree
}

func TestANewNameFindsItsEarlierVersion(t *testing.T) {
	hash := func(digit string) string { return strings.Repeat(digit, 64) }
	s := newStore(t)
	var tree object.ID
	for i, path := range []string{
		"pool/libfoo2_1.9-1_amd64.deb", "pool/libfoo2_1.10-1_amd64.deb", "pool/libfoo2_1.10-1_arm64.deb", "pool/libfoo2-doc_1.10-2_amd64.deb",
		"pool/libfoo3_1.10-1_amd64.deb", "pool/bar_2.0.orig.tar.gz", "pool/bar_2.0.dsc", "releases/1.4/linux/tool-1.4.tar",
		"repodata/" + hash("a") + "-primary.xml.gz", "repodata/" + hash("b") + "-other.xml.gz", "core/zlib-1.3-2-x86_64.pkg.tar.zst",
	} {
		tree = edit(t, s, tree, int64(i+1), files{path: []byte(path)})
	}
	older := newCounterparts(manifest.Tree{Nodes: s.Nodes(), Root: tree})
	for path, want := range map[string]string{
		"pool/libfoo2_1.10-2_amd64.deb":             "pool/libfoo2_1.10-1_amd64.deb",
		"pool/libfoo2_1.10-1+b1_arm64.deb":          "pool/libfoo2_1.10-1_arm64.deb",
		"pool/libfoo2_2.0-1_amd64.deb":              "pool/libfoo2_1.10-1_amd64.deb",
		"pool/libfoo4_2.0-1_amd64.deb":              "pool/libfoo3_1.10-1_amd64.deb",
		"pool/bar_2.1.orig.tar.gz":                  "pool/bar_2.0.orig.tar.gz",
		"releases/1.5/linux/tool-1.5.tar":           "releases/1.4/linux/tool-1.4.tar",
		"repodata/" + hash("b") + "-primary.xml.gz": "repodata/" + hash("a") + "-primary.xml.gz",
		"core/zlib-1.3-3-x86_64.pkg.tar.zst":        "core/zlib-1.3-2-x86_64.pkg.tar.zst",
		"pool/baz_1.0.dsc":                          "",
		"elsewhere/bar_2.1.dsc":                     "",
	} {
		got := must(older.find(t.Context(), path, manifest.File))
		if (want == "" && got.Kind != manifest.Absent) || (want != "" && got.Sum != object.Sum([]byte(want))) {
			t.Errorf("%s: found %q, want %q", path, got.Name, want)
		}
	}
}

func TestOnlyAChangeThatWouldShrinkIsPlanned(t *testing.T) {
	packages := func(version int, content func(i int) []byte) files {
		all := files{}
		for i := range 100 {
			all[fmt.Sprintf("pool/p%d_%d.deb", i, version)] = content(i)
		}
		return all
	}
	built := func(i int) []byte { return testindex.Noise(uint64(100+i), 10_000) }
	s := newStore(t)
	before := edit(t, s, object.ID{}, 1, packages(1, built))
	before = edit(t, s, before, 2, files{
		"index": testindex.Text(1, 20_000), "index.gz": testindex.Gzip(testindex.Text(1, 10_000)), "archive": testindex.Noise(1, 3<<20),
	})
	edited := testindex.Gzip(testindex.Text(1, 10_000, 7))
	for name, c := range map[string]struct {
		written   files
		pairs     int
		allListed bool
	}{
		"three lines":           {files{"index": testindex.Text(1, 20_000, 5, 9000, 15_000)}, 0, false},
		"noise and three lines": {files{"index": testindex.Text(1, 20_000, 5, 9000, 15_000), "archive": testindex.Noise(2, 3<<20)}, 0, false},
		"unrelated packages":    {packages(2, func(i int) []byte { return built(i + 100) }), 0, false},
		"the same packages":     {packages(2, built), 0, false},
		"gzip beside noise":     {files{"by-hash/1": edited, "index.gz": edited, "archive": testindex.Noise(2, 3<<20)}, 1, true},
		"rebuilt packages":      {packages(2, func(i int) []byte { return testindex.Touch(built(i), 50) }), 100, false},
	} {
		p := must(planPatch(t.Context(), s, before, edit(t, s, before, 3, c.written)))
		if len(p.pairs) != c.pairs || p.allListed != c.allListed || len(p.files) > trust.MaxPatchFiles {
			t.Errorf("%s: %d pairs, %d listed (all: %t)", name, len(p.pairs), len(p.files), p.allListed)
		}
	}
}

func TestALinkThatOutrunsTheOriginDoesNotWait(t *testing.T) {
	image := trust.Patch{Pending: true, Replaces: 1e9}
	if wait := patience(delta.Receiver{Rate: 10e9 / 8, Workers: 1}, image); wait != 0 {
		t.Errorf("10 Gbit/s waits %v", wait)
	}
	if wait := patience(delta.Receiver{Rate: 100e6 / 8, Workers: 1}, image); wait < time.Minute || wait > 81*time.Second {
		t.Errorf("100 Mbit/s waits %v, where whole objects take 80 s", wait)
	}
}

func TestATinyNewFileGetsNoCounterpart(t *testing.T) {
	for size, want := range map[int]int{minGuessed - 1: 0, minGuessed: 1} {
		s := newStore(t)
		from := edit(t, s, object.ID{}, 1, files{"tool_1.deb": bytes.Repeat([]byte("1"), size)})
		to := edit(t, s, from, 2, files{"tool_2.deb": bytes.Repeat([]byte("2"), size)})
		if candidates, changed, err := findCandidates(t.Context(), s, from, to); len(candidates) != want || changed != uint64(size) || err != nil {
			t.Errorf("%d bytes gave %d candidates and %d changed bytes: %v", size, len(candidates), changed, err)
		}
	}
}
