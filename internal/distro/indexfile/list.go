package indexfile

import (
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

var errTooMany = errors.New("it names too many files")

// A List is a parsed index, as the origin keeps it: about 120 bytes a package. It never changes.
type List struct {
	Info
	// Primaries are the names of a Repomd's list of packages, and of its form in zchunk. Either may be "".
	Primaries [2]string
	parts     []*part
	bytes     int
}

// A Record is what a [List] keeps of a [File].
type Record struct {
	Name string
	Size int64
	// sum is the start of the SHA-256, or else of another hash.
	sum  uint64
	kind sumKind
	// Signature is set for a pacman package's detached signature, whose Name is the package's and [PacmanSignature].
	Signature Signing
}

// PacmanSignature ends the name of a package's or a database's detached signature.
const PacmanSignature = ".sig"

// Signing is what a pacman database says of a package's signature.
type Signing uint8

// A database need not hold its packages' signatures, so one that it lacks may still be in use.
const (
	NoSignature Signing = iota
	MayBeSigned
	Signed
)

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

// FileKey stands for a file's path, size and SHA-256.
func FileKey(path string, size uint64, sum object.ID) Name {
	return Record{Size: int64(size), sum: binary.BigEndian.Uint64(sum[:]), kind: sha256Sum}.KeyAt(path)
}

// KeyAt is the [FileKey] of the file that the record asks for at a path. It is that of no file unless the record gives a size and a SHA-256.
func (r Record) KeyAt(path string) Name {
	r.Name = path
	return Name(maphash.Comparable(seed, r))
}

// HasOtherSum reports whether the index gives a hash, but no SHA-256.
func (r Record) HasOtherSum() bool { return r.kind == otherSum }

// A part is some of a list's records. The versions of an index share the parts whose text they share.
type part struct {
	records []Record
	names   []Name // the steps of their paths
	digest  uint64 // the sum of their hashes
	bytes   int

	chunk   chunk   // if [ReadChunks] made it
	segment segment // if [readSegments] did
}

const recordBytes = 56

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
	p.addRecord(r)
}

func (p *part) addSignature(of *File) {
	r := Record{Name: string(of.Name) + PacmanSignature, Size: UnknownSize, Signature: MayBeSigned}
	if of.Signed {
		r.Signature = Signed
	}
	p.addRecord(r)
}

func (p *part) addRecord(r Record) {
	p.addNames(r.Name)
	p.records = append(p.records, r)
	p.digest += maphash.Comparable(seed, r)
	p.bytes += recordBytes + len(r.Name)
}

// addNames leaves out the folders that the last record has too.
func (p *part) addNames(path string) {
	previous := ""
	if len(p.records) > 0 {
		previous = p.records[len(p.records)-1].Name
	}
	for start := 0; ; {
		length := strings.IndexByte(path[start:], '/')
		if length < 0 {
			p.names = append(p.names, FileName(path[start:]))
			return
		}
		if start += length + 1; !strings.HasPrefix(previous, path[:start]) {
			p.names = append(p.names, FolderName(path[start-length-1:start-1]))
		}
	}
}

// ReadList parses an index's plain bytes, but for what it can take from an earlier version, which may be nil.
// After an error the list has only its Info.
func ReadList(format Format, plain io.Reader, earlier *List) (*List, error) {
	if format == AptList {
		return readSegments(plain, earlier)
	}
	list, all := &List{}, &part{}
	var err error
	list.Info, err = Parse(format, plain, func(file *File) {
		if file.Primary {
			list.Primaries[0] = string(file.Name)
		} else if file.Zchunk {
			list.Primaries[1] = string(file.Name)
		}
		if all.bytes > maxListBytes {
			return
		}
		all.add(file)
		if format == Pacman {
			all.addSignature(file)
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

// Bytes is about how much memory the list takes.
func (l *List) Bytes() int { return l.bytes }

// Digest is the same for lists that name the same files, whatever their text and its order. It holds only within one process.
func (l *List) Digest() uint64 {
	digest := maphash.Comparable(seed, l.Primaries) + maphash.Comparable(seed, l.Recognized)
	for _, p := range l.parts {
		digest += p.digest
	}
	return digest
}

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

func (r Record) key() uint64 {
	return maphash.String(seed, r.Name) + 31*r.sum + uint64(r.Size) + uint64(r.Signature)
}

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
	count := 0
	for _, p := range l.parts {
		count += len(p.names)
	}
	names := make([]Name, 0, count)
	for _, p := range l.parts {
		names = append(names, p.names...)
	}
	return NewNames(names)
}
