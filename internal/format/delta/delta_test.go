package delta

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

type objects map[object.ID]object.Object

func (held objects) Get(_ context.Context, id object.ID) (object.Object, error) {
	if o, ok := held[id]; ok {
		return o, nil
	}
	return object.Object{}, fail.ErrNotFound
}

func (held objects) add(file []byte) (chunks []manifest.Chunk) {
	var offset uint64
	_ = object.Split(bytes.NewReader(file), func(chunk []byte) error {
		o := object.New(bytes.Clone(chunk))
		held[o.ID] = o
		chunks = append(chunks, manifest.Chunk{ID: o.ID, Offset: offset, Size: uint64(o.Size)})
		offset += uint64(o.Size)
		return nil
	})
	return chunks
}

// A change is a patch between two files.
type change struct {
	before, after objects
	pair          Pair
	patch         []byte
	Stats
}

func newChange(t rapid.TB, older, newer []byte) change {
	t.Helper()
	c := change{before: objects{}}
	c.pair.Old = c.before.add(older)
	c.after = maps.Clone(c.before)
	c.pair.New = c.after.add(newer)
	var patch bytes.Buffer
	var err error
	if c.Stats, err = Make(context.Background(), c.after, []Pair{c.pair}, 3, &patch); err != nil {
		t.Fatal(err)
	}
	c.patch = patch.Bytes()
	return c
}

func (c change) apply(patch []byte) (objects, error) {
	var mu sync.Mutex
	rebuilt := objects{}
	put := func(o object.Object) error {
		mu.Lock()
		defer mu.Unlock()
		rebuilt[o.ID] = o.Clone()
		return nil
	}
	err := Apply(context.Background(), bytes.NewReader(patch), ApplyOptions{Bases: c.before, Put: put, MaxWork: c.Work, Workers: 3})
	return rebuilt, err
}

// sent checks the patch, and returns its size plus that of the objects which it leaves out.
func (c change) sent(t rapid.TB) int {
	t.Helper()
	rebuilt, err := c.apply(c.patch)
	if err != nil {
		t.Fatal(err)
	}
	size := 0
	for id, o := range rebuilt {
		if _, wanted := c.after[id]; !wanted {
			t.Fatalf("rebuilt %s, which the file lacks", id)
		}
		size += o.Size
	}
	if uint64(size) != c.Replaces {
		t.Fatalf("rebuilt %d bytes, and declared %d", size, c.Replaces)
	}
	return len(c.patch) + int(c.pair.Added()) - size
}

func TestPatchesFollowTheEdit(t *testing.T) {
	noise := testindex.Noise(1, 20<<20)
	var everyChunk []int
	for offset := 0; offset < len(noise); offset += 64 << 10 {
		everyChunk = append(everyChunk, offset)
	}
	text := testindex.Text(1, 30_000)
	edited := testindex.Text(1, 30_000, 10, 9000, 22_000)
	compressed := testindex.Gzip(text)
	members := func(text []byte) []byte { return testindex.Gzip(slices.Collect(slices.Chunk(text, 1<<20))...) }
	for name, c := range map[string]struct {
		older, newer []byte
		most         int
	}{
		"small file":         {noise[:10_000], testindex.Touch(noise[:10_000], 5000), 70},
		"every chunk edited": {noise, testindex.Touch(noise, everyChunk...), 20_000},
		"grown and edited":   {noise[:3<<20], slices.Concat(noise[9<<20:][:1000], testindex.Touch(noise[:3<<20], everyChunk[:48]...)), 4000},
		"text":               {text, edited, 600},
		"gzip":               {compressed, testindex.Gzip(edited), 30_000},
		"gzip members":       {members(text), members(edited), 50_000},
		"small gzip":         {testindex.Gzip(testindex.Text(1, 400)), testindex.Gzip(testindex.Text(1, 400, 390)), 800},
		"zstd":               {testindex.Zstd(text), testindex.Zstd(edited), 10_000},
		"small zstd":         {testindex.Zstd(testindex.Text(1, 400)), testindex.Zstd(testindex.Text(1, 400, 390)), 500},
		"damaged gzip":       {compressed[:1<<20], testindex.Touch(compressed[:1<<20], 500_000), 200},
	} {
		t.Run(name, func(t *testing.T) {
			change := newChange(t, c.older, c.newer)
			if sent := change.sent(t); sent > c.most {
				t.Errorf("%d bytes are sent, of %d; want at most %d", sent, change.pair.Added(), c.most)
			}
			forecast, err := Estimate(t.Context(), change.after, change.pair)
			if err != nil || forecast.Saving < change.Replaces/2 {
				t.Errorf("estimated a saving of %d, of %d: %v", forecast.Saving, change.Replaces, err)
			}
		})
	}
}

type counting struct {
	objects
	bytes atomic.Int64
}

func (c *counting) Get(ctx context.Context, id object.ID) (object.Object, error) {
	o, err := c.objects.Get(ctx, id)
	c.bytes.Add(int64(o.Size))
	return o, err
}

// stored is what gzip makes of noise, without the time that it takes to find that out.
func stored(noise []byte) []byte {
	var file bytes.Buffer
	w, _ := gzip.NewWriterLevel(&file, gzip.NoCompression)
	_, _ = w.Write(noise)
	_ = w.Close()
	return file.Bytes()
}

func TestUnrelatedFilesAreRejectedFromASample(t *testing.T) {
	for name, files := range map[string][2][]byte{
		"noise": {testindex.Noise(1, 16<<20), testindex.Noise(2, 16<<20)},
		"gzip":  {stored(testindex.Noise(1, 16<<20)), stored(testindex.Noise(2, 16<<20))},
	} {
		held := &counting{objects: objects{}}
		var patch bytes.Buffer
		_, err := Make(t.Context(), held, []Pair{{held.add(files[0]), held.add(files[1])}}, 2, &patch)
		if err != nil || patch.Len() > 0 || held.bytes.Load() > 3<<20 {
			t.Errorf("%s: read %d bytes for a patch of %d: %v", name, held.bytes.Load(), patch.Len(), err)
		}
	}
}

func TestAnyEditRoundTripsAndNeverCostsMore(t *testing.T) {
	samples := [][]byte{testindex.Noise(3, 300_000), testindex.Text(3, 1500), make([]byte, 100_000)}
	piece := rapid.Custom(func(t *rapid.T) []byte {
		sample := rapid.SampledFrom(samples).Draw(t, "sample")
		from := rapid.IntRange(0, len(sample)).Draw(t, "from")
		return sample[from:rapid.IntRange(from, len(sample)).Draw(t, "to")]
	})
	file := rapid.Custom(func(t *rapid.T) []byte {
		pieces := rapid.SliceOfN(piece, 0, 4).Draw(t, "pieces")
		switch rapid.SampledFrom([]string{"plain", "gzip", "zstd"}).Draw(t, "coding") {
		case "gzip":
			return testindex.Gzip(pieces...)
		case "zstd":
			return testindex.Zstd(slices.Concat(pieces...))
		}
		return slices.Concat(pieces...)
	})
	rapid.Check(t, func(t *rapid.T) {
		c := newChange(t, file.Draw(t, "old"), file.Draw(t, "new"))
		if sent := c.sent(t); uint64(sent) > c.pair.Added() {
			t.Fatalf("%d bytes are sent for %d", sent, c.pair.Added())
		}
		var alone bytes.Buffer
		if _, err := Make(context.Background(), c.after, []Pair{c.pair}, 1, &alone); err != nil || !bytes.Equal(alone.Bytes(), c.patch) {
			t.Fatalf("one worker made another patch: %v", err)
		}
	})
}

func TestAMissingBaseCostsOnlyItsSegments(t *testing.T) {
	c := newChange(t, testindex.Gzip(testindex.Text(1, 40_000)), testindex.Gzip(testindex.Text(1, 40_000, 5)))
	all, _ := c.apply(c.patch)
	delete(c.before, c.pair.Old[0].ID)
	some, err := c.apply(c.patch)
	if err != nil || len(some) == len(all) || len(some) < len(all)/2 {
		t.Fatalf("rebuilt %d objects of %d: %v", len(some), len(all), err)
	}
}

func smallChanges(t rapid.TB) []change {
	noise := testindex.Noise(1, 3000)
	return []change{
		newChange(t, noise, testindex.Touch(noise, 100, 2000)),
		newChange(t, testindex.Gzip(testindex.Text(1, 100)), testindex.Gzip(testindex.Text(1, 100, 95))),
		newChange(t, testindex.Zstd(testindex.Text(1, 100)), testindex.Zstd(testindex.Text(1, 100, 50))),
	}
}

func TestADamagedPatchRebuildsNothingWrong(t *testing.T) {
	for _, c := range smallChanges(t) {
		for i := 1; i < len(c.patch); i++ {
			if rebuilt, err := c.apply(c.patch[:i]); !errors.Is(err, fail.ErrCorrupt) || len(rebuilt) > 0 {
				t.Fatalf("cut at %d: %d objects, %v", i, len(rebuilt), err)
			}
			damaged := bytes.Clone(c.patch)
			damaged[i] ^= 1 << (i % 8)
			rebuilt, _ := c.apply(damaged)
			for id := range rebuilt {
				if _, wanted := c.after[id]; !wanted {
					t.Fatalf("damaged at %d: rebuilt a wrong object", i)
				}
			}
		}
	}
}

func TestAPatchGetsOnlyTheWorkThatItDeclared(t *testing.T) {
	c := smallChanges(t)[0]
	if _, err := c.apply(bytes.Repeat(c.patch, 1000)); !errors.Is(err, fail.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func FuzzApply(f *testing.F) {
	both := change{before: objects{}, Stats: Stats{Work: 100e6}}
	for _, c := range smallChanges(f) {
		maps.Copy(both.before, c.before)
		f.Add(c.patch)
	}
	f.Fuzz(func(t *testing.T, patch []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := both.apply(patch)
		runtime.ReadMemStats(&after)
		if err != nil && !errors.Is(err, fail.ErrCorrupt) {
			t.Fatal(err)
		}
		if taken := after.TotalAlloc - before.TotalAlloc; len(patch) < 1000 && taken > 64<<20 {
			t.Fatalf("took %d bytes", taken)
		}
	})
}
