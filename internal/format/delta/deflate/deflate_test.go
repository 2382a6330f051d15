package deflate

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

var roomy = Limits{Tokens: 1 << 24, Blocks: 1 << 16}

// mixture returns text, noise, long runs, and bytes so uneven that the ideal
// Huffman code for them is too deep.
func mixture(seed uint64, size int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	var b []byte
	for len(b) < size {
		kind := random.IntN(5)
		for end := len(b) + random.IntN(size/4+2); len(b) < end; {
			switch kind {
			case 0:
				b = append(b, byte(random.Uint32()))
			case 1:
				b = append(b, 0xff)
			case 2:
				b = append(b, byte(random.IntN(48)), byte(random.IntN(48)), 255-byte(random.ExpFloat64()*2))
			default:
				b = fmt.Appendf(b, "Package: p%d\nSHA256: %x\n", random.IntN(1000), random.Uint64())
			}
		}
	}
	return b[:size]
}

func compress(plain []byte, level int, header gzip.Header) []byte {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, level)
	w.Header = header
	_, _ = w.Write(plain[:len(plain)/2])
	_ = w.Flush()
	_, _ = w.Write(plain[len(plain)/2:])
	_ = w.Close()
	return out.Bytes()
}

func parse(data []byte, pieceSize int) *File {
	var pieces []Piece
	for from := 0; from < len(data); from += pieceSize {
		pieces = append(pieces, ParsePiece(data, from, min(from+pieceSize, len(data)), roomy))
	}
	return Join(data, pieces...)
}

// roundTrip checks that a file can be made again, and returns its recipes.
func roundTrip(t rapid.TB, data []byte) (recipes []Recipe) {
	t.Helper()
	file := parse(data, 20_000)
	for _, b := range file.Blocks {
		if b.Coding == Framing && b.End-b.Start > 8*100 {
			t.Fatalf("bits %d to %d weren't parsed", b.Start, b.End)
		}
		recipes = append(recipes, file.Recipe(b))
	}
	again, err := Encode(nil, 0, recipes, file.Tokens)
	if err != nil || !bytes.Equal(again, data) {
		t.Fatalf("got %d bytes that differ from the %d given: %v", len(again), len(data), err)
	}
	return recipes
}

func TestGoFilesAreMadeAgain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var data []byte
		for range rapid.IntRange(1, 3).Draw(t, "members") {
			plain := mixture(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, 100_000).Draw(t, "size"))
			header := rapid.SampledFrom([]gzip.Header{{}, {Name: "Packages", Comment: "main", Extra: []byte{0, 1}}}).Draw(t, "header")
			data = append(data, compress(plain, rapid.IntRange(gzip.HuffmanOnly, gzip.BestCompression).Draw(t, "level"), header)...)
		}
		roundTrip(t, append(data, make([]byte, rapid.IntRange(0, 20).Draw(t, "padding"))...))
	})
}

func TestOtherCompressorsFilesAreMadeAgain(t *testing.T) {
	const zlib = "import gzip,sys; sys.stdout.buffer.write(gzip.compress(sys.stdin.buffer.read()))"
	for name, c := range map[string]struct {
		command  []string
		likeZlib bool
	}{
		"gzip -1":    {[]string{"gzip", "-1"}, true},
		"gzip -9":    {[]string{"gzip", "-9"}, true},
		"rsyncable":  {[]string{"gzip", "--rsyncable"}, true},
		"pigz":       {[]string{"pigz"}, true},
		"zlib":       {[]string{"python3", "-c", zlib}, true},
		"libdeflate": {[]string{"libdeflate-gzip", "-c"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath(c.command[0]); err != nil {
				testhost.Lacks(t, err)
			}
			command := exec.Command(c.command[0], c.command[1:]...)
			command.Stdin = bytes.NewReader(slices.Concat(mixture(1, 400_000), mixture(2, 400_000), mixture(3, 400_000)))
			data, err := command.Output()
			if err != nil {
				t.Fatal(err)
			}
			for i, r := range roundTrip(t, data) {
				if c.likeZlib && r.Coding == Coded && r.Head.Len > typeBits {
					t.Errorf("block %d has a header that wasn't worked out", i)
				}
			}
		})
	}
}

// The file is GNU gzip's, and has a block whose code had to be cut to 15 bits.
func TestZlibsChoicesStayAsReleased(t *testing.T) {
	data, err := os.ReadFile("testdata/deep.gz")
	if err != nil {
		t.Fatal(err)
	}
	recipes := roundTrip(t, data)
	for i, r := range recipes[1 : len(recipes)-1] {
		if r.Coding != ZlibCoded {
			t.Errorf("block %d has coding %d", i, r.Coding)
		}
	}
}

func TestRunsDecodeFromAnyBlock(t *testing.T) {
	data := compress(mixture(4, 400_000), gzip.DefaultCompression, gzip.Header{})
	file := parse(data, len(data))
	for _, b := range file.Blocks[1 : len(file.Blocks)-1] {
		tokens, err := AppendTokens(nil, data[b.Start/8:(b.End+7)/8], []Run{{b.Start % 8, 1}}, roomy)
		if err != nil || !bytes.Equal(tokens, file.Tokens[b.From:b.To]) {
			t.Fatalf("the block at bit %d has other tokens alone: %v", b.Start, err)
		}
	}
}

func TestWhatOnlyLooksLikeABlockIsPassedOver(t *testing.T) {
	sound := compress(mixture(7, 200_000), gzip.HuffmanOnly, gzip.Header{})
	decoy := compress(bytes.Repeat([]byte("Package: decoy\n"), 1000), gzip.HuffmanOnly, gzip.Header{})[10:200]
	data := slices.Concat(decoy, sound[10:])
	if p := ParsePiece(data, 0, len(data), roomy); len(p.blocks) == 0 || p.blocks[len(p.blocks)-1].End < 8*(len(data)-9) {
		t.Fatalf("parsed only %+v", p.blocks)
	}
}

func TestLimitsStopAParse(t *testing.T) {
	data := compress(make([]byte, 1<<20), gzip.HuffmanOnly, gzip.Header{})
	for _, limits := range []Limits{{Tokens: 1000, Blocks: 1000}, {Tokens: 1 << 24, Blocks: 3}} {
		if p := ParsePiece(data, 0, len(data), limits); len(p.tokens) > limits.Tokens || len(p.blocks) > limits.Blocks {
			t.Errorf("with %+v: got %d blocks", limits, len(p.blocks))
		}
		if _, err := AppendTokens(nil, data, []Run{{80, 10}}, limits); !errors.Is(err, ErrTooLarge) {
			t.Errorf("with %+v: got %v", limits, err)
		}
	}
}

// Any bytes have recipes that can be followed.
func FuzzParse(f *testing.F) {
	for level := gzip.HuffmanOnly; level <= 1; level++ {
		f.Add(compress(mixture(5, 2000), level, gzip.Header{Name: "a"}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		file := parse(data, 500)
		var recipes []Recipe
		for _, b := range file.Blocks {
			recipes = append(recipes, file.Recipe(b))
		}
		if again, err := Encode(nil, 0, recipes, file.Tokens); err != nil || !bytes.Equal(again, data) {
			t.Fatalf("the file isn't made again: %v", err)
		}
	})
}

func TestAMatchSpelledTheLongWayIsMadeAgain(t *testing.T) {
	var literals [len(fixedLengths.literals)]uint16
	assignCodes(literals[:], fixedLengths.literals[:])
	w := bitWriter{bytes: []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0}}
	w.write(typeFixed<<1|1, typeBits)
	w.write(uint64(literals['a']), 8)
	w.write(uint64(literals[284])|31<<8, 8+5+5) // and a distance of 1
	w.write(uint64(literals[endOfBlock]), 7)
	data := append(w.finish().Bytes, make([]byte, 8)...)
	file := parse(data, 500)
	var recipes []Recipe
	for _, b := range file.Blocks {
		recipes = append(recipes, file.Recipe(b))
	}
	if again, err := Encode(nil, 0, recipes, file.Tokens); err != nil || !bytes.Equal(again, data) {
		t.Fatalf("made %x of %x: %v", again, data, err)
	}
}

func FuzzEncode(f *testing.F) {
	f.Add(uint8(ZlibCoded), []byte{5}, []byte("abc\xff\x03\x02\x00\xff\x00\x00\x80\xff"))
	f.Add(uint8(Coded), []byte{3}, []byte("abc\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, coding uint8, head, tokens []byte) {
		const longestHeader = 600
		out, _ := Encode(nil, 3, []Recipe{{Coding(coding), Bits{head, 8 * len(head)}, len(tokens)}}, tokens)
		if len(out) > len(head)+2*len(tokens)+longestHeader {
			t.Fatalf("%d bytes from %d of tokens", len(out), len(tokens))
		}
	})
}

func BenchmarkParse(b *testing.B) {
	data := compress(mixture(6, 4<<20), gzip.DefaultCompression, gzip.Header{})
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		parse(data, 1<<20)
	}
}
