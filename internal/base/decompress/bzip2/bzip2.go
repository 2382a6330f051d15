// Package bzip2 decodes bzip2, about three times as fast as the standard library. journal/key-search.md has the figures.
package bzip2

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
)

// Magic begins each stream.
const Magic = "BZh"

// Memory is the most that a reader holds.
const Memory = 6 << 20

const (
	blockMagic = 0x314159265359
	endMagic   = 0x177245385090
	// blockUnit is the most text in a block, for each step of a stream's level.
	blockUnit = 100_000
	// After runStart equal bytes of a block comes a count of further ones.
	runStart = 4
)

// ErrNoStream is for bytes that begin no stream. They are left unread.
var ErrNoStream = errors.New("no bzip2 stream begins here")

func damaged(how string) error { return errors.New("bzip2 data is damaged: " + how) }

type reader struct {
	in       bitReader
	begun    bool
	maxBlock int // 0 between streams
	block    block
	end      error

	text          []byte // what is left of the block's, with its runs still counted
	last          byte
	equal, repeat int // how often last has come, and how often it has yet to
	inBlock       bool
	sum           uint32 // of the block so far, with its bits reversed
	streamSum     uint32
}

// NewReader returns the text of one or more streams. From a [bufio.Reader] of the default size or more, it takes nothing past them.
func NewReader(packed io.Reader) io.Reader {
	return &reader{in: bitReader{source: bufio.NewReader(packed)}}
}

func (r *reader) Read(p []byte) (int, error) {
	for r.end == nil && len(r.text) == 0 && r.repeat == 0 {
		r.end = r.advance()
		if cut := r.in.release(); cut != nil {
			r.end = cut // which explains any damage
		}
	}
	if r.end != nil {
		return 0, r.end
	}
	n := r.expand(p)
	r.sum = addToSum(r.sum, p[:n])
	return n, nil
}

// advance ends the last block, and reads the next block, or a stream's start or end.
func (r *reader) advance() (err error) {
	if r.inBlock {
		if bits.Reverse32(r.sum) != r.block.sum {
			return damaged("a block's checksum is wrong")
		}
		r.inBlock, r.streamSum = false, bits.RotateLeft32(r.streamSum, 1)^r.block.sum
	}
	if r.maxBlock == 0 {
		return r.beginStream()
	}
	switch uint64(r.in.take(24))<<24 | uint64(r.in.take(24)) {
	case blockMagic:
		r.inBlock, r.sum, r.equal = true, 0, 0
		r.text, err = r.block.read(&r.in, r.maxBlock)
		return err
	case endMagic:
		if r.in.take(32) != r.streamSum {
			return damaged("a stream's checksum is wrong")
		}
		r.in.take(-r.in.at & 7)
		r.maxBlock = 0
		return nil
	}
	return damaged("a block is missing")
}

func (r *reader) beginStream() error {
	start, err := r.in.source.Peek(len(Magic))
	switch {
	case err != nil && !errors.Is(err, io.EOF), len(start) == 0 && r.begun:
		return err
	case string(start) != Magic[:len(start)]:
		return ErrNoStream
	}
	level := int(r.in.take(32)&0xff) - '0'
	if level < 1 || level > 9 {
		return damaged("its level isn't 1 to 9")
	}
	r.begun, r.maxBlock, r.streamSum = true, level*blockUnit, 0
	return nil
}

// expand fills p from the block's text, and writes out its runs.
func (r *reader) expand(p []byte) (n int) {
	text, last, equal, repeat := r.text, r.last, r.equal, r.repeat
	for n < len(p) {
		if repeat > 0 {
			p[n] = last
			n, repeat = n+1, repeat-1
			continue
		}
		if len(text) == 0 {
			break
		}
		b := text[0]
		if text = text[1:]; equal == runStart {
			equal, repeat = 0, int(b)
			continue
		}
		if b != last {
			equal = 0
		}
		p[n] = b
		n, last, equal = n+1, b, equal+1
	}
	r.text, r.last, r.equal, r.repeat = text, last, equal, repeat
	return n
}

// addToSum updates bzip2's CRC. That is the usual one with each byte's bits reversed, and processors compute the usual one.
func addToSum(sum uint32, text []byte) uint32 {
	var reversed [4 << 10]byte
	for len(text) > 0 {
		n := copy(reversed[:], text)
		for i := 0; i < n; i += 8 {
			binary.BigEndian.PutUint64(reversed[i:], bits.Reverse64(binary.LittleEndian.Uint64(reversed[i:])))
		}
		sum, text = crc32.Update(sum, crc32.IEEETable, reversed[:n]), text[n:]
	}
	return sum
}
