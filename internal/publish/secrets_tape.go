package publish

import (
	"archive/tar"
	"bufio"
	"bytes"
	"io"
	"math"
)

// tapeHistory is how far a tape can go back: a decoder reads a zstd block, or less, before it finds that damaged.
const tapeHistory = 128 << 10

// A tape is a buffered reader that can go back over what a decoder has read past the end of its stream.
type tape struct {
	source *bufio.Reader
	start  int64  // the offset of text in the source
	text   []byte // what source has buffered
	at     int    // the position in text
	end    int64  // the offset at which a decoder's reads end
}

func newTape(source io.Reader) *tape {
	t := &tape{source: windows.Get().(*bufio.Reader), end: math.MaxInt64}
	t.source.Reset(source)
	return t
}

func (t *tape) close() {
	t.source.Reset(nil)
	windows.Put(t.source)
}

// peek returns the next n bytes unread, or fewer and the reason. The most is [searchWindow] less [tapeHistory].
func (t *tape) peek(n int) (_ []byte, err error) {
	if t.at+n > searchWindow {
		forgotten, _ := t.source.Discard(t.at - tapeHistory) // they are buffered
		t.start += int64(forgotten)
		t.at -= forgotten
	}
	t.text, err = t.source.Peek(t.at + n)
	return t.text[t.at:], err
}

// skip passes bytes that have been peeked at.
func (t *tape) skip(n int) { t.at += n }

func (t *tape) offset() int64 { return t.start + int64(t.at) }

// rewind goes back to an offset, or as near as it can, and returns how far it went.
func (t *tape) rewind(offset int64) int64 {
	from := t.at
	t.at = int(max(offset-t.start, 0))
	return int64(from - t.at)
}

// keepToTarMember comes before a decoder is opened. If the tape is at the start of a tar's member, decoders read no
// further than that member's end. A deflate stream that is cut off can otherwise run on through all that follows.
func (t *tape) keepToTarMember() {
	if t.offset() >= t.end {
		t.end = math.MaxInt64
	}
	header := t.text[max(0, t.at-tarBlock):t.at]
	if len(header) < tarBlock || !bytes.HasPrefix(header[archiveMagics["ustar"]:], []byte("ustar")) {
		return
	}
	if member, err := tar.NewReader(bytes.NewReader(header)).Next(); err == nil && member.Size > 0 {
		t.end = t.offset() + member.Size
	}
}

func (t *tape) Read(p []byte) (int, error) {
	left := t.end - t.offset()
	if left <= 0 {
		return 0, io.EOF
	}
	if t.at == len(t.text) {
		if next, err := t.peek(magicWindow); len(next) == 0 {
			return 0, err
		}
	}
	n := copy(p[:min(int64(len(p)), left)], t.text[t.at:])
	t.at += n
	return n, nil
}

func (t *tape) ReadByte() (byte, error) {
	if t.offset() >= t.end {
		return 0, io.EOF
	}
	if t.at == len(t.text) {
		if next, err := t.peek(magicWindow); len(next) == 0 {
			return 0, err
		}
	}
	t.at++
	return t.text[t.at-1], nil
}
