package indexfile

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/maphash"
	"io"
	"iter"
	"strings"

	"github.com/harborline/slipway/internal/format/object"
)

// maxListBytes bounds the memory of one list. It has room for over two million packages.
const maxListBytes = 256 << 20

// maxLeadingChunks is how far into a list its first package must be.
const maxLeadingChunks = 1024

var errTooMany = errors.New("it names too many files")

// A List is a parsed index, as the origin keeps it: about 100 bytes a package. It never changes.
type List struct {
	Info
	// Primary is the name of a Repomd's list of packages.
	Primary string
	parts   []*part
	bytes   int
}

// A Record is what a [List] keeps of a [File].
type Record struct {
	Name string
	Size int64
	// sum is the start of the SHA-256, or else of another hash.
	sum  uint64
	kind sumKind
}

type sumKind uint8

const (
	noSum sumKind = iota
	sha256Sum
	otherSum
)

// Contradicts reports whether the index gives a SHA-256 other than this.
func (r Record) Contradicts(sum object.ID) bool {
	return r.kind == sha256Sum && r.sum != binary.BigEndian.Uint64(sum[:])
}

// HasOtherSum reports whether the index gives a hash, but no SHA-256.
func (r Record) HasOtherSum() bool { return r.kind == otherSum }

// A part is some of a list's records. Those of one chunk of text are shared by each version of the index that has it.
type part struct {
	records []Record
	bytes   int

	// These are set for a chunk: its text before the first whole stanza, and after the last.
	chunk      object.ID
	head, tail []byte
}

const recordBytes = 40

func (p *part) add(file *File) {
	r := Record{Name: string(file.Name), Size: file.Size}
	var sum object.ID
	if text := file.Sums[SHA256]; len(text) == hex.EncodedLen(len(sum)) {
		if _, err := hex.Decode(sum[:8], text[:16]); err == nil {
			r.kind, r.sum = sha256Sum, binary.BigEndian.Uint64(sum[:])
		}
	}
	for _, text := range file.Sums {
		if r.kind == noSum && len(text) > 0 {
			r.kind, r.sum = otherSum, maphash.Bytes(seed, text)
		}
	}
	p.records = append(p.records, r)
	p.bytes += recordBytes + len(r.Name)
}

// ReadList parses an index's plain bytes. After an error the list has only its Info.
func ReadList(format Format, plain io.Reader) (*List, error) {
	list, all := &List{}, &part{}
	var err error
	list.Info, err = Parse(format, plain, func(file *File) {
		if file.Primary {
			list.Primary = string(file.Name)
		}
		if all.bytes <= maxListBytes {
			all.add(file)
		}
	})
	if all.bytes > maxListBytes {
		err = errTooMany
	}
	if err == nil && !list.Elsewhere {
		list.parts, list.bytes = []*part{all}, all.bytes
	}
	return list, err
}

// ReadChunks is ReadList for an uncompressed Packages or Sources. It reads only the chunks that an earlier list, which may be nil, lacks.
func ReadChunks(chunks iter.Seq2[object.ID, error], read func(object.ID) ([]byte, error), earlier *List) (*List, error) {
	known := map[object.ID]*part{}
	if earlier != nil {
		for _, p := range earlier.parts {
			known[p.chunk] = p
		}
	}
	seams := &part{} // the stanzas that chunks' ends cut through
	acrossChunks := newControlParser(AptList, seams.add)
	list, count := &List{parts: []*part{seams}}, 0
	for id, err := range chunks {
		p := known[id]
		if err == nil && p == nil {
			p, err = readChunk(id, read)
		}
		if err == nil {
			_, err = acrossChunks.Write(p.head)
		}
		if err == nil && list.bytes+seams.bytes > maxListBytes {
			err = errTooMany
		}
		if count++; err == nil && count > maxLeadingChunks && !list.Recognized {
			err = errTooLong
		}
		if err != nil {
			return &List{Info: Info{Recognized: list.Recognized}}, err
		}
		if p.tail != nil {
			acrossChunks.read = 0
			_, _ = acrossChunks.Write(p.tail) // which is no longer than a chunk
			list.parts = append(list.parts, p)
			list.bytes += p.bytes
		}
		list.Recognized = list.Recognized || acrossChunks.Recognized || len(p.records) > 0
	}
	acrossChunks.end()
	list.Recognized = list.Recognized || acrossChunks.Recognized
	list.bytes += seams.bytes
	return list, nil
}

// readChunk returns a part with no tail if the chunk has no end of a stanza.
func readChunk(id object.ID, read func(object.ID) ([]byte, error)) (*part, error) {
	const partBytes = 144
	text, err := read(id)
	blank := []byte("\n\n")
	first := bytes.Index(text, blank)
	if first < 0 {
		return &part{head: text}, err
	}
	start, end := first+len(blank), bytes.LastIndex(text, blank)+len(blank)
	p := &part{chunk: id, head: bytes.Clone(text[:start]), tail: bytes.Clone(text[end:])}
	p.bytes = partBytes + len(p.head) + len(p.tail)
	_, err = newControlParser(AptList, p.add).Write(text[start:end])
	return p, err
}

// Bytes is about how much memory the list takes.
func (l *List) Bytes() int { return l.bytes }

// Records yields them in no particular order.
func (l *List) Records() iter.Seq[Record] { return l.Without(nil) }

// Without yields the records that another list, which may be nil, lacks.
func (l *List) Without(other *List) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		shared, known := l.overlap(other)
		for _, p := range l.parts {
			if shared[p] {
				continue
			}
			for _, r := range p.records {
				if !known[r.key()] && !yield(r) {
					return
				}
			}
		}
	}
}

func (r Record) key() uint64 { return maphash.String(seed, r.Name) + 31*r.sum + uint64(r.Size) }

// overlap returns the parts that two lists share, and the keys of the other's remaining records.
func (l *List) overlap(other *List) (shared map[*part]bool, known map[uint64]bool) {
	if other == nil {
		return nil, nil
	}
	shared = make(map[*part]bool, len(l.parts))
	for _, p := range l.parts {
		shared[p] = false
	}
	var rest []*part
	count := 0
	for _, p := range other.parts {
		if _, inBoth := shared[p]; inBoth {
			shared[p] = true
		} else {
			rest, count = append(rest, p), count+len(p.records)
		}
	}
	known = make(map[uint64]bool, count)
	for _, p := range rest {
		for _, r := range p.records {
			known[r.key()] = true
		}
	}
	return shared, known
}

// Names returns every step of the records' paths, in about 12 bytes a package.
func (l *List) Names() Names {
	var names []Name
	previous := ""
	for r := range l.Records() {
		start := 0
		for {
			length := strings.IndexByte(r.Name[start:], '/')
			if length < 0 {
				break
			}
			if start += length + 1; !strings.HasPrefix(previous, r.Name[:start]) {
				names = append(names, FolderName(r.Name[start-length-1:start-1]))
			}
		}
		names, previous = append(names, FileName(r.Name[start:])), r.Name
	}
	return NewNames(names)
}
