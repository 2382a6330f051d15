package delta

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testindex"
)

func TestAGzipFileOfAnySizeIsComparedByItsTokens(t *testing.T) {
	member := testindex.Gzip(testindex.Text(2, 10_000))
	start := bytes.Repeat(member, (65<<20)/len(member))
	c := newChange(t, slices.Concat(start, testindex.Gzip(testindex.Text(1, 30_000))), slices.Concat(start, testindex.Gzip(testindex.Text(1, 30_000, 10))))
	if sent := c.sent(t); sent > 30_000 {
		t.Errorf("%d bytes are sent, of %d", sent, c.pair.Added())
	}
}

func TestTokensAreFoundThoughTheyMovedToAnotherWindow(t *testing.T) {
	first, second := testindex.Text(1, 25_000), testindex.Text(2, 70_000)
	start := testindex.Text(3, 5000)
	c := newChange(t, testindex.Gzip(slices.Concat(start, first, second)), testindex.Gzip(slices.Concat(start, second, first)))
	if added := int(c.pair.Added()); added <= tokenWindow || c.sent(t) > added/10 {
		t.Errorf("%d bytes are sent, of %d", c.sent(t), added)
	}
}

func TestZstdIsPatchedAcrossWindowsAndAfterAllElse(t *testing.T) {
	c := newChange(t, testindex.Zstd(testindex.Text(1, 80_000)), testindex.Zstd(testindex.Text(1, 80_000, 5, 40_000, 64_000)))
	if added := int(c.pair.Added()); added <= tokenWindow || c.sent(t) > added/100 {
		t.Errorf("%d bytes are sent, of %d", c.sent(t), added)
	}
	small := smallChanges(t)
	plain, zstd := small[0], small[2]
	maps.Copy(zstd.after, plain.after)
	var both bytes.Buffer
	_, err := Make(t.Context(), zstd.after, []Pair{zstd.pair, plain.pair}, 2, &both)
	if err != nil || !bytes.Equal(both.Bytes(), slices.Concat(plain.patch, zstd.patch)) {
		t.Errorf("a receiver that doesn't know zstd would miss the other file: %v", err)
	}
}

type brokenWriter struct{ error }

func (w brokenWriter) Write([]byte) (int, error) { return 0, w.error }

func TestMakingStopsWhenThePatchCannotBeWritten(t *testing.T) {
	c, full := smallChanges(t)[0], errors.New("the disk is full")
	if _, err := Make(t.Context(), c.after, slices.Repeat([]Pair{c.pair}, 20), 3, brokenWriter{full}); !errors.Is(err, full) {
		t.Fatal(err)
	}
}
