package xz

import (
	"bytes"
	"errors"
	"io"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

// roundTrip returns the recipe from older to newer, having seen it give newer.
func roundTrip(t *testing.T, older, newer []byte) (Recipe, error) {
	t.Helper()
	r, err := Describe(bytes.NewReader(older), bytes.NewReader(newer), Limits{Text: 16 << 20, Coded: 1 << 20})
	if err != nil {
		return r, err
	}
	var rebuilt bytes.Buffer
	if err := Rebuild(bytes.NewReader(older), r, &rebuilt); err != nil || !bytes.Equal(rebuilt.Bytes(), newer) {
		t.Fatalf("it rebuilt %d bytes of %d, or the wrong ones: %v", rebuilt.Len(), len(newer), err)
	}
	return r, nil
}

var stockFlags = map[string][]string{
	"default":            {"-6"},
	"fastest":            {"-0"},
	"blocks":             {"-2", "-T2", "--block-size=400KiB", "--check=sha256"},
	"a small dictionary": {"--lzma2=dict=4KiB,lc=1,lp=3,pb=4", "--check=none"},
	"a filter":           {"--x86", "--lzma2=preset=1", "--check=crc32"},
}

func compress(t *testing.T, text []byte, flags ...string) []byte {
	if _, err := exec.LookPath("xz"); err != nil {
		testhost.Lacks(t, "needs xz")
	}
	cmd := exec.CommandContext(t.Context(), "xz", flags...)
	cmd.Stdin = bytes.NewReader(text)
	file, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// varied adds noise, which is stored, and zeros, which make the longest matches and the largest chunks.
func varied(text []byte) []byte {
	return slices.Concat(text[:len(text)/2], testindex.Noise(1, 150_000), make([]byte, 2200<<10), text[len(text)/2:])
}

func TestTheStockCompressorsFilesAreRebuilt(t *testing.T) {
	older, newer := varied(testindex.Text(1, 3000)), varied(testindex.Text(1, 3000, 3, 700, 2500))
	for name, flags := range stockFlags {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := compress(t, newer, flags...)
			if r, err := roundTrip(t, compress(t, older, flags...), file); err != nil || len(r.Coded) > len(file)/6 {
				t.Errorf("a recipe of %d bytes for a file of %d: %v", len(r.Coded), len(file), err)
			}
		})
	}
}

func TestTheTextsAreMatchedAgainAfterALargeEdit(t *testing.T) {
	text, other := testindex.Text(1, 4000), testindex.Text(2, 1000)
	short, long := testindex.XZ(text), testindex.XZ(slices.Concat(text[:10_000], other, text[10_000:]))
	for name, files := range map[string][2][]byte{"inserted": {short, long}, "deleted": {long, short}} {
		r, err := roundTrip(t, files[0], files[1])
		if saved := len(files[1]) - len(r.Coded); err != nil || saved < len(short)/2 {
			t.Errorf("%s: it saves %d bytes, though the files share %d: %v", name, saved, len(short), err)
		}
	}
}

func TestOnlyRelatedFilesResembleEachOther(t *testing.T) {
	older := testindex.XZ(testindex.Text(1, 3000))
	for want, text := range map[bool][]byte{true: testindex.Text(1, 3000, 0, 9, 200), false: testindex.Text(2, 3000)} {
		if got, err := Resembles(bytes.NewReader(older), bytes.NewReader(testindex.XZ(text))); got != want || err != nil {
			t.Errorf("got %t, want %t: %v", got, want, err)
		}
	}
}

func TestLimitsStopADescription(t *testing.T) {
	older, newer := testindex.XZ(testindex.Text(1, 1000)), testindex.XZ(testindex.Text(2, 1000))
	for _, limits := range []Limits{{Text: 100_000, Coded: 1 << 20}, {Text: 1 << 20, Coded: 1000}} {
		if _, err := Describe(bytes.NewReader(older), bytes.NewReader(newer), limits); !errors.Is(err, ErrUnfit) {
			t.Errorf("%+v: %v", limits, err)
		}
	}
}

func TestMemoryFollowsTheDictionaryAndNotTheFile(t *testing.T) {
	const size = 64 << 20
	file := compress(t, make([]byte, size), "-0")
	r, err := Describe(bytes.NewReader(file), bytes.NewReader(file), Limits{Text: 3 * size, Coded: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err = Rebuild(bytes.NewReader(file), r, io.Discard)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; err != nil || used > size/2 {
		t.Errorf("it allocated %d bytes: %v", used, err)
	}
}

// FuzzDescribe holds that whatever is described is rebuilt exactly.
func FuzzDescribe(f *testing.F) {
	older := testindex.XZ(testindex.Text(1, 12))
	f.Add(older, testindex.XZ(testindex.Text(1, 12, 5)))
	f.Add(older, testindex.XZ(testindex.Noise(1, 300)))
	f.Add(older, testindex.XZ(nil))
	f.Add(older, slices.Concat(older, older))
	f.Add(older[:len(older)/2], older)
	f.Fuzz(func(t *testing.T, older, newer []byte) {
		if _, err := roundTrip(t, older, newer); err != nil && !errors.Is(err, ErrUnfit) {
			t.Fatal(err)
		}
	})
}

// FuzzRebuild holds that any recipe ends, with no panic.
func FuzzRebuild(f *testing.F) {
	older := testindex.XZ(testindex.Text(1, 12))
	for _, text := range [][]byte{testindex.Text(1, 12, 5), testindex.Noise(1, 300)} {
		r, err := Describe(bytes.NewReader(older), bytes.NewReader(testindex.XZ(text)), Limits{Text: 1 << 20, Coded: 1 << 20})
		if err != nil {
			f.Fatal(err)
		}
		f.Add(r.Coded, uint16(r.Dictionary))
		f.Add(r.Coded, uint16(4096))
	}
	f.Fuzz(func(t *testing.T, coded []byte, dictionary uint16) {
		err := Rebuild(bytes.NewReader(older), Recipe{Text: 1 << 18, Dictionary: int(dictionary) << 8, Coded: coded}, io.Discard)
		if err != nil && !errors.Is(err, ErrUnfit) {
			t.Fatal(err)
		}
	})
}
