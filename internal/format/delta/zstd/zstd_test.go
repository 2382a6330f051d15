package zstd

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/testutil/testindex"
)

func compress(text []byte, options ...zstd.EOption) []byte {
	w, _ := zstd.NewWriter(nil, append(options, zstd.WithEncoderConcurrency(1))...)
	return w.EncodeAll(text, nil)
}

// samples have every kind of block, literals and table between them. Those in testdata are by zstd 1.5.4.
func samples(t testing.TB) map[string][]byte {
	text := testindex.Text(1, 3000)
	files := map[string][]byte{
		"fastest": compress(text, zstd.WithEncoderLevel(zstd.SpeedFastest)),
		"best":    compress(text[:200_000], zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderCRC(false)),
		"short":   compress(text[:400]),
		"mixed":   compress(slices.Concat(testindex.Noise(1, 140_000), make([]byte, 300_000), text[:9000], bytes.Repeat([]byte("ab"), 99_000))),
		"frames":  slices.Concat([]byte("\x53\x2a\x4d\x18\x02\x00\x00\x00hi"), compress(text[:5000]), compress(text[5000:9000], zstd.WithSingleSegment(true))),
	}
	names, _ := filepath.Glob("testdata/*.zst")
	for _, name := range names {
		data, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		files[name] = data
	}
	return files
}

// parse takes a piece from each mark.
func parse(t testing.TB, data []byte) *File {
	marks, err := Scan(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	var pieces []Piece
	for i, mark := range marks {
		to := len(data)
		if i+1 < len(marks) {
			to = int(marks[i+1].Offset)
		}
		pieces = append(pieces, ParsePiece(data, int(mark.Offset), to, mark, 1<<20))
	}
	return Join(data, pieces...)
}

// checkRoundTrip makes the file again, and decodes and makes each block alone.
func checkRoundTrip(t *testing.T, f *File) {
	if again, err := Encode(nil, f.Recipes(f.Blocks), f.Stream, len(f.data)); err != nil || !bytes.Equal(again, f.data) {
		t.Fatalf("the file isn't made again: %v", err)
	}
	for i, b := range f.Blocks {
		if b.head == nil {
			continue
		}
		var selected, decoded Source
		runs := selected.Select(f, [][]Block{f.Blocks[i : i+1]})
		if err := decoded.Decode(f.data, runs, Limits{Tokens: len(selected.Tokens), Blocks: 1}); err != nil || !slices.Equal(decoded.matches, selected.matches) {
			t.Fatalf("block %d isn't decoded alone: %v", i, err)
		}
		if again, err := Encode(nil, f.Recipes(f.Blocks[i:i+1]), decoded.Stream, 0); err != nil || !bytes.Equal(again, f.data[b.Start:b.End]) {
			t.Fatalf("block %d isn't made alone: %v", i, err)
		}
	}
}

func TestFilesAreTakenApartAndMadeAgain(t *testing.T) {
	for name, data := range samples(t) {
		t.Run(name, func(t *testing.T) {
			f := parse(t, data)
			checkRoundTrip(t, f)
			framing := 0
			for _, b := range f.Blocks {
				if b.head == nil {
					framing += b.End - b.Start
				}
			}
			if framing > 48 {
				t.Errorf("%d bytes of %d have no tokens", framing, len(data))
			}
		})
	}
}

func TestTokensSpellTheText(t *testing.T) {
	text := testindex.Text(1, 3000)
	f, place := parse(t, compress(text)), 0
	for i, matches := 0, 0; i < len(f.Tokens); {
		literals, length, next := splitToken(f.Tokens, i)
		if !bytes.HasPrefix(text[place:], literals) {
			t.Fatalf("wrong literals at %d", place)
		}
		place += len(literals)
		if length > 0 {
			distance := int(f.Offsets[matches]) - recentOffsets
			if distance > 0 && !bytes.HasPrefix(text[place-distance:], text[place:][:length]) {
				t.Fatalf("wrong match at %d", place)
			}
			matches++
		}
		place, i = place+int(length), next
	}
	if place != len(text) {
		t.Fatalf("spelled %d bytes of %d", place, len(text))
	}
}

func TestDecodingStopsAtItsLimits(t *testing.T) {
	data := compress(testindex.Text(1, 3000))
	f := parse(t, data)
	run := Run{Start: f.Blocks[1].Start, Blocks: 1}
	for _, limits := range []Limits{{Tokens: 1 << 20, Blocks: 1000}, {Tokens: 100 << 20, Blocks: 10}} {
		var s Source
		if err := s.Decode(data, slices.Repeat([]Run{run}, 100), limits); !errors.Is(err, ErrTooLarge) || len(s.Tokens) > limits.Tokens+maxBlock {
			t.Errorf("%+v: decoded %d bytes: %v", limits, len(s.Tokens), err)
		}
	}
	if p := ParsePiece(data, 0, len(data), Mark{}, 1000); len(p.Tokens) > 2000 {
		t.Errorf("parsed %d bytes", len(p.Tokens))
	}
}

func FuzzParse(f *testing.F) {
	for _, data := range samples(f) {
		if len(data) < 8000 {
			f.Add(data)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) { checkRoundTrip(t, parse(t, data)) })
}

func FuzzEncode(f *testing.F) {
	for _, data := range samples(f) {
		if file := parse(f, data); len(file.Tokens) < 8000 {
			blocks := file.Blocks[1:2]
			f.Add(file.Recipes(blocks)[0].Head, file.StreamOf(blocks).Tokens, uint32(100))
		}
	}
	f.Fuzz(func(t *testing.T, head, tokens []byte, offset uint32) {
		out, _ := Encode(nil, []Recipe{{Head: head}}, Stream{tokens, slices.Repeat([]uint32{offset}, len(tokens))}, 0)
		if len(out) > len(head)+6*len(tokens)+32 {
			t.Fatalf("%d bytes from %d of tokens", len(out), len(tokens))
		}
	})
}
