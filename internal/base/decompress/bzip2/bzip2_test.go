package bzip2

import (
	"bufio"
	"bytes"
	standard "compress/bzip2"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

func sample(t testing.TB) (packed, text []byte) {
	packed, err := os.ReadFile("testdata/numbers.bz2")
	if err != nil {
		t.Fatal(err)
	}
	for i := range 9000 {
		text = fmt.Appendln(text, i+1)
	}
	return packed, slices.Concat(text, make([]byte, 700), []byte("aaaabbbbb\n"))
}

func TestWhatTheCommandPacksIsUnpacked(t *testing.T) {
	if _, err := exec.LookPath("bzip2"); err != nil {
		testhost.Lacks(t, "needs bzip2")
	}
	random := rand.New(rand.NewPCG(1, 2))
	var noise, skewed, runs []byte
	for range 250_000 {
		noise, skewed = append(noise, byte(random.Uint32())), append(skewed, byte(2*random.ExpFloat64()))
	}
	for length := range 600 {
		runs = append(runs, bytes.Repeat([]byte{byte(length % 5)}, length)...)
	}
	texts := map[string][]byte{
		"nothing": nil, "a byte": {7}, "noise": noise, "long codes": skewed, "runs": runs, "zeros": make([]byte, 6<<20),
		"a short period": bytes.Repeat([]byte("ab"), 30_000), "a long period": bytes.Repeat(noise[:20_000], 3),
	}
	for size := lanes*spacing - 2; size < 3*lanes*spacing; size += spacing*lanes/4 + 1 {
		texts[fmt.Sprint(size, " bytes")] = noise[:size]
	}
	for name, text := range texts {
		for _, level := range []string{"-1", "-9"} {
			command := exec.CommandContext(t.Context(), "bzip2", level)
			command.Stdin = bytes.NewReader(text)
			packed, err := command.Output()
			if err != nil {
				t.Fatal(err)
			}
			if got, err := io.ReadAll(NewReader(bytes.NewReader(packed))); err != nil || !bytes.Equal(got, text) {
				t.Errorf("%s at %s: got %d bytes of %d, and %v", name, level, len(got), len(text), err)
			}
		}
	}
}

func TestWhatFollowsTheStreamsIsLeftUnread(t *testing.T) {
	packed, text := sample(t)
	for _, after := range []string{"", "x", "BZ0", string(make([]byte, 5000))} {
		in := bufio.NewReader(iotest.OneByteReader(bytes.NewReader(slices.Concat(packed, packed, []byte(after)))))
		got, err := io.ReadAll(iotest.OneByteReader(NewReader(in)))
		rest, _ := io.ReadAll(in)
		if !bytes.Equal(got, slices.Concat(text, text)) || string(rest) != after || (after != "") != errors.Is(err, ErrNoStream) {
			t.Errorf("before %.9q: got %d bytes and %v, and %d were left", after, len(got), err, len(rest))
		}
	}
}

func TestACutOrFailingSourceIsReported(t *testing.T) {
	packed, _ := sample(t)
	broken := errors.New("the disk failed")
	for cut := range packed {
		if cut > 100 && cut < len(packed)-20 && cut%499 != 0 {
			continue
		}
		for end, want := range map[error]error{io.EOF: io.ErrUnexpectedEOF, broken: broken} {
			if _, err := io.ReadAll(NewReader(io.MultiReader(bytes.NewReader(packed[:cut]), iotest.ErrReader(end)))); !errors.Is(err, want) {
				t.Fatalf("after %d of %d bytes: got %v, want %v", cut, len(packed), err, want)
			}
		}
	}
}

func TestAFlippedBitGivesNoOtherText(t *testing.T) {
	packed, text := sample(t)
	for bit := 0; bit < 8*len(packed); bit += 1 + bit/25 {
		changed := slices.Clone(packed)
		changed[bit/8] ^= 1 << (bit % 8)
		if got, err := io.ReadAll(NewReader(bytes.NewReader(changed))); err == nil && !bytes.Equal(got, text) {
			t.Fatalf("bit %d changed the text", bit)
		}
	}
}

// FuzzNewReader holds that no input gives a panic, or another text than the standard library.
func FuzzNewReader(f *testing.F) {
	packed, _ := sample(f)
	f.Add(packed)
	f.Add([]byte("BZh91AY&SY\x19\x31\x65\x3d\x00\x00\x00\x81\x00\x02\x44\xa0\x00\x21\x9a\x68\x33\x4d\x07\x33\x8b\xb9\x22\x9c\x28\x48\x0c\x98\xb2\x9e\x80"))
	f.Fuzz(func(t *testing.T, packed []byte) {
		const most = 1 << 20
		got, err := io.ReadAll(io.LimitReader(NewReader(bytes.NewReader(packed)), most))
		want, theirs := io.ReadAll(io.LimitReader(standard.NewReader(bytes.NewReader(packed)), most))
		if err == nil && theirs == nil && !bytes.Equal(got, want) {
			t.Fatalf("got %d bytes, and the standard library %d", len(got), len(want))
		}
	})
}
