package xz

// A text is the end of what a file unpacks to. Places count from the file's start.
type text struct {
	bytes []byte
	start int // the place of bytes[0]
	// room, unless it is 0, is the capacity to take at once, so that no smaller buffers are left as garbage.
	room int
}

// roomFor returns the capacity with which a text can always keep its last so many bytes, and add a chunk.
func roomFor(kept int) int {
	needed := kept + 1 + maxChunkText
	return needed + needed/4
}

func (t *text) end() int { return t.start + len(t.bytes) }

func (t *text) back(distance uint32) byte { return t.bytes[len(t.bytes)-int(distance)] }

// from returns up to count bytes.
func (t *text) from(place, count int) []byte {
	rest := t.bytes[min(place-t.start, len(t.bytes)):]
	return rest[:min(count, len(rest))]
}

// reserve makes room for count more bytes. It may drop those before keep.
func (t *text) reserve(count, keep int) {
	if len(t.bytes)+count <= cap(t.bytes) {
		return
	}
	keep = max(keep, t.start)
	kept := t.bytes[keep-t.start:]
	if needed := len(kept) + count; needed+needed/4 > cap(t.bytes) { // or it would be moved too often
		size := 2 * needed
		if t.room >= needed+needed/4 {
			size = t.room
		}
		t.bytes = make([]byte, 0, size)
	}
	t.bytes, t.start = append(t.bytes[:0], kept...), keep
}

// add needs room to have been reserved.
func (t *text) add(next token) {
	if next.form == formLiteral {
		t.bytes = append(t.bytes, next.value)
		return
	}
	at := len(t.bytes)
	t.bytes = t.bytes[:at+int(next.length)]
	repeatBytes(t.bytes, at, next)
}

// repeatBytes writes a match's text at a place, and returns its end. It may change the bytes after that.
func repeatBytes(text []byte, at int, match token) (end int) {
	const word = 16
	from, end := at-int(match.distance), at+int(match.length)
	if match.length <= word && match.distance >= word && at+word <= len(text) {
		*(*[word]byte)(text[at:]) = [word]byte(text[from:])
		return end
	}
	for at < end {
		at += copy(text[at:end], text[from:at])
	}
	return end
}

func commonPrefix(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
