package object

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/base/fail"
)

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func listing(lines int) (text []byte) {
	for i := range lines {
		text = fmt.Appendf(text, "package-%d %s\n", i, Sum(fmt.Append(nil, i)))
	}
	return text
}

func TestRecordsRoundTrip(t *testing.T) {
	for _, test := range []struct {
		plain []byte
		codec Codec
	}{{nil, Raw}, {[]byte("short"), Raw}, {listing(20), Zstd}, {listing(800), Zstd}, {noise(MaxSize), Raw}, {make([]byte, MaxSize), Zstd}} {
		sent := New(test.plain).Compress()
		if sent.Codec != test.codec {
			t.Errorf("%d bytes got codec %d, want %d", len(test.plain), sent.Codec, test.codec)
		}
		record, err := ReadRecord(bufio.NewReader(bytes.NewReader(sent.Append(nil))))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := record.Verify(); err != nil || !bytes.Equal(got.Plain, test.plain) {
			t.Errorf("%d bytes came back as %d, %v", len(test.plain), len(got.Plain), err)
		}
	}
}

func TestVerifyRefusesWrongBytes(t *testing.T) {
	good := New(listing(100)).Compress().Record
	flipped, bomb, resized := good, good, good
	flipped.Data = slices.Clone(good.Data)
	flipped.Data[len(good.Data)/2] ^= 1
	bomb.Size, bomb.Data = MaxSize, must(zstd.NewWriter(nil, zstd.WithWindowSize(MaxSize))).EncodeAll(make([]byte, 64<<20), nil)
	resized.Size++
	for name, record := range map[string]Record{"flipped": flipped, "bomb": bomb, "resized": resized} {
		if _, err := record.Verify(); !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestCutRecordIsNotACleanEnd(t *testing.T) {
	whole := New([]byte("some bytes")).Append(nil)
	for cut := 1; cut < len(whole); cut++ {
		if _, err := ReadRecord(bufio.NewReader(bytes.NewReader(whole[:cut]))); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("cut at %d: got %v", cut, err)
		}
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add(New(listing(20)).Compress().Append(nil))
	f.Add(Record{Codec: Missing}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, rest, err := ParseRecord(data)
		if err != nil {
			return
		}
		if again := append(record.Append(nil), rest...); !bytes.Equal(again, data) {
			t.Fatalf("%x encodes again as %x", data, again)
		}
		if o, err := record.Verify(); err == nil && Sum(o.Plain) != o.ID {
			t.Fatal("verified bytes do not match their hash")
		}
	})
}

func chunkSizes(t *testing.T, data []byte) (sizes []int) {
	t.Helper()
	var joined []byte
	err := Split(iotest.HalfReader(bytes.NewReader(data)), func(chunk []byte) error {
		sizes, joined = append(sizes, len(chunk)), append(joined, chunk...)
		return nil
	})
	if err != nil || !bytes.Equal(joined, data) {
		t.Fatalf("chunks do not join up again: %v", err)
	}
	return sizes
}

// Moving a cut point would make every stored file upload again in full.
func TestCutPointsNeverMove(t *testing.T) {
	for name, test := range map[string]struct {
		data []byte
		want []int
	}{
		"empty":  {nil, nil},
		"small":  {noise(maxUnsplit), []int{maxUnsplit}},
		"text":   {listing(1200), []int{23011, 22841, 16424, 20183, 4167, 5864}},
		"binary": {noise(700 << 10), []int{190075, 174156, 149520, 203049}},
	} {
		if got := chunkSizes(t, test.data); !slices.Equal(got, test.want) {
			t.Errorf("%s: cut into %#v, want %v", name, got, test.want)
		}
	}
}

func TestSplitReportsACutOffSource(t *testing.T) {
	for _, size := range []int{10, 3 << 20} {
		source := io.MultiReader(bytes.NewReader(noise(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		if err := Split(source, func([]byte) error { return nil }); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("after %d bytes: got %v", size, err)
		}
	}
}
