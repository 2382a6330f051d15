package indexfile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// parseConda reads a channel's repodata.json. Its base URL may follow the packages, which have then been visited already.
func parseConda(plain *Plain, visit func(*File)) (info Info, _ error) {
	in := &jsonReader{Reader: bufferFor(plain, bufferSize), memory: scratch{meter: plain.meter}}
	var file File
	readField := func(name []byte) {
		switch string(name) {
		case "size":
			file.Size = info.size(in.scalar())
		case "sha256":
			file.setSum(SHA256, in.scalar())
		case "md5":
			file.setSum(MD5, in.scalar())
		default:
			in.skip(0)
		}
	}
	readPackage := func(name []byte) {
		file.reset()
		file.Name = append(file.Name, name...)
		if in.object(readField); in.err == nil {
			file.keepStrongest()
			visit(&file)
		}
	}
	readInfo := func(name []byte) {
		if string(name) == "base_url" {
			info.Folder, info.Elsewhere = folderOf(in.scalar())
		} else {
			in.skip(0)
		}
	}
	isOdd := false
	in.object(func(name []byte) {
		switch isObject := in.peek() == '{'; {
		case isObject && string(name) == "info":
			in.object(readInfo)
		case isObject && hasPackages(name):
			info.Recognized = true
			in.object(readPackage)
		default:
			isOdd = isOdd || (string(name) != "repodata_version" && string(name) != "removed")
			in.skip(0)
		}
	})
	info.Blank = !info.Recognized && !isOdd && in.err == nil
	if in.err != nil {
		return info, cutOff(in.err)
	}
	if in.peek(); in.err == nil {
		return info, errors.New("it is damaged after its last brace")
	} else if !errors.Is(in.err, io.EOF) {
		return info, in.err
	}
	return info, nil
}

func hasPackages(member []byte) bool {
	return string(member) == "packages" || string(member) == "packages.conda"
}

// folderOf takes a base URL.
func folderOf(url []byte) (folder string, isElsewhere bool) {
	if isURL(url) || bytes.HasPrefix(url, []byte("/")) {
		return "", true
	}
	return string(url), false
}

// A jsonReader walks through JSON several times as fast as package encoding/json. After an error it reads nothing.
type jsonReader struct {
	*bufio.Reader
	err    error
	text   []byte // the last scalar
	memory scratch
}

const maxNesting = 100

// peek returns the next byte that is no space, or 0.
func (r *jsonReader) peek() byte {
	for r.err == nil {
		var b byte
		if b, r.err = r.ReadByte(); b > ' ' {
			_ = r.UnreadByte() // which can't fail after a read
			return b
		}
	}
	return 0
}

// accept reads a byte if it is the next.
func (r *jsonReader) accept(b byte) bool {
	if r.peek() != b {
		return false
	}
	_, _ = r.ReadByte() // it is in the buffer
	return true
}

func (r *jsonReader) expect(b byte) {
	if !r.accept(b) && r.err == nil {
		r.err = fmt.Errorf("it has %q where JSON needs %q", r.peek(), b)
	}
}

// each calls read for each item between two brackets.
func (r *jsonReader) each(open, closing byte, read func()) {
	if r.expect(open); r.accept(closing) {
		return
	}
	for read(); r.accept(','); {
		read()
	}
	r.expect(closing)
}

// object calls readValue with each member's name, which lasts until the next scalar is read.
func (r *jsonReader) object(readValue func(name []byte)) {
	r.each('{', '}', func() {
		name := r.string()
		if r.expect(':'); r.err == nil {
			readValue(name)
		}
	})
}

func (r *jsonReader) skip(depth int) {
	switch next := r.peek(); {
	case depth > maxNesting:
		r.err = errors.New("its JSON is nested too deeply")
	case next == '{':
		r.object(func([]byte) { r.skip(depth + 1) })
	case next == '[':
		r.each('[', ']', func() { r.skip(depth + 1) })
	default:
		r.scalar()
	}
}

// scalar returns a string's value, nothing for null, or else the word as it is written.
func (r *jsonReader) scalar() []byte {
	if r.peek() == '"' {
		return r.string()
	}
	r.text = r.text[:0]
	for r.err == nil && len(r.text) < bufferSize {
		var b byte
		if b, r.err = r.ReadByte(); b <= ' ' || b == ',' || b == '}' || b == ']' {
			_ = r.UnreadByte() // after an error it doesn't matter
			break
		}
		r.text = append(r.text, b)
	}
	if r.err == nil && !json.Valid(r.text) {
		r.err = fmt.Errorf("%.40q is no JSON value", r.text)
	}
	return bytes.TrimPrefix(r.text, []byte("null"))
}

func (r *jsonReader) string() []byte {
	r.expect('"')
	r.text = append(r.text[:0], '"')
	for hasEscape := false; r.err == nil; {
		part, err := r.ReadSlice('"')
		r.text, hasEscape = append(r.text, part...), hasEscape || bytes.IndexByte(part, '\\') >= 0
		if len(r.text) > bufferSize {
			r.err = r.memory.need(4 * len(r.text))
		}
		switch {
		case r.err != nil:
		case len(r.text) > maxRecord:
			r.err = errTooLong
		case errors.Is(err, bufio.ErrBufferFull):
		case err != nil:
			r.err = err
		case !hasEscape:
			return r.text[1 : len(r.text)-1]
		case !endsInEscape(r.text[:len(r.text)-1]):
			var value string
			r.err = json.Unmarshal(r.text, &value)
			return []byte(value)
		}
	}
	return nil
}

func endsInEscape(text []byte) bool { return (len(text)-len(bytes.TrimRight(text, `\`)))%2 == 1 }
