// Package xz unpacks xz files. It also describes one by an older one, so that its exact bytes can be made again with no
// compressor's search. docs/reference/formats/patches.md has the outline, and journal/xz-patches.md the reasons.
//
// Given LZMA's tokens there is one way to write them. But its coding adapts from the start of a block to the end,
// so both files are unpacked whole, in one pass, on one core. That takes two and a half dictionaries of memory.
// Files and recipes are untrusted.
package xz

import (
	"bytes"
	"cmp"
	"errors"
	"io"
)

// MaxDictionary is that of xz -9.
const MaxDictionary = 64 << 20

// chunkCost is the text that takes as long as a chunk's start may.
const chunkCost = 1 << 10

// ErrUnfit is a file that can't be rebuilt within the limits, or a wrong recipe.
var ErrUnfit = errors.New("no xz patch fits")

// An unfit is an [ErrUnfit] that gives its reason.
type unfit string

func (u unfit) Error() string        { return string(u) }
func (u unfit) Is(target error) bool { return target == ErrUnfit }

// IsXZ reports whether a file begins as one of xz.
func IsXZ(start []byte) bool { return bytes.HasPrefix(start, []byte(magic)) }

// A Recipe turns one file into another.
type Recipe struct {
	// Text bounds what is unpacked of both files together, and so the work.
	Text int
	// Dictionary is the largest in either file.
	Dictionary int
	Coded      []byte
}

// otherMemory is ample for the tokens and the models.
const otherMemory = 6 << 20

// room returns the capacity for each file's text.
func (r Recipe) room() int { return min(roomFor(r.Dictionary), r.Text+r.Text/4) }

// Memory is about the bytes that [Rebuild] takes.
func (r Recipe) Memory() int { return 2*r.room() + otherMemory + len(r.Coded) }

// Limits bound a recipe's Text and Dictionary, and the size of its Coded. A Dictionary of 0 stands for [MaxDictionary].
type Limits struct{ Text, Dictionary, Coded int }

// room returns the capacity for each file's text, which [Describe] also reads ahead.
func (l Limits) room() int {
	return min(roomFor(cmp.Or(l.Dictionary, MaxDictionary)+maxEdit+maxRun), l.Text+l.Text/4)
}

// Memory is about the bytes that [Describe] takes.
func (l Limits) Memory() int { return 2*l.room() + 4*otherMemory + 2*l.Coded }

// DictionaryOf returns the size of the dictionary with which a file begins.
func DictionaryOf(file io.Reader) (int, error) {
	in := newContainer(file)
	c, _, err := in.next()
	return c.dictionary, err
}

// A budget counts the text and the dictionaries of both files.
type budget struct{ used, most Recipe }

func (b *budget) spend(c *chunk) error {
	b.used.Text += c.size + len(c.framing) + chunkCost
	b.used.Dictionary = max(b.used.Dictionary, c.dictionary)
	if b.used.Text > b.most.Text || b.used.Dictionary > min(b.most.Dictionary, MaxDictionary) {
		return unfit("a text or a dictionary is too large")
	}
	return nil
}

// Describe returns the recipe for newer. Any error but a reader's is an [ErrUnfit].
func Describe(older, newer io.Reader, limits Limits) (Recipe, error) {
	b := &budget{most: Recipe{Text: limits.Text, Dictionary: cmp.Or(limits.Dictionary, MaxDictionary)}}
	file := &reader{container: newContainer(newer), budget: b, keepsChunks: true}
	p := &predictor{coder: newEncoder(nil), older: &reader{container: newContainer(older), budget: b}}
	file.text.room, p.older.text.room = limits.room(), limits.room()
	p.nextRun = func(last run) (run, error) { return findRun(p.older, file, last) }
	for place := 0; ; {
		if err := file.readTo(place + 1); err != nil {
			return Recipe{}, err
		}
		c, err := p.codeChunk(file.chunks[0], place)
		file.chunks = file.chunks[1:]
		for end := place + c.size; place < end && err == nil; {
			t := file.tokens[0]
			file.tokens = file.tokens[1:]
			file.keep = min(place-p.size, p.run.newer+p.run.length)
			_, err = p.code(&file.text, place, end, t)
			place += int(t.length)
		}
		switch {
		case err != nil:
			return Recipe{}, err
		case len(p.data) > limits.Coded:
			return Recipe{}, unfit("the files differ too much")
		case c.control == controlEnd:
			b.used.Coded = p.flush()
			return b.used, nil
		}
	}
}

// Rebuild writes the file that a recipe describes, a chunk at a time. Any error but a reader's or a writer's is an [ErrUnfit].
func Rebuild(older io.Reader, r Recipe, newer io.Writer) error {
	b := &budget{most: r}
	p := &predictor{coder: newDecoder(r.Coded), older: &reader{container: newContainer(older), budget: b}}
	z, text := new(lzma), &text{room: r.room()}
	p.older.text.room = r.room()
	var encoder coder
	var written []byte
	for {
		start := text.end()
		c, err := p.codeChunk(chunk{}, start)
		if err == nil {
			err = b.spend(&c)
		}
		if err != nil {
			return err
		}
		z.begin(&c, start)
		text.reserve(c.size, start-z.size-1)
		encoder = newEncoder(encoder.data)
		for end := start + c.size; text.end() < end; {
			t, err := p.code(text, text.end(), end, token{})
			if err != nil {
				return err
			}
			if c.isPacked() {
				z.encode(&encoder, text, t)
			}
			text.add(t)
		}
		data := text.from(start, c.size)
		if c.isPacked() {
			data = encoder.flush()
		}
		written = c.append(written[:0], data)
		if _, err := newer.Write(written); err != nil || c.control == controlEnd {
			return err
		}
	}
}
