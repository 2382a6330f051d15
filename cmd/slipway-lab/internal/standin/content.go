package standin

import (
	"encoding/binary"
	"encoding/hex"
	"io"
	"math"
	"strconv"
)

// File is a file or symlink whose content is computed on demand.
type File struct {
	Path   string
	Size   int64
	Exec   bool
	Target string // set for a symlink

	source stream
	text   bool
	fixed  []byte
}

// Range returns n bytes of content from offset, which must lie within the file.
func (f File) Range(offset, n int64) []byte {
	switch {
	case f.fixed != nil:
		return f.fixed[offset : offset+n]
	case f.text:
		return f.source.text(int(f.Size))[offset : offset+n]
	}
	skip := offset % 8
	return f.source.noise(make([]byte, (skip+n+7)&^7), offset-skip)[skip : skip+n]
}

// Bytes returns all of the content.
func (f File) Bytes() []byte { return f.Range(0, f.Size) }

// WriteTo writes the content without holding a large file in memory.
func (f File) WriteTo(w io.Writer) (written int64, err error) {
	const piece = 256 << 10
	if f.text || f.fixed != nil || f.Size <= piece {
		n, err := w.Write(f.Bytes())
		return int64(n), err
	}
	for buffer := make([]byte, piece); written < f.Size && err == nil; {
		var n int
		n, err = w.Write(f.source.noise(buffer, written)[:min(piece, f.Size-written)])
		written += int64(n)
	}
	return written, err
}

// Index returns the text file that every change edits: the tree's state, then
// lines of names, versions and hashes.
func (t *Tree) Index() File {
	text := append(make([]byte, 0, t.IndexSize+t.IndexSize/8), t.String()...)
	for line := range t.indexLines() {
		edit := t.edits[line]
		r := t.stream('x', line, edit)
		text = append(append(append(text, r.word()...), '-'), r.word()...)
		text = strconv.AppendInt(append(text, " 1."...), int64(edit), 10)
		var sum [32]byte
		text = hex.AppendEncode(append(text, " sha256="...), stream(r.next()).noise(sum[:], 0))
		for range 6 {
			text = append(append(text, ' '), r.word()...)
		}
		text = append(text, '\n')
	}
	return File{Path: IndexPath, Size: int64(len(text)), fixed: text}
}

func (t *Tree) indexLines() int {
	const meanLine = 132
	return int(t.IndexSize/meanLine) + 1
}

// A stream is a SplitMix64 generator: quick to seed, and able to start anywhere.
type stream uint64

const streamStep = 0x9e3779b97f4a7c15

func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// stream returns the generator for one purpose in this tree.
func (t *Tree) stream(purpose ...int) stream {
	z := mix(t.Seed + streamStep)
	for _, n := range purpose {
		z = mix(z + streamStep + uint64(n))
	}
	return stream(z)
}

func (s *stream) next() uint64 {
	*s += streamStep
	return mix(uint64(*s))
}

// uniform returns a number strictly between 0 and 1.
func (s *stream) uniform() float64 { return (float64(s.next()>>12) + 0.5) / (1 << 52) }

// size draws from a log-normal distribution.
func (s *stream) size(mean, spread float64, limit int) int64 {
	const least = 16 // enough that no two files are alike
	normal := math.Sqrt2 * math.Erfinv(2*s.uniform()-1)
	return int64(min(max(mean*math.Exp(spread*normal-spread*spread/2), least), float64(limit)))
}

// noise fills dst with the stream's bytes from offset. Both the offset and the
// length are multiples of 8.
func (s stream) noise(dst []byte, offset int64) []byte {
	s += stream(offset/8) * streamStep
	for i := 0; i < len(dst); i += 8 {
		binary.LittleEndian.PutUint64(dst[i:], s.next())
	}
	return dst
}

// text returns lines of words, which compress about as well as source code.
func (s stream) text(size int) []byte {
	text := strconv.AppendUint(make([]byte, 0, size+16), s.next(), 16)
	for n := 0; len(text) < size; n++ {
		text = append(append(text, "\n=      "[n%8]), s.word()...)
	}
	return text[:size]
}

// word favours the start of the vocabulary.
func (s *stream) word() string {
	n := s.next()
	return vocabulary[n%uint64(len(vocabulary))>>(n>>61)]
}

var vocabulary = func() (words [512]string) {
	syllables := [...]string{"lib", "con", "fig", "net", "py", "gen", "core", "ut", "il", "dev", "ma", "ke", "tar", "src", "on", "er"}
	for i := range words {
		for n := i + len(syllables); n > 0; n /= len(syllables) {
			words[i] += syllables[n%len(syllables)]
		}
	}
	return words
}()

// Noise returns an incompressible file that is in no tree. Files of one seed and
// number have the same content.
func (t *Tree) Noise(path string, size int64, number int) File {
	return File{Path: path, Size: size, source: t.stream('o', number)}
}
