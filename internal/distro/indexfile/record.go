package indexfile

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/maphash"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/object"
)

// A Record is what a [List] keeps of a [File].
type Record struct {
	// Name is clean, and has no leading slash.
	Name string
	facts
}

type facts struct {
	Size int64
	// sum is of the SHA-256, or else of the strongest other hash.
	sum       ShortSum
	algorithm Algorithm
	kind      sumKind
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
	wellFormed
	malformed
)

// A ShortSum is the start of a hash.
type ShortSum uint64

// Shorten takes any of the [Algorithm] values' hashes.
func Shorten(sum []byte) ShortSum { return ShortSum(binary.BigEndian.Uint64(sum)) }

func recordOf(file *File) Record {
	r := Record{path.Clean(string(bytes.TrimLeft(file.Name, "/"))), facts{Size: file.Size}}
	for _, a := range [...]Algorithm{SHA256, SHA512, SHA384, SHA224, SHA1, MD5} {
		var start [8]byte
		text := file.Sums[a]
		if len(text) == a.hexLength() {
			if _, err := hex.Decode(start[:], text[:2*len(start)]); err == nil {
				r.kind, r.algorithm, r.sum = wellFormed, a, Shorten(start[:])
				break
			}
		}
		if len(text) > 0 {
			r.kind = malformed
		}
	}
	return r
}

// Sum returns the hash to compare a file with: the SHA-256, or else the strongest that the index gives.
func (r Record) Sum() (_ Algorithm, _ ShortSum, given bool) {
	return r.algorithm, r.sum, r.kind == wellFormed
}

// HasMalformedSum reports whether the index gives a hash, but none that can be compared.
func (r Record) HasMalformedSum() bool { return r.kind == malformed }

// Contradicts reports whether the index gives another size or SHA-256.
func (r Record) Contradicts(size uint64, sum object.ID) bool {
	return (r.Size != UnknownSize && uint64(r.Size) != size) || (r.kind == wellFormed && r.algorithm == SHA256 && r.sum != Shorten(sum[:]))
}

// seed keeps a publisher from making two records with one key.
var seed = maphash.MakeSeed()

// Key stands for all of the record, within one process.
func (r Record) Key() Name { return Name(maphash.Comparable(seed, r)) }

// FileKey is the key of a record that gives a file's path, size and SHA-256.
func FileKey(path string, size uint64, sum object.ID) Name {
	return Record{path, facts{Size: int64(size), sum: Shorten(sum[:]), algorithm: SHA256, kind: wellFormed}}.Key()
}

// KeyAt is the key that the record would have with another name.
func (r Record) KeyAt(path string) Name { return Record{path, r.facts}.Key() }

// Pool returns the first folder that a name leads into. For a name with no folder that is ".", or the steps up that it begins with.
func Pool(name string) string {
	end := 0
	for strings.HasPrefix(name[end:], "../") {
		end += len("../")
	}
	if slash := strings.IndexByte(name[end:], '/'); slash >= 0 {
		return name[:end+slash]
	}
	return path.Clean(name[:end])
}

// A block packs some records, so that they take little memory and few pointers.
type block struct {
	text    string // their names
	records []packedRecord
	steps   []Name // of those paths
}

type packedRecord struct {
	size      int64
	sum       ShortSum
	end       uint32 // of its name
	algorithm Algorithm
	kind      sumKind
	signature Signing
}

const (
	packedBytes = 24
	nameBytes   = 8
	blockText   = 64 << 10
	// partBytes is what a part takes besides its records.
	partBytes = 256
)

// A part is some of a list's records. The versions of an index share the parts whose text they share.
type part struct {
	blocks []block
	digest Name // the sum of its records' keys
	bytes  int
	flaw   error // as in [Info]

	chunk   chunk   // if [ReadChunks] made it
	segment segment // if [readSegments] did
}

func (p *part) each(yield func(Record) bool) bool {
	for _, b := range p.blocks {
		start := uint32(0)
		for _, r := range b.records {
			if !yield(Record{b.text[start:r.end], facts{r.size, r.sum, r.algorithm, r.kind, r.signature}}) {
				return false
			}
			start = r.end
		}
	}
	return true
}

// A builder makes one part after another. It drops records once its meter has failed.
type builder struct {
	meter *Meter
	part

	// These are of the open block.
	text     []byte
	records  []packedRecord
	steps    []Name
	previous string
}

func (b *builder) add(file *File) { b.addRecord(recordOf(file)) }

func (b *builder) addSignature(of *File) {
	r := Record{recordOf(of).Name + PacmanSignature, facts{Size: UnknownSize, Signature: MayBeSigned}}
	if of.Signed {
		r.Signature = Signed
	}
	b.addRecord(r)
}

func (b *builder) addRecord(r Record) {
	steps := len(b.steps)
	if len(r.Name) <= maxPath && b.meter.err == nil {
		b.steps = appendSteps(b.steps, r.Name, b.previous)
		b.previous = r.Name
	}
	size := packedBytes + len(r.Name) + nameBytes*(len(b.steps)-steps)
	if b.meter.Take(size) != nil {
		return
	}
	b.text = append(b.text, r.Name...)
	b.records = append(b.records, packedRecord{r.Size, r.sum, uint32(len(b.text)), r.algorithm, r.kind, r.Signature})
	b.digest += r.Key()
	if b.bytes += size; len(b.text) >= blockText {
		b.endBlock()
	}
}

func (b *builder) endBlock() {
	if len(b.records) > 0 {
		b.blocks = append(b.blocks, block{string(b.text), slices.Clone(b.records), slices.Clone(b.steps)})
	}
	b.text, b.records, b.steps, b.previous = b.text[:0], b.records[:0], b.steps[:0], ""
}

// end returns the part, and begins another.
func (b *builder) end() *part {
	b.endBlock()
	p := b.part
	b.part = part{}
	size := partBytes + len(p.chunk.head) + len(p.chunk.tail)
	p.bytes += size
	_ = b.meter.Take(size) // whose error stays
	return &p
}
