package delta

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// The limits on a segment. Applying one takes about 3 MB, and 20 at the worst; for zstd, 12 and 60.
const (
	maxEncoded = 1 << 20 // the segment itself
	maxBases   = 2 << 20 // their bytes
	maxOutput  = 1 << 20
	maxObjects = 1024    // bases, and outputs
	maxTokens  = 4 << 20 // of the bases, and of the output
	maxBlocks  = 4096    // likewise
)

// A segment's kind is its first byte.
const (
	kindBytes = 1
	kindGzip  = 2
	kindZstd  = 3
)

// A segment rebuilds objects in three steps. Its bases, end to end, give a source.
// Its edits turn the source into a target. The target is cut into the objects.
type segment struct {
	bases      []object.ID
	baseSize   int
	outputs    []int // the objects' sizes
	check      checksum
	steps      steps // nil if the source and the target are plain bytes
	targetSize int
	edits      []byte // for each: how many literals, how many bytes to copy, and from where
	literals   []byte
}

// steps lead from a segment's bases to a source of tokens, and from a target of
// tokens to the objects.
type steps interface {
	kind() byte
	// work is what they add to the segment's.
	work(*segment) int
	// append adds their encoding.
	append([]byte) []byte
	// rebuild returns the objects' bytes, end to end, given those of the bases.
	rebuild(*segment, *scratch) ([]byte, error)
}

// A checksum covers the IDs of a segment's objects. It detects a wrong patch. What
// guards against a forged one is that the objects are named by their hashes.
type checksum [4]byte

func checksumOf(ids []object.ID) checksum {
	hash := sha256.New()
	for _, id := range ids {
		hash.Write(id[:])
	}
	return checksum(hash.Sum(nil))
}

func (s *segment) outputSize() (size int) {
	for _, output := range s.outputs {
		size += output
	}
	return size
}

// work is the segment's share of [Stats.Work].
func (s *segment) work() uint64 {
	const perObject = 10_000
	work := perObject*(1+len(s.bases)+len(s.outputs)) + s.baseSize + s.outputSize()
	if s.steps != nil {
		work += s.steps.work(s)
	}
	return uint64(work)
}

// setEdits spells target as literals and the given copies.
func (s *segment) setEdits(target []byte, copies []match) {
	s.targetSize = len(target)
	covered := 0
	drift := 0
	for _, c := range copies {
		s.edits = appendNumbers(s.edits, c.at-covered, c.length)
		s.edits = binary.AppendVarint(s.edits, int64(c.from-c.at-drift))
		s.literals = append(s.literals, target[covered:c.at]...)
		covered = c.at + c.length
		drift = c.from - c.at
	}
	s.literals = append(s.literals, target[covered:]...)
}

// appendTarget undoes setEdits, and reports each copy.
func (s *segment) appendTarget(target, source []byte, copied func(match)) ([]byte, error) {
	edits := fields{rest: s.edits}
	literals := fields{rest: s.literals}
	drift := 0
	for len(edits.rest) > 0 {
		target = append(target, literals.bytes(edits.number(s.targetSize-len(target)))...)
		length := edits.number(s.targetSize - len(target))
		drift += edits.signed(2 * maxTokens)
		from := len(target) + drift
		if edits.bad || literals.bad || length == 0 || from < 0 || from+length > len(source) {
			return nil, malformed("an edit is out of range")
		}
		copied(match{len(target), from, length})
		target = append(target, source[from:from+length]...)
	}
	if len(target)+len(literals.rest) != s.targetSize {
		return nil, malformed("its edits don't add up")
	}
	return append(target, literals.rest...), nil
}

func (s *segment) encode() []byte {
	b := []byte{kindBytes}
	b = appendNumbers(b, len(s.bases))
	for _, id := range s.bases {
		b = append(b, id[:]...)
	}
	b = appendNumbers(b, s.baseSize, len(s.outputs))
	b = appendNumbers(b, s.outputs...)
	b = append(b, s.check[:]...)
	if s.steps != nil {
		b[0] = s.steps.kind()
		b = s.steps.append(appendNumbers(b, s.targetSize))
	}
	b = appendNumbers(b, len(s.edits))
	b = append(b, s.edits...)
	return append(b, s.literals...)
}

// decodeSegment checks all that can be checked without the bases. The result shares b's memory.
func decodeSegment(b []byte) (*segment, error) {
	f := &fields{rest: b}
	s := new(segment)
	kind := f.number(kindZstd)
	s.bases = f.ids(maxObjects)
	s.baseSize = f.number(maxBases)
	s.outputs = make([]int, f.number(maxObjects))
	for i := range s.outputs {
		s.outputs[i] = f.number(object.MaxSize)
	}
	copy(s.check[:], f.bytes(len(s.check)))
	s.targetSize = s.outputSize()
	switch kind {
	case kindGzip:
		s.targetSize = f.number(maxTokens)
		s.steps = decodeGzipSteps(f)
	case kindZstd:
		s.targetSize = f.number(maxZstdTokens)
		s.steps = decodeZstdSteps(f)
	}
	s.edits = f.bytes(f.number(maxEncoded))
	s.literals = f.rest
	if f.bad || kind == 0 || s.outputSize() > maxOutput {
		return nil, malformed("a segment is cut short, or past a limit")
	}
	return s, nil
}

func appendNumbers(b []byte, numbers ...int) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// appendWords spells numbers that wrap around, so that those just below zero are short too.
func appendWords(b []byte, words ...uint32) []byte {
	for _, word := range words {
		b = binary.AppendVarint(b, int64(int32(word)))
	}
	return b
}

// fields reads values off a slice. One that is absent or out of range reads as
// zero, and sets bad.
type fields struct {
	rest []byte
	bad  bool
}

func (f *fields) number(limit int) int {
	value, size := binary.Uvarint(f.rest)
	if size <= 0 || value > uint64(limit) {
		f.bad = true
		return 0
	}
	f.rest = f.rest[size:]
	return int(value)
}

// signed reads what [binary.AppendVarint] wrote.
func (f *fields) signed(limit int) int {
	zigzag := f.number(2 * limit)
	return zigzag>>1 ^ -(zigzag & 1)
}

// word reads what appendWords wrote.
func (f *fields) word() uint32 {
	value, size := binary.Varint(f.rest)
	if size <= 0 {
		f.bad = true
		return 0
	}
	f.rest = f.rest[size:]
	return uint32(value)
}

// ids reads a count, and so many IDs.
func (f *fields) ids(limit int) []object.ID {
	ids := make([]object.ID, f.number(limit))
	for i := range ids {
		copy(ids[i][:], f.bytes(len(object.ID{})))
	}
	return ids
}

func (f *fields) bytes(count int) []byte {
	if count > len(f.rest) {
		f.bad = true
		return nil
	}
	b := f.rest[:count:count]
	f.rest = f.rest[count:]
	return b
}

func malformed(why string) error { return fail.As(fail.ErrCorrupt, "malformed patch: %s", why) }
