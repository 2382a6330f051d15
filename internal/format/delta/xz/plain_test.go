package xz

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	other "github.com/ulikunitz/xz"

	"github.com/harborline/slipway/internal/testutil/testindex"
)

func anyMemory(int) error { return nil }

func textOfBlocks(file []byte) (text []byte, _ error) {
	for block, err := range Blocks(bytes.NewReader(file)) {
		var more []byte
		if err == nil {
			more, err = block.Text()
		}
		if err != nil {
			return nil, err
		}
		text = append(text, more...)
	}
	return text, nil
}

func TestTheStockCompressorsFilesAreUnpacked(t *testing.T) {
	text := varied(testindex.Text(1, 3000))
	for name, flags := range stockFlags {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file, want, wantErr := compress(t, text, flags...), slices.Concat(text, text), error(nil)
			file = slices.Concat(file, make([]byte, 8), testindex.XZ(nil), file)
			if got, err := io.ReadAll(NewReader(bytes.NewReader(file), anyMemory)); err != nil || !bytes.Equal(got, want) {
				t.Errorf("got %d bytes of %d: %v", len(got), len(want), err)
			}
			if name == "a filter" {
				want, wantErr = nil, ErrFilter
			}
			if got, err := textOfBlocks(file); !errors.Is(err, wantErr) || !bytes.Equal(got, want) {
				t.Errorf("its blocks gave %d bytes of %d: %v", len(got), len(want), err)
			}
		})
	}
}

func TestOnlyAWholeFileIsUnpacked(t *testing.T) {
	file := testindex.XZ(testindex.Text(1, 3))
	wrong := [][]byte{append(slices.Clone(file), 1)}
	for size := range file {
		wrong = append(wrong, file[:size])
	}
	for _, w := range wrong {
		if _, err := io.ReadAll(NewReader(bytes.NewReader(w), anyMemory)); !errors.Is(err, ErrUnfit) {
			t.Errorf("%d bytes of %d gave %v", len(w), len(file), err)
		}
	}
}

func TestAWrongChecksumIsFound(t *testing.T) {
	text := testindex.Noise(1, 300) // which is stored as it is
	for _, kind := range []string{"crc32", "crc64", "sha256"} {
		file := compress(t, text, "--check="+kind)
		if _, err := io.ReadAll(NewReader(bytes.NewReader(file), anyMemory)); err != nil {
			t.Errorf("%s: a sound file gave %v", kind, err)
		}
		file[100]++
		_, err := io.ReadAll(NewReader(bytes.NewReader(file), anyMemory))
		if _, blocksErr := textOfBlocks(file); !errors.Is(err, ErrUnfit) || !errors.Is(blocksErr, ErrUnfit) {
			t.Errorf("%s: got %v, and by blocks %v", kind, err, blocksErr)
		}
	}
}

func TestEachFilterIsUndone(t *testing.T) {
	// Every processor's jumps are common in this, also overlapping ones.
	const opcodes = "\x00\x00\x00\xff\xff\xe8\xe8\xe9\xeb\x48\x01\x40\x7f\x94\x90\xb0\xf0\xf8"
	text := testindex.Noise(1, 400_003)
	for i, b := range text {
		if b >= 40 {
			text[i] = opcodes[int(b)%len(opcodes)]
		}
	}
	for _, filters := range []string{
		"--x86", "--x86=start=4096", "--powerpc", "--arm", "--armthumb", "--sparc", "--arm64", "--delta", "--delta=dist=256", "--delta=dist=3 --x86 --arm",
	} {
		t.Run(filters, func(t *testing.T) {
			t.Parallel()
			file := compress(t, text, append(strings.Fields(filters), "--lzma2=preset=0", "--block-size=250001")...)
			if got, err := io.ReadAll(NewReader(bytes.NewReader(file), anyMemory)); err != nil || !bytes.Equal(got, text) {
				t.Errorf("got %d bytes of %d: %v", len(got), len(text), err)
			}
		})
	}
	if _, err := io.ReadAll(NewReader(bytes.NewReader(compress(t, text[:99], "--ia64", "--lzma2")), anyMemory)); !errors.Is(err, ErrFilter) {
		t.Errorf("an unknown filter gave %v", err)
	}
}

func TestALargeBlockIsNotHeld(t *testing.T) {
	for _, text := range [][]byte{testindex.Noise(1, MaxBlock), make([]byte, 8*MaxBlock+1)} {
		if _, err := textOfBlocks(compress(t, text, "-0")); !errors.Is(err, ErrUnfit) {
			t.Errorf("%d bytes gave %v", len(text), err)
		}
	}
}

// FuzzNewReader holds that any file gives the same text whole and by blocks, or none.
func FuzzNewReader(f *testing.F) {
	file := testindex.XZ(testindex.Text(1, 12))
	f.Add(slices.Concat(file, file))
	f.Add(testindex.XZ(testindex.Noise(1, 300)))
	f.Fuzz(func(t *testing.T, file []byte) {
		whole, err := io.ReadAll(io.LimitReader(NewReader(bytes.NewReader(file), anyMemory), MaxBlock))
		if len(whole) == MaxBlock {
			return
		}
		if inBlocks, blocksErr := textOfBlocks(file); !errors.Is(blocksErr, ErrFilter) && ((err == nil) != (blocksErr == nil) || (err == nil && !bytes.Equal(whole, inBlocks))) {
			t.Fatalf("got %d bytes and %v, but by blocks %d and %v", len(whole), err, len(inBlocks), blocksErr)
		}
	})
}

// FuzzAnotherEncoder holds that a file from an independent encoder is unpacked to its text.
func FuzzAnotherEncoder(f *testing.F) {
	f.Add(testindex.Text(1, 12), uint16(700))
	f.Fuzz(func(t *testing.T, text []byte, blockSize uint16) {
		var file bytes.Buffer
		w, _ := other.WriterConfig{DictCap: 1 << 12, BlockSize: 100 + int64(blockSize)}.NewWriter(&file) // the options are valid
		if _, err := w.Write(text); errors.Join(err, w.Close()) != nil {
			return
		}
		if got, err := io.ReadAll(NewReader(&file, anyMemory)); err != nil || !bytes.Equal(got, text) {
			t.Fatalf("got %d bytes of %d: %v", len(got), len(text), err)
		}
	})
}
